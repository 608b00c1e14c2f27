package io.epochstream.runtime;

/**
 * Thrown by a {@link ConnectionHandler} for a frame that a node of another release may have sent.
 * That node keeps reconnecting, so only the message is logged, at a limited rate.
 */
public final class IncompatibleFrameException extends RuntimeException {
  /** The end of every log line about nodes of different releases. */
  public static final String REMEDY =
      "Run the same release on all nodes, or two consecutive ones from 0.4.0 on";

  private static final long serialVersionUID = 1;

  public IncompatibleFrameException(String problem, Throwable cause) {
    super(problem + ". " + REMEDY, cause);
  }
}
