package io.epochstream.protocol;

import java.util.List;

/** Consecutive offsets of a {@linkplain StreamNames#getConversation conversation}. */
public sealed interface ConversationEntry {
  /** Returns the first offset in the conversation. */
  long offset();

  /** Returns the offset of the next entry. */
  long getEndOffset();

  /** Returns the id of the generation that the entry concerns. */
  String generation();

  /**
   * Committed records of one attempt or plain append.
   *
   * @param committedAtMs as in {@link CommitInfo}
   */
  record Records(
      long offset,
      String generation,
      String producer,
      Epoch epoch,
      RecordBatch records,
      long committedAtMs)
      implements ConversationEntry {
    @Override
    public long getEndOffset() {
      return offset + records.getRecordCount();
    }
  }

  /**
   * A fork has replaced {@code generation} by the generation {@code next}. It takes one offset.
   *
   * @param discarded the earlier offsets of the conversation whose records are not part of {@code
   *     next}
   */
  record Fork(long offset, String generation, String next, List<OffsetRange> discarded)
      implements ConversationEntry {
    @Override
    public long getEndOffset() {
      return offset + 1;
    }
  }

  /** A restore or a rebuild may have lost commits here. It takes one offset. */
  record DataLost(long offset) implements ConversationEntry {
    @Override
    public long getEndOffset() {
      return offset + 1;
    }

    /** Returns an empty string, because the loss can concern any generation. */
    @Override
    public String generation() {
      return "";
    }
  }

  /** Records that were trimmed or deleted, or whose media type differs from the conversation's. */
  record Omitted(long offset, String generation, long recordCount) implements ConversationEntry {
    @Override
    public long getEndOffset() {
      return offset + recordCount;
    }
  }
}
