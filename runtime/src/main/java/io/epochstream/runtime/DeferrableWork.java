package io.epochstream.runtime;

/**
 * The work that yields to commits as the {@link CpuPressure} rises, with the levels between which
 * its deferral grows. The lowest levels defer nothing, so that a burst or a pause changes no delay.
 */
public enum DeferrableWork {
  /** Events of one reader merge into fewer writes. That acts at once, and leaves no backlog. */
  PROVISIONAL_EVENTS(2, CpuPressure.MAX_LEVEL),

  /** The system calls for those events and for keep-alives move to a thread of low priority. */
  READER_SENDS(2, 3),

  /** Clients merge appends into fewer frames and commands. */
  APPENDS(4, CpuPressure.MAX_LEVEL),

  /** Connecting readers and their catch-up wait, down to a guaranteed rate. */
  NEW_READERS(5, CpuPressure.MAX_LEVEL),

  /**
   * Reads of history and the catch-up of other replicas slow to a guaranteed minimum. Their threads
   * have a low priority, but several of them together would outweigh a loop.
   */
  BULK_READS(2, 8);

  final int startLevel;
  final int fullLevel;

  /**
   * Returns whether deferring this work saves packets, and so also relieves a congested network.
   */
  boolean savesPackets() {
    return this == PROVISIONAL_EVENTS || this == APPENDS;
  }

  DeferrableWork(int startLevel, int fullLevel) {
    this.startLevel = startLevel;
    this.fullLevel = fullLevel;
  }
}
