package io.epochstream.bench.workload;

/** A workload file cannot be read, or holds an unknown key or an invalid value. */
public final class WorkloadException extends IllegalArgumentException {
  private static final long serialVersionUID = 1;

  WorkloadException(String message) {
    super(message);
  }

  WorkloadException(String message, Throwable cause) {
    super(message, cause);
  }
}
