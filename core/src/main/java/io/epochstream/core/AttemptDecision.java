package io.epochstream.core;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.ImmutableList;
import com.google.common.hash.Hashing;
import io.epochstream.protocol.Epoch;
import java.util.List;

/**
 * How a recent attempt was decided. Outcomes only select the reply to a repeated or contradicting
 * command; no fence depends on them, so the oldest can be dropped.
 *
 * @param writerHash a fingerprint of the writer id, which keeps rows small whatever the id's length
 * @param offset the offset of the first record, or {@link #WITHDRAWN}
 */
record AttemptDecision(
    String producer, Epoch epoch, long writerHash, long offset, long recordCount) {
  static final long WITHDRAWN = -1;
  static final int HISTORY_LENGTH = 8;

  static AttemptDecision of(Attempt attempt, long offset) {
    return new AttemptDecision(
        attempt.getProducer(),
        attempt.getEpoch(),
        attempt.writerHash,
        offset,
        attempt.getRecordCount());
  }

  static long hashWriter(String writer) {
    return Hashing.farmHashFingerprint64().hashBytes(writer.getBytes(UTF_8)).asLong();
  }

  boolean isCommitted() {
    return offset != WITHDRAWN;
  }

  boolean hasWriter(String writer) {
    return writerHash == hashWriter(writer);
  }

  /**
   * Returns the last {@link #HISTORY_LENGTH} elements of {@code history} followed by this outcome.
   */
  ImmutableList<AttemptDecision> appendTo(ImmutableList<AttemptDecision> history) {
    List<AttemptDecision> retained =
        history.subList(Math.max(0, history.size() + 1 - HISTORY_LENGTH), history.size());
    return ImmutableList.<AttemptDecision>builderWithExpectedSize(retained.size() + 1)
        .addAll(retained)
        .add(this)
        .build();
  }
}
