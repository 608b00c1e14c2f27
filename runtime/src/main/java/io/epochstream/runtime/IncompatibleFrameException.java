package io.epochstream.runtime;

/**
 * Thrown by a {@link ConnectionHandler} for a frame that a node of another release may have sent.
 * That node keeps reconnecting, so only the message is logged, at a limited rate.
 */
public final class IncompatibleFrameException extends RuntimeException {
  /** The end of every log line about nodes of different releases. */
  public static final String REMEDY = "Stop all nodes, and start them with the same release";

  private static final long serialVersionUID = 1;

  public IncompatibleFrameException(String problem, Throwable cause) {
    super(problem + ". " + REMEDY, cause);
  }
}
