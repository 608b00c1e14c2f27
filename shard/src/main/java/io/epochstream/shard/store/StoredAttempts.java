package io.epochstream.shard.store;

import io.epochstream.core.ProducerState;
import io.epochstream.core.RowCodec;
import io.epochstream.protocol.ShardRoute;
import io.epochstream.storage.KeyValueReader;
import java.util.HashMap;
import java.util.Map;

/**
 * The totals of the undecided attempts in a shard's stored streams.
 *
 * @param largeStreamBytes the heap size of the active producers of each large stream, by name
 */
public record StoredAttempts(long attemptCount, Map<String, Long> largeStreamBytes) {
  /** Scans the shard. A stream is large above {@code thresholdBytes}. Blocks. */
  public static StoredAttempts read(KeyValueReader reader, ShardRoute route, long thresholdBytes) {
    Counter counter = new Counter(thresholdBytes);
    RowKind.ACTIVE_PRODUCER.getShardRange(route).scan(reader, counter);
    return new StoredAttempts(counter.attemptCount, counter.largeStreamBytes);
  }

  /** Relies on the rows of one stream being adjacent. */
  private static final class Counter implements KeyValueReader.RowVisitor {
    private final long thresholdBytes;
    private final Map<String, Long> largeStreamBytes = new HashMap<>();
    private long attemptCount;
    private String streamName = "";
    private long streamBytes;

    Counter(long thresholdBytes) {
      this.thresholdBytes = thresholdBytes;
    }

    @Override
    public boolean visitRow(byte[] key, byte[] value) {
      ActiveProducerRow row = ActiveProducerRow.decode(value);
      ProducerState producer = RowCodec.decodeProducer(row.producerRow());
      attemptCount += producer.getAttempts().size();
      if (!row.streamName().equals(streamName)) {
        streamName = row.streamName();
        streamBytes = 0;
      }
      streamBytes += producer.estimateBytes();
      if (streamBytes > thresholdBytes) {
        largeStreamBytes.put(streamName, streamBytes);
      }
      return true;
    }
  }
}
