package io.epochstream.protocol.wire;

/**
 * The first message of a connection.
 *
 * @param credential an access token, or empty
 * @param maxDelayMs the longest delay that the server may advise to save packets
 */
public record Hello(String credential, int maxDelayMs) {
  /** Omits the credential, so that it cannot reach a log. */
  @Override
  public String toString() {
    return "Hello[maxDelayMs=" + maxDelayMs + "]";
  }
}
