package io.epochstream.protocol.wire;

/** What a node does for a subscription. */
public enum SubscriptionKind {
  /** Pushes the stream's changes, and lets its TTL pass. */
  OBSERVER(0),

  /** Pushes the stream's changes, and renews its TTL when the client's renewals are late. */
  READER(2),

  /** Renews the TTL like {@link #READER}, and pushes no change. */
  STANDBY(4);

  /** The flags of {@code SUBSCRIBE}, without {@link WireProtocol#PROVISIONAL_FLAG}. */
  final int flags;

  SubscriptionKind(int flags) {
    this.flags = flags;
  }
}
