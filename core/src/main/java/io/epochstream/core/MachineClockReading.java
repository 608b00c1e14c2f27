package io.epochstream.core;

import io.epochstream.protocol.Fields;
import io.netty.buffer.ByteBuf;

/**
 * The time of a monotonic clock that outlives processes. It measures the time that a shard's own
 * clock misses while they are down.
 *
 * @param clockId identifies one node during one boot of its machine
 */
public record MachineClockReading(long clockId, long timeMs) {
  MachineClockReading addTime(long millis) {
    return new MachineClockReading(clockId, timeMs + millis);
  }

  /** Writes the value for a log entry or a row. */
  public void writeTo(ByteBuf output) {
    Fields.writeZigZag(output.writeLong(clockId), timeMs);
  }

  public static MachineClockReading readFrom(ByteBuf input) {
    return new MachineClockReading(input.readLong(), Fields.readZigZag(input));
  }
}
