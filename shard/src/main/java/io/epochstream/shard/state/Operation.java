package io.epochstream.shard.state;

import io.epochstream.protocol.Response;
import io.epochstream.runtime.ObjectPool;
import io.netty.buffer.ByteBuf;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One change to a stream in a log entry. Its encoding starts with a tag byte. */
public abstract sealed class Operation permits StreamOperation, AttemptOperation {
  public static final long UNCHANGED_TIME = 0;

  /**
   * The shard time of this operation and the later ones of its entry, or {@link #UNCHANGED_TIME}.
   */
  public long newTimeMs = UNCHANGED_TIME;

  /**
   * If above 1, this and the following operations form a group of that size. A group is in one
   * entry, has only {@link StreamOperation}s, and is applied without a pause.
   */
  public int groupSize = 1;

  /** Set only for a command, on the leader that proposed it. */
  public @Nullable Consumer<Response> callback;

  /** The stream that the proposing leader has pinned, and the memory that it has accounted. */
  @Nullable CachedStream pinnedStream;

  long accountedBytes;

  /** The command's result, once it is applied. */
  public @Nullable Response response;

  /** Appends the encoding to {@code output}, an unpooled heap buffer. */
  abstract void writeTo(ByteBuf output, boolean packsRecords);

  /** Offers an applied and answered operation for reuse. */
  void releaseTo(ObjectPool<AttemptOperation> pool) {}

  /** Returns whether the operation stages records of an attempt. */
  boolean isAppend() {
    return false;
  }
}
