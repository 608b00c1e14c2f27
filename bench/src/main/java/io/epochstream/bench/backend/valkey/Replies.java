package io.epochstream.bench.backend.valkey;

import static com.google.common.base.Preconditions.checkState;

import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.CommittedRecords;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.redis.ArrayRedisMessage;
import io.netty.handler.codec.redis.ErrorRedisMessage;
import io.netty.handler.codec.redis.FullBulkStringRedisMessage;
import io.netty.handler.codec.redis.IntegerRedisMessage;
import io.netty.handler.codec.redis.RedisMessage;
import java.nio.ByteBuffer;
import java.util.List;

/** Decodes the replies of the functions in {@code attempts.lua}. */
final class Replies {
  private static final String DUPLICATE_ID_ERROR =
      "ERR The ID specified in XADD is equal or smaller";

  private Replies() {}

  static List<RedisMessage> getElements(RedisMessage array) {
    return ((ArrayRedisMessage) array).children();
  }

  static long getInteger(RedisMessage array, int index) {
    return ((IntegerRedisMessage) getElements(array).get(index)).value();
  }

  static Response decodeAppend(long endSequence, RedisMessage reply) {
    if (reply instanceof ErrorRedisMessage error) {
      checkState(
          error.content().startsWith(DUPLICATE_ID_ERROR), "XADD failed: %s", error.content());
    } else if (((FullBulkStringRedisMessage) reply).isNull()) {
      return new Response.Refused(ErrorCode.FENCED, "the attempt is not open");
    }
    return new Response.Appended(endSequence);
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
    int recordCount = input.getInt();
    RecordBatch records =
        RecordBatch.wrap(input.array(), input.position(), input.remaining(), recordCount);
    return new CommittedRecords(offset, AttemptId.DEFAULT_PRODUCER, epoch, records);
  }
}
