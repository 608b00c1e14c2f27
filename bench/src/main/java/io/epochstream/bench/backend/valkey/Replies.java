package io.epochstream.bench.backend.valkey;

import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.CommittedRecords;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.RecordBatch;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.redis.ArrayRedisMessage;
import io.netty.handler.codec.redis.FullBulkStringRedisMessage;
import io.netty.handler.codec.redis.IntegerRedisMessage;
import io.netty.handler.codec.redis.RedisMessage;
import java.nio.ByteBuffer;
import java.util.List;

/** Decodes the replies of the functions in {@code attempts.lua}. */
final class Replies {
  private Replies() {}

  static List<RedisMessage> getElements(RedisMessage array) {
    return ((ArrayRedisMessage) array).children();
  }

  static long getInteger(RedisMessage array, int index) {
    return ((IntegerRedisMessage) getElements(array).get(index)).value();
  }

  /** Returns the commits in a reply of {@code read_stream}. */
  static List<CommittedRecords> decodeCommits(RedisMessage reply) {
    return getElements(reply).stream().skip(1).map(Replies::decodeCommit).toList();
  }

  /** Decodes a result of {@code encode_commit}. */
  static CommittedRecords decodeCommit(RedisMessage message) {
    ByteBuffer input =
        ByteBuffer.wrap(ByteBufUtil.getBytes(((FullBulkStringRedisMessage) message).content()));
    long offset = (long) input.getDouble();
    Epoch epoch =
        new Epoch((long) input.getDouble(), (long) input.getDouble(), (long) input.getDouble());
    RecordBatch.Builder records = new RecordBatch.Builder();
    while (input.hasRemaining()) {
      int length = input.getInt();
      records.addRecord(input.array(), input.position(), length);
      input.position(input.position() + length);
    }
    return new CommittedRecords(offset, AttemptId.DEFAULT_PRODUCER, epoch, records.build());
  }
}
