package io.epochstream.shard.feed;

import io.epochstream.core.ShardState;
import io.epochstream.core.StreamState;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.Feature;
import io.epochstream.protocol.FeedEntry;
import io.epochstream.protocol.ReservedNames;
import io.epochstream.protocol.StreamNames;
import java.util.function.Consumer;

/**
 * Derives feed entries from the effects of applied commands. They depend only on the log, so every
 * replica gives an entry the same sequence.
 */
public final class FeedRecorder {
  private final ShardState shard;
  private final Consumer<FeedEntry> output;

  public FeedRecorder(ShardState shard, Consumer<FeedEntry> output) {
    this.shard = shard;
    this.output = output;
  }

  /** Ignores an attempt without records, which has no offset of its own. */
  public void recordCommit(
      StreamState stream, long offset, long recordCount, String producer, Epoch epoch) {
    if (recordCount > 0) {
      addEntry(
          FeedEntry.createCommit(
              stream.getName(),
              stream.getIncarnation(),
              offset,
              recordCount,
              producer,
              epoch,
              shard.getCommitTimeMs()));
    }
  }

  public void recordEnd(StreamState stream, long offset, String reason) {
    String next = stream.getInfo(shard.getTimeMs()).getNextToRead();
    addEntry(
        FeedEntry.createEnd(
            stream.getName(),
            stream.getIncarnation(),
            offset,
            reason,
            next,
            shard.getCommitTimeMs()));
  }

  public void recordDelete(StreamState tombstone) {
    addEntry(
        FeedEntry.createDelete(
            tombstone.getName(), tombstone.getDeletedIncarnation(), shard.getCommitTimeMs()));
  }

  public void recordSuperseded(StreamState stream, String next) {
    long incarnation = stream.exists() ? stream.getIncarnation() : stream.getDeletedIncarnation();
    addEntry(
        FeedEntry.createSuperseded(stream.getName(), incarnation, next, shard.getCommitTimeMs()));
  }

  private void addEntry(FeedEntry entry) {
    if (Feature.COMMIT_FEED.isEnabledAt(shard.getFeatureLevel())
        && !StreamNames.isConversation(entry.stream())
        && !entry.stream().startsWith(ReservedNames.PREFIX)) {
      shard.advanceFeedSequence();
      output.accept(entry);
    }
  }
}
