package io.epochstream.client;

import io.epochstream.client.tail.TailPosition;
import io.epochstream.protocol.ConversationEntry;
import io.epochstream.protocol.StreamInfo;
import java.util.List;

/**
 * Consecutive committed records with their attempts and commit times.
 *
 * @param stream the stream's description at the start of the read
 * @param offset the offset of the first entry
 * @param endOffset the end of the requested range
 * @param entries only {@link ConversationEntry.Records}, unless the stream is a conversation. A
 *     large attempt has several
 */
public record HistoryPage(
    StreamInfo stream, long offset, long endOffset, List<ConversationEntry> entries) {
  /** Returns the position below which the next read continues backward. */
  public TailPosition getStartPosition() {
    return new TailPosition(stream.incarnation(), offset);
  }

  /** Returns the position from which a reader continues forward. */
  public TailPosition getEndPosition() {
    return new TailPosition(stream.incarnation(), endOffset);
  }

  /** Returns whether retained offsets precede this page. */
  public boolean hasEarlier() {
    return offset > stream.firstOffset();
  }
}
