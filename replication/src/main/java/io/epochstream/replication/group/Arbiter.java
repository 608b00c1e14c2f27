package io.epochstream.replication.group;

/**
 * Makes the suspensions of a {@link Configuration} revocable. They hold while the node {@code
 * nodeId} has {@code token}, and never again afterwards. A replica counts the suspended voters only
 * once it knows that the token is gone. A recovery omits them only if it has found the token since
 * its own start, so everything that it has forgotten precedes the revocation.
 */
public record Arbiter(int nodeId, long token) {
  /** The arbiter of a final suspension, which only a committed entry ends. */
  public static final Arbiter NONE = new Arbiter(0, 0);

  public boolean isNone() {
    return nodeId == 0;
  }
}
