package io.epochstream.protocol.wire;

/**
 * The first message of a connection.
 *
 * @param credential an access token, or empty
 * @param delayedAcks whether the server may delay append acknowledgements to save packets
 */
public record Hello(String credential, boolean delayedAcks) {
  /** Omits the credential, so that it cannot reach a log. */
  @Override
  public String toString() {
    return "Hello[delayedAcks=" + delayedAcks + "]";
  }
}
