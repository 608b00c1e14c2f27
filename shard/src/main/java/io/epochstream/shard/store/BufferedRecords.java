package io.epochstream.shard.store;

import java.util.ArrayList;
import java.util.List;

/** An immutable copy of an attempt's records in memory, from {@code firstSequence} on. */
public record BufferedRecords(long firstSequence, List<RecordRun> runs) {
  /** Describes an attempt whose records are all in the store. */
  public static final BufferedRecords NONE = new BufferedRecords(Long.MAX_VALUE, List.of());

  public long getUnpackedBytes() {
    return runs.stream().mapToLong(RecordRun::unpackedBytes).sum();
  }

  /** Returns these records followed by {@code records}, which end at {@code endSequence}. */
  BufferedRecords appendRecords(RecordRun records, long endSequence) {
    List<RecordRun> allRuns = new ArrayList<>(runs);
    allRuns.add(records);
    return new BufferedRecords(
        Math.min(firstSequence, endSequence - records.recordCount()), allRuns);
  }
}
