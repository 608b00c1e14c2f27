package io.epochstream.core;

import com.google.common.collect.ImmutableList;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Epoch;
import java.util.Comparator;
import java.util.function.Predicate;

/**
 * The transitions of attempts that several commands share. Each keeps the stream's counters and
 * reports its effects.
 */
final class AttemptTransitions {
  /** Withdrawals come first. A commit without records precedes another at the same offset. */
  private static final Comparator<AttemptDecision> OFFSET_ORDER =
      Comparator.comparingLong(AttemptDecision::offset)
          .thenComparingLong(AttemptDecision::recordCount);

  private final ShardState shard;
  private final StreamEffects effects;

  AttemptTransitions(ShardState shard, StreamEffects effects) {
    this.shard = shard;
    this.effects = effects;
  }

  /** Records an accepted write, which restarts the stream's idle time and TTL. */
  void recordWrite(StreamState stream) {
    stream.lastWriteMs = shard.getTimeMs();
    stream.ttlRenewedAtMs = shard.getTimeMs();
    stream.markChanged();
  }

  /** Records an accepted write that changed {@code producer}. */
  void recordWrite(StreamState stream, ProducerState producer) {
    recordWrite(stream);
    markProducerChanged(stream, producer);
  }

  private void markProducerChanged(StreamState stream, ProducerState producer) {
    stream.producers.markChanged(producer);
    if (shard.isLegacyEntry()) {
      stream.header.detectLegacyOutcomes(stream.getProducerRowCount());
    }
    effects.onProducerChanged(stream, producer);
  }

  /**
   * Sets and enforces {@code fences}, which were raised to {@code epoch}. An unprepared attempt
   * below a fence can never complete, so it is withdrawn. A prepared one may have completed, so it
   * is at most hidden.
   */
  void enforceFences(StreamState stream, ProducerState producer, TaskFences fences, Epoch epoch) {
    if (!producer.isActive()) {
      producer.setFences(fences);
      return;
    }
    boolean keepsTasks = fences.keepsTasksOf(producer.getFences());
    producer.setFences(fences);
    Predicate<Attempt> isFenced =
        attempt ->
            attempt.getEpoch().isSameTask(epoch) || !fences.isTaskWritable(attempt.getEpoch());
    for (Attempt attempt :
        keepsTasks ? producer.listTaskAttempts(epoch) : producer.selectAttempts(isFenced)) {
      if (!attempt.isPrepared()) {
        withdrawAttempt(stream, producer, attempt);
      } else if (!attempt.isHidden() && attempt.getEpoch().isSameTask(epoch)) {
        attempt.phase = Attempt.Phase.HIDDEN;
        effects.onAttemptHidden(stream, attempt);
      }
    }
  }

  /** Withdraws the matching attempts of all producers. */
  void withdrawAttempts(StreamState stream, Predicate<Attempt> filter) {
    for (Attempt attempt : stream.listAttempts()) {
      if (filter.test(attempt)) {
        ProducerState producer = stream.producers.get(attempt.getProducer());
        withdrawAttempt(stream, producer, attempt);
        markProducerChanged(stream, producer);
      }
    }
  }

  void withdrawAttempt(StreamState stream, ProducerState producer, Attempt attempt) {
    removeAttempt(stream, producer, attempt, AttemptDecision.WITHDRAWN);
    effects.onAttemptWithdrawn(stream, attempt);
  }

  /** Publishes {@code attempt}, finishes its task, and returns the offset of its first record. */
  long commitAttempt(StreamState stream, ProducerState producer, Attempt attempt) {
    Epoch epoch = attempt.getEpoch();
    if (producer.attempts.length > 1) {
      for (Attempt sibling : producer.listTaskAttempts(epoch)) {
        if (!sibling.getEpoch().equals(epoch)) {
          withdrawAttempt(stream, producer, sibling);
        }
      }
    }
    long offset = stream.header.nextOffset;
    stream.header.nextOffset += attempt.getRecordCount();
    producer.setFences(producer.getFences().withFinishedTask(epoch));
    removeAttempt(stream, producer, attempt, offset);
    effects.onAttemptCommitted(stream, attempt, offset);
    return offset;
  }

  private void removeAttempt(
      StreamState stream, ProducerState producer, Attempt attempt, long offset) {
    StreamHeader header = stream.header;
    producer.removeAttempt(attempt.getEpoch());
    if (attempt.isPrepared()) {
      stream.producers.removePrepared(attempt);
    }
    if (--header.undecidedAttemptCount == 0) {
      header.attemptDeadlineMs = StreamState.NO_DEADLINE;
    }
    AttemptDecision outcome = AttemptDecision.of(attempt, offset);
    if (shard.isLegacyEntry()) {
      // In a legacy row, only a closed stream has a list across producers.
      if (stream.isClosed()) {
        header.finalOutcomes = outcome.appendTo(header.finalOutcomes);
      }
    } else if (stream.isClosed() || !producer.isOwner() || !header.finalOutcomes.isEmpty()) {
      ImmutableList<AttemptDecision> outcomes = listRecentOutcomes(stream);
      if (header.finalOutcomes.isEmpty() && !producer.isOwner()) {
        // Only after a row of version 5 or earlier can the producer have outcomes of its own here.
        outcomes = mergeHistories(producer.listOutcomes(), outcomes);
      }
      header.finalOutcomes = outcome.appendTo(outcomes);
    }
    producer.outcomeHistory = OutcomeHistory.addOutcome(producer.outcomeHistory, outcome);
  }

  /**
   * Merges the histories of two producers, oldest first, by commit offset. A withdrawal has no
   * offset, so it takes the earliest possible position and displaces no commit that may be newer.
   */
  private static ImmutableList<AttemptDecision> mergeHistories(
      ImmutableList<AttemptDecision> left, ImmutableList<AttemptDecision> right) {
    ImmutableList.Builder<AttemptDecision> merged = ImmutableList.builder();
    int leftIndex = 0;
    int rightIndex = 0;
    while (leftIndex < left.size() || rightIndex < right.size()) {
      boolean isLeftNext =
          rightIndex == right.size()
              || (leftIndex < left.size()
                  && OFFSET_ORDER.compare(left.get(leftIndex), right.get(rightIndex)) <= 0);
      merged.add(isLeftNext ? left.get(leftIndex++) : right.get(rightIndex++));
    }
    return merged.build();
  }

  /** Returns the last outcomes of all producers, oldest first. */
  static ImmutableList<AttemptDecision> listRecentOutcomes(StreamState stream) {
    return stream.header.finalOutcomes.isEmpty()
        ? stream.producers.get(AttemptId.DEFAULT_PRODUCER).listOutcomes()
        : stream.header.finalOutcomes;
  }
}
