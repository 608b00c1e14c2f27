package io.epochstream.replication;

/** Elects a leader and replicates a {@link ReplicaLog}, whose commit index it advances. */
interface Consensus {
  /** Receives the events of a consensus core. */
  interface Listener {
    /** The commit index, the role or the known leader may have changed. */
    void onStateChange();

    /** The leader cannot continue this replica's log, so the replica must copy its state. */
    void onTransferRequired(int leaderId);
  }

  void start();

  void stop();

  void tick();

  void handleMessage(int peerId, PeerMessage message);

  void onSessionChange(int peerId);

  void propose(byte[] payload);

  void confirmLeadership(Runnable callback);

  /** Hands over leadership, because the node is shutting down. */
  void retire();

  /** Returns the last index that need not stay in the entry cache. */
  long getEvictableIndex();

  GroupStatus.Role getRole();

  /** Returns the leader of the current term, or 0 if unknown. */
  int getLeaderId();

  /** On a leader, returns the last index that {@code peerId} has acknowledged. */
  long getMatchIndex(int peerId);
}
