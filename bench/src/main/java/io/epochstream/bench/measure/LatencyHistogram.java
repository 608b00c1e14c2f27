package io.epochstream.bench.measure;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/**
 * Latency samples, rounded up by less than 1%. It serializes to JSON, so that the samples of
 * several processes can be merged. Not thread-safe.
 */
public final class LatencyHistogram {
  /** Represents an infinite latency, for which JSON has no number. It exceeds every limit. */
  public static final double INFINITE_MS = 1e10;

  private static final long INFINITE_MICROS = 1L << 36;

  private final Histogram micros;

  public LatencyHistogram() {
    this(new Histogram(2));
  }

  private LatencyHistogram(Histogram micros) {
    this.micros = micros;
    micros.setAutoResize(true);
  }

  /** Records a sample. A negative one counts as 0. */
  public void recordNanos(long nanos) {
    micros.recordValue(Math.min(INFINITE_MICROS, Math.max(0, nanos / 1000)));
  }

  public void addAll(LatencyHistogram other) {
    micros.add(other.micros);
  }

  public long getSampleCount() {
    return micros.getTotalCount();
  }

  public long getInfiniteCount() {
    return micros.getMaxValue() < INFINITE_MICROS ? 0 : micros.getCountAtValue(INFINITE_MICROS);
  }

  public long countSamplesAbove(double limitMs) {
    long minMicros = micros.nextNonEquivalentValue((long) (limitMs * 1000));
    return minMicros > micros.getMaxValue()
        ? 0
        : micros.getCountBetweenValues(minMicros, micros.getMaxValue());
  }

  /** Returns the latency at {@code percentile} (0 to 100), or null if there is no sample. */
  public @Nullable Double getPercentileMs(double percentile) {
    if (micros.getTotalCount() == 0) {
      return null;
    }
    long value = micros.getValueAtPercentile(percentile);
    return value >= INFINITE_MICROS ? INFINITE_MS : value / 1000.0;
  }

  @JsonValue
  byte[] toBytes() {
    ByteBuffer buffer = ByteBuffer.allocate(micros.getNeededByteBufferCapacity());
    int length = micros.encodeIntoCompressedByteBuffer(buffer);
    return Arrays.copyOf(buffer.array(), length);
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  static LatencyHistogram fromBytes(byte[] bytes) throws DataFormatException {
    return new LatencyHistogram(
        Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(bytes), 0));
  }
}
