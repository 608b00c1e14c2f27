package io.epochstream.client.tail;

import io.epochstream.protocol.InternalApi;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamInfo;
import io.epochstream.runtime.WorkingSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The consumer of one cursor. Callbacks run on the hub's loop, and may call the cursor and the hub.
 */
@InternalApi
public interface TailListener {
  /**
   * Reports that the start position is valid and resolved. It precedes all events, and is also
   * called on a paused cursor.
   *
   * @param stream linearizable metadata, or null if the cursor waits for the stream's creation
   */
  default void onStart(@Nullable StreamInfo stream) {}

  /**
   * Reports the creation of the stream that the cursor waited for, or the generation that has taken
   * over its empty plain stream. Both precede the stream's first record. Here and in {@link
   * #onStart}, {@code stream} may lack its reference.
   */
  default void onCreated(StreamInfo stream) {}

  void onEvent(TailEvent event);

  /** Adds what a provisional event reads to {@code objects}, for a {@link WorkingSet}. */
  default void listWorkingSet(List<Object> objects) {}

  /** Identifies the reader's token, by which queued reads take turns. */
  default long getCredentialHash() {
    return 0;
  }

  /**
   * Returns the size up to which a feed's attempts and strings need no {@link #tryAddFeedBytes}.
   */
  default long getUnchargedFeedBytes() {
    return Long.MAX_VALUE;
  }

  /**
   * Charges memory that all cursors of the stream and view share, or returns false to fail this
   * cursor. A negative {@code byteCount} releases the charge of any listener of the hub.
   */
  default boolean tryAddFeedBytes(long byteCount) {
    return true;
  }

  /**
   * Ends the cursor: with {@code OFFSET_TRIMMED}, {@code STREAM_REPLACED}, {@code STREAM_NOT_FOUND}
   * after a delete, {@code INVALID_REQUEST} beyond the tail, or a retryable code, after which
   * {@link TailHub#resumeCursor} continues from {@link TailCursor#getPosition}.
   */
  void onFailure(Response.Refused refusal);
}
