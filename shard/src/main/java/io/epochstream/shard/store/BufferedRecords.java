package io.epochstream.shard.store;

import com.google.common.collect.Lists;
import io.epochstream.protocol.RecordBatch;
import java.util.ArrayList;
import java.util.List;

/** An immutable copy of an attempt's records in memory, from {@code firstSequence} on. */
public record BufferedRecords(long firstSequence, List<RecordRun> runs) {
  /** Describes an attempt whose records are all in the store. */
  public static final BufferedRecords NONE = new BufferedRecords(Long.MAX_VALUE, List.of());

  /** Returns these records followed by {@code records}, which end at {@code endSequence}. */
  BufferedRecords appendRecords(RecordBatch records, long endSequence) {
    List<RecordRun> allRuns = new ArrayList<>(runs);
    allRuns.add(RecordRun.of(records));
    return new BufferedRecords(
        Math.min(firstSequence, endSequence - records.getRecordCount()), allRuns);
  }

  /** Returns a view of the runs that gathers a run's bytes on each access. */
  public List<RecordBatch> batches() {
    return Lists.transform(runs, RecordRun::toBatch);
  }
}
