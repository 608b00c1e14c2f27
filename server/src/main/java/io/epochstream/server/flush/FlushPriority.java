package io.epochstream.server.flush;

/** The queues of a {@link FlushScheduler}, from the shortest latency limit to the longest. */
public enum FlushPriority {
  /** Commits, withdrawals, end markers and responses that a caller waits for. */
  URGENT(128),
  /** Acknowledgements of appends. Also provisional records that have already been held. */
  ACKNOWLEDGEMENT(8),
  /** Provisional records. */
  PROVISIONAL(4),
  /** Events with very many readers, the remainder of large output, and keep-alives. */
  BULK(1);

  final int writesPerRound;

  FlushPriority(int writesPerRound) {
    this.writesPerRound = writesPerRound;
  }
}
