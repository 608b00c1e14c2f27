package io.epochstream.server.shard.store;

import io.epochstream.protocol.RecordBatch;
import java.util.List;

/** An immutable copy of an attempt's records in memory, from {@code firstSequence} on. */
public record BufferedRecords(long firstSequence, List<RecordBatch> batches) {
  /** Describes an attempt whose records are all in the store. */
  public static final BufferedRecords NONE = new BufferedRecords(Long.MAX_VALUE, List.of());
}
