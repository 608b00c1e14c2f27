package io.epochstream.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.FeedEntry;
import io.epochstream.protocol.FeedPosition;
import io.epochstream.protocol.FeedSegment;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.SequencedFeedEntry;
import io.epochstream.protocol.StreamHash;
import io.epochstream.shard.state.ReplicaSettings;
import io.epochstream.shard.store.FeedRows;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One shard's feed log: its retention, and what survives a restart or a restore. */
class FeedTest {
  private static final long RETENTION_MS = 100_000;

  private final TestShard shard =
      new TestShard(3, ReplicaSettings.DEFAULT.withFeedRetentionMs(RETENTION_MS), 1);
  private final FeedPosition start = new FeedPosition(0, StreamHash.END, getLog().historyId(), 0);
  private int streamCount;

  @Test
  void entriesAreTheSameFromMemoryFromRowsAndOnAnotherReplica() {
    createStreams(300);
    shard.execute(new Command.Delete("stream-7", shard.describeStream("stream-7").incarnation()));
    List<SequencedFeedEntry> expected = readEntries(start, 1000);
    assertThat(expected).hasSize(301);
    assertThat(expected.get(300).entry().type()).isEqualTo(FeedEntry.Type.DELETE);

    shard.writeCheckpoints();
    assertThat(readEntries(start, 7)).isEqualTo(expected);
    shard.crashNode(1);
    shard.electLeader(1);
    assertThat(readEntries(start.withSequence(129), 1000)).isEqualTo(expected.subList(129, 301));
  }

  @Test
  void earliestPositionFollowsTheRetentionAndAnOlderOneIsRefused() {
    for (int batch = 0; batch < 13; batch++) {
      createStreams(10);
      shard.writeCheckpoints();
      shard.runFor(11_000);
    }

    // The batches are 143, 132, 121, 110, 99 and fewer seconds old.
    assertThat(describeFeed().retainedSequence()).isEqualTo(40);
    assertThat(readEntries(start.withSequence(20), 1000)).hasSize(110);
    assertThat(shard.getErrorCode(createRead(start.withSequence(19), 1)))
        .isEqualTo(ErrorCode.OFFSET_TRIMMED);
  }

  @Test
  void idleShardDeletesAllRowsAndKeepsAnUpToDatePosition() {
    createStreams(10);
    shard.writeCheckpoints();
    shard.runFor(2 * RETENTION_MS);

    assertThat(shard.nodes).allMatch(node -> FeedRows.findSequence(node.store, 0, 0, 10) == 10);
    assertThat(describeFeed().retainedSequence()).isEqualTo(10);
    assertThat(shard.getErrorCode(createRead(start.withSequence(9), 1)))
        .isEqualTo(ErrorCode.OFFSET_TRIMMED);
    createStreams(1);
    assertThat(readEntries(start.withSequence(10), 1000)).hasSize(1);
  }

  @Test
  void positionOfAnotherHistoryIsRefused() {
    createStreams(1);
    assertThat(shard.getErrorCode(createRead(start.withSequence(2), 1)))
        .isEqualTo(ErrorCode.STREAM_REPLACED);

    shard.getLeader().context.setClusterId("other");
    assertThat(shard.getErrorCode(createRead(start, 1))).isEqualTo(ErrorCode.STREAM_REPLACED);

    shard.declareRestore();
    assertThat(shard.getErrorCode(createRead(start, 1))).isEqualTo(ErrorCode.STREAM_REPLACED);
    FeedPosition restored = new FeedPosition(0, StreamHash.END, getLog().historyId(), 0);
    assertThat(readEntries(restored, 1000).get(0).entry().stream()).isEqualTo("stream-0");
  }

  @Test
  void restoreMovesTheEarliestPositionAndItsOlderRowsStillExpire() {
    createStreams(10);
    for (int index = 0; index < 10; index++) {
      shard.execute(new Command.Close("stream-" + index, 0, "completed"));
    }

    shard.declareRestore();
    shard.runFor(5_000);
    assertThat(describeFeed().retainedSequence()).isEqualTo(20);

    shard.writeCheckpoints();
    for (int index = 0; index < shard.nodes.size(); index++) {
      shard.crashNode(index);
    }
    shard.electLeader(1);
    assertThat(describeFeed().retainedSequence()).isEqualTo(20);
    assertThat(shard.nodes).allMatch(node -> FeedRows.findSequence(node.store, 0, 0, 20) == 0);
    shard.runFor(2 * RETENTION_MS);
    assertThat(shard.nodes).allMatch(node -> FeedRows.findSequence(node.store, 0, 0, 20) == 20);
  }

  private void createStreams(int count) {
    for (int index = 0; index < count; index++) {
      shard.execute(
          new Command.Create(
              "stream-" + streamCount++,
              "application/json",
              Expiry.NEVER,
              RecordBatch.ofStrings("1"),
              false));
    }
  }

  private Response.FeedDescribed describeFeed() {
    return (Response.FeedDescribed) shard.call(new Query.DescribeFeed(0, ""));
  }

  private FeedSegment getLog() {
    return Iterables.getOnlyElement(describeFeed().segments());
  }

  private static Query createRead(FeedPosition position, int limit) {
    return new Query.ReadFeed(0, "", position, Long.MAX_VALUE, limit);
  }

  private List<SequencedFeedEntry> readEntries(FeedPosition position, int limit) {
    List<SequencedFeedEntry> entries = new ArrayList<>();
    long sequence = position.sequence();
    while (true) {
      Response.FeedEntries page =
          (Response.FeedEntries) shard.call(createRead(position.withSequence(sequence), limit));
      entries.addAll(page.entries());
      sequence = page.nextSequence();
      if (sequence == page.logEndSequence()) {
        return entries;
      }
    }
  }
}
