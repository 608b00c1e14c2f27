package io.epochstream.testkit.history;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * The rollbacks that one attempt has sent. A version is a number of rollbacks, and lacks their
 * sequences and those that they withdraw.
 */
final class Rollbacks {
  /** Shared by the attempts without a rollback, so it must not change. */
  static final Rollbacks NONE = new Rollbacks(List.of(new BitSet()));

  static final int NO_VERSION = -1;

  /** By version. */
  private final List<BitSet> absentSequences;

  private Rollbacks(List<BitSet> absentSequences) {
    this.absentSequences = absentSequences;
  }

  Rollbacks withRollback(HistoryEvent.RollbackSent rollback) {
    BitSet absent = (BitSet) absentSequences.get(getLastVersion()).clone();
    absent.set(rollback.sequence());
    rollback.withdrawnSequences().forEach(absent::set);
    List<BitSet> versions = new ArrayList<>(absentSequences);
    versions.add(absent);
    return new Rollbacks(versions);
  }

  int getLastVersion() {
    return absentSequences.size() - 1;
  }

  /** Returns whether {@code version} has all sequences in {@code [fromSequence, toSequence)}. */
  boolean hasSequences(int version, long fromSequence, long toSequence) {
    return getIndex(version, toSequence) - getIndex(version, fromSequence)
        == toSequence - fromSequence;
  }

  /** Returns the number of records that precede {@code sequence} in {@code version}. */
  long getIndex(int version, long sequence) {
    BitSet absent = absentSequences.get(version);
    return absent.isEmpty()
        ? sequence
        : sequence - absent.get(0, (int) Math.min(sequence, absent.length())).cardinality();
  }

  /**
   * Returns the lowest version from {@code heldVersion} on in which {@code range} directly follows
   * the records that a reader holds, or {@link #NO_VERSION}.
   *
   * @param heldEndSequence the reader holds the records of {@code heldVersion} below this sequence
   */
  int findVersion(int heldVersion, long heldEndSequence, RecordRanges.Range range) {
    long heldCount = getIndex(heldVersion, heldEndSequence);
    long firstSequence = range.firstSequence();
    for (int version = heldVersion; version <= getLastVersion(); version++) {
      if (getIndex(version, heldEndSequence) == heldCount
          && getIndex(version, firstSequence) == heldCount
          && hasSequences(version, firstSequence, firstSequence + range.recordCount())) {
        return version;
      }
    }
    return NO_VERSION;
  }
}
