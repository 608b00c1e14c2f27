package io.epochstream.storage;

/** Stored data failed validation. The node must not serve it, and must not delete it. */
public class CorruptStorageException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public CorruptStorageException(String message) {
    super(message);
  }

  public CorruptStorageException(String message, Throwable cause) {
    super(message, cause);
  }
}
