package io.epochstream.core.tier;

import static io.epochstream.protocol.Fields.readVarLong;
import static io.epochstream.protocol.Fields.writeVarLong;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import io.epochstream.protocol.Fields;
import io.netty.buffer.ByteBuf;

/**
 * All that a shard stores of an <em>archived</em> name. It is the row of the plain name, and the
 * name then has no other stream row.
 *
 * @param block has the rows and the extents of all the name's streams
 * @param deadlineMs the earliest deadline of those streams
 * @param oldestWriteMs the earliest shard time of a stream's last write
 * @param maxStreamBytes the size of the largest stream's records
 * @param offsetCounts the number of untrimmed offsets in each object that an extent names. The
 *     first key is the object of {@code block}
 */
public record NameStub(
    BlockLocation block,
    long deadlineMs,
    long oldestWriteMs,
    long maxStreamBytes,
    ImmutableMap<ObjectId, Long> offsetCounts) {
  public void writeTo(ByteBuf output) {
    block.writeTo(output);
    // Long.MAX_VALUE, the usual deadline, takes one byte.
    writeVarLong(output, deadlineMs == Long.MAX_VALUE ? 0 : deadlineMs + 1);
    writeVarLong(output, oldestWriteMs);
    writeVarLong(output, maxStreamBytes);
    writeVarLong(output, offsetCounts.getOrDefault(block.object(), 0L));
    var others = Maps.filterKeys(offsetCounts, object -> !object.equals(block.object()));
    writeVarLong(output, others.size());
    others.forEach(
        (object, offsetCount) -> {
          object.writeTo(output);
          writeVarLong(output, offsetCount);
        });
  }

  public static NameStub readFrom(ByteBuf input) {
    BlockLocation block = BlockLocation.readFrom(input);
    long deadlineField = readVarLong(input);
    long oldestWriteMs = readVarLong(input);
    long maxStreamBytes = readVarLong(input);
    ImmutableMap.Builder<ObjectId, Long> offsetCounts = ImmutableMap.builder();
    offsetCounts.put(block.object(), readVarLong(input));
    for (int count = Fields.readLength(input); count > 0; count--) {
      offsetCounts.put(ObjectId.readFrom(input), readVarLong(input));
    }
    return new NameStub(
        block,
        deadlineField == 0 ? Long.MAX_VALUE : deadlineField - 1,
        oldestWriteMs,
        maxStreamBytes,
        offsetCounts.buildOrThrow());
  }
}
