package io.epochstream.gateway.flush;

/** The queues of a {@link FlushScheduler}, from the shortest latency limit to the longest. */
public enum FlushPriority {
  /** Commits, withdrawals, end markers and responses that a caller waits for. */
  URGENT(128),
  /** The output of a reader that is about to take its silence for a failure of the node. */
  OVERDUE(16),

  /** Acknowledgements of appends. Also provisional records that have already been held. */
  ACKNOWLEDGEMENT(8),
  /** Provisional records. Also keep-alives that are not yet overdue. */
  PROVISIONAL(4),
  /** Events with very many readers, and the remainder of large output. */
  BULK(1);

  final int writesPerRound;

  FlushPriority(int writesPerRound) {
    this.writesPerRound = writesPerRound;
  }
}
