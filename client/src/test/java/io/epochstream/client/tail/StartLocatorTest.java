package io.epochstream.client.tail;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.protocol.CommitInfo;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class StartLocatorTest {
  private final List<CommitInfo> commits = new ArrayList<>();
  private final List<Long> attemptOffsets = new ArrayList<>();
  private long firstOffset;
  private long nextOffset;
  private int pageCommitCount = 64;
  private int queryCount;

  /** The trim point from the second query on. */
  private long laterFirstOffset;

  private void addAttempt(int partCount, long partRecordCount) {
    attemptOffsets.add(nextOffset);
    Epoch epoch = new Epoch(0, attemptOffsets.size(), 1);
    for (int index = 0; index < partCount; index++) {
      commits.add(
          new CommitInfo(nextOffset, partRecordCount, "workflow", epoch, 1, CommitInfo.NO_OFFSET));
      nextOffset += partRecordCount;
    }
  }

  private StreamInfo describeStream() {
    return new StreamInfo(
        "chat", 1, "text/plain", firstOffset, nextOffset, false, null, Expiry.NEVER, "", 0, 0);
  }

  private Response listCommits(Query.ListCommits query) {
    if (++queryCount > 1) {
      firstOffset = Math.max(firstOffset, laterFirstOffset);
    }
    return new Response.CommitPage(
        describeStream(),
        commits.stream()
            .filter(commit -> commit.getEndOffset() > Math.max(firstOffset, query.offset()))
            .limit(pageCommitCount)
            .map(commit -> commit.slice(firstOffset, Long.MAX_VALUE))
            .toList());
  }

  private long locateStart(long attemptCount, long endOffset) {
    List<Long> offsets = new ArrayList<>();
    StartLocator.locateStart(
        (query, callback) -> callback.accept(listCommits((Query.ListCommits) query)),
        describeStream(),
        TailPosition.lastAttempts(attemptCount),
        endOffset,
        offsets::add,
        refusal -> {
          throw new AssertionError(refusal);
        });
    assertThat(offsets).hasSize(1);
    return offsets.get(0);
  }

  @Test
  void matchesAListOfAllAttemptsForSkewedSizesTrimsAndShortPages() {
    Random random = new Random(1);
    for (int index = 0; index < 100; index++) {
      addAttempt(1 + random.nextInt(3), 1L << (random.nextInt(4) * random.nextInt(5)));
    }
    for (int round = 0; round < 2000; round++) {
      pageCommitCount = 1 + random.nextInt(20);
      firstOffset = random.nextBoolean() ? 0 : random.nextLong(nextOffset);
      long endOffset = random.nextLong(firstOffset, nextOffset + 1);
      int attemptCount = 1 + random.nextInt(60);
      long index =
          attemptOffsets.stream().filter(offset -> offset < endOffset).count() - attemptCount;

      assertThat(locateStart(attemptCount, endOffset))
          .as("round %s", round)
          .isEqualTo(Math.max(firstOffset, index < 0 ? 0 : attemptOffsets.get((int) index)));
    }
  }

  @Test
  void queryCountFollowsTheRequestedAttemptsAndNotTheStream() {
    for (int index = 0; index < 20_000; index++) {
      addAttempt(1, 500);
    }
    assertThat(locateStart(16, nextOffset)).isEqualTo(nextOffset - 16 * 500);
    assertThat(queryCount).isEqualTo(2);
  }

  @Test
  void concurrentTrimEndsTheSearchAtTheTrimPoint() {
    for (int index = 0; index < 100; index++) {
      addAttempt(1, 10);
    }
    laterFirstOffset = 955;
    assertThat(locateStart(50, nextOffset)).isEqualTo(955);
  }
}
