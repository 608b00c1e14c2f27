package io.epochstream.core;

import com.google.common.collect.Iterables;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.Response.Refused;
import org.jspecify.annotations.Nullable;

/**
 * Executes commit and abort. The store follows the engine's decision, and never guesses one that it
 * has dropped.
 */
final class AttemptOutcomes {
  private final ShardState shard;
  private final AttemptTransitions transitions;
  private final StreamLifecycle lifecycle;

  AttemptOutcomes(ShardState shard, AttemptTransitions transitions, StreamLifecycle lifecycle) {
    this.shard = shard;
    this.transitions = transitions;
    this.lifecycle = lifecycle;
  }

  Response executeCommit(Command.Commit command, StreamState stream) {
    if (!stream.exists()) {
      return Refusals.refuseNotFound(stream);
    }
    AttemptId id = command.attempt();
    ProducerState producer = stream.producers.get(id.producer());
    Attempt attempt = producer.findAttempt(id.epoch());
    if (attempt == null) {
      return canOpen(id, stream, producer)
          ? Refusals.refuseNotOpen(id)
          : answerLateCommit(id, stream, producer);
    }
    if (!attempt.getWriter().equals(id.writer())) {
      return Refusals.refuseWriter(id);
    }
    if (!attempt.isPrepared()) {
      return Refusals.refuseAttempt(ErrorCode.NOT_PREPARED, id, "is not prepared");
    }

    long offset = transitions.commitAttempt(stream, producer, attempt);
    transitions.recordWrite(stream, producer);
    if (attempt.closesStream && !stream.isClosed()) {
      lifecycle.closeStream(
          stream, StreamStateMachine.REASON_COMPLETED, null, producer.listOutcomes());
    } else {
      lifecycle.endIfDecided(stream);
    }
    return new Response.Committed(offset, attempt.getRecordCount());
  }

  Response executeAbort(Command.Abort command, StreamState stream) {
    AttemptId id = command.attempt();
    if (stream.isRetired() || (!stream.exists() && stream.getNext() != null)) {
      // The tombstone refuses every open.
      return StreamStateMachine.DONE;
    }
    if (command.startedAtMs() != 0
        && lifecycle.isStartFenced(stream, command.startedAtMs())
        && !hasOpened(command, stream)) {
      // The threshold already fences it, and its epoch means nothing in this incarnation.
      return StreamStateMachine.DONE;
    }
    ProducerState producer = stream.producers.get(id.producer());
    Attempt attempt = producer.findAttempt(id.epoch());
    if (attempt == null) {
      return canOpen(id, stream, producer)
          ? fenceUnopenedAttempt(command, stream, producer)
          : answerLateAbort(id, stream, producer);
    }
    if (!attempt.getWriter().equals(id.writer())) {
      return Refusals.refuseWriter(id);
    }

    transitions.withdrawAttempt(stream, producer, attempt);
    transitions.recordWrite(stream, producer);
    lifecycle.endIfDecided(stream);
    return StreamStateMachine.DONE;
  }

  /** A threshold moves with the wall clock, so it can pass an attempt that it admitted earlier. */
  private static boolean hasOpened(Command.Abort command, StreamState stream) {
    Attempt attempt = stream.findAttempt(command.attempt());
    return attempt != null && attempt.startedAtMs == command.startedAtMs();
  }

  private static boolean canOpen(AttemptId id, StreamState stream, ProducerState producer) {
    return !stream.isClosed() && producer.getFences().isAboveFence(id.epoch());
  }

  private Response fenceUnopenedAttempt(
      Command.Abort command, StreamState stream, ProducerState producer) {
    AttemptId id = command.attempt();
    // All attempts of a generation belong to one chain, so their epochs identify them.
    boolean isAmbiguous = command.startedAtMs() == 0 && !stream.isGeneration();
    if (isAmbiguous && !stream.exists()) {
      return Refusals.refuseNotFound(stream);
    }
    if (isAmbiguous && stream.header.replacesTombstone) {
      return Refusals.refuseAttempt(
          ErrorCode.NOT_OPEN,
          id,
          "has not been opened, and without startedAtMs it may belong to a deleted incarnation");
    }
    Refused refusal = lifecycle.checkStartTime(id, command.startedAtMs());
    if (refusal != null) {
      return refusal;
    }
    int maxTasks = shard.getSettings().limits().maxConcurrentTasks();
    if (!producer.getFences().isTaskWritable(id.epoch())
        && producer.getFences().getWritableTaskCount() >= maxTasks) {
      return Refusals.refuseLimit(id, maxTasks, "concurrent tasks");
    }

    if (!stream.exists() && stream.isGeneration()) {
      lifecycle.keepFencesWithoutStream(stream);
    } else if (!stream.exists()) {
      lifecycle.createStream(
          stream, StreamHeader.WriteMode.UNCONFIGURED, command.contentType(), Expiry.NEVER);
    }
    stream.header.highestStartedAtMs =
        Math.max(stream.header.highestStartedAtMs, command.startedAtMs());
    transitions.enforceFences(
        stream, producer, producer.getFences().withRaisedFence(id.epoch()), id.epoch());
    transitions.recordWrite(stream, producer);
    return StreamStateMachine.DONE;
  }

  private static Response answerLateCommit(
      AttemptId id, StreamState stream, ProducerState producer) {
    AttemptDecision outcome = findDecidingOutcome(id, stream, producer);
    if (outcome != null && isCommitOf(outcome, id)) {
      return new Response.Committed(outcome.offset(), outcome.recordCount());
    }
    if (outcome != null || producer.getFences().isTaskWritable(id.epoch())) {
      return Refusals.refuseAttempt(
          ErrorCode.OUTCOME_CONFLICT,
          id,
          "cannot commit: the execution by writer '"
              + id.writer()
              + "' was withdrawn or never opened");
    }
    return refuseAlreadyResolved(id);
  }

  private static Response answerLateAbort(
      AttemptId id, StreamState stream, ProducerState producer) {
    AttemptDecision outcome = findDecidingOutcome(id, stream, producer);
    if (outcome != null && isCommitOf(outcome, id)) {
      return Refusals.refuseAttempt(
          ErrorCode.OUTCOME_CONFLICT,
          id,
          "cannot abort: it committed at offset " + outcome.offset());
    }
    // A commit removes its task's fence entry, so no attempt of a writable task has committed.
    return outcome != null || producer.getFences().isTaskWritable(id.epoch())
        ? StreamStateMachine.DONE
        : refuseAlreadyResolved(id);
  }

  /**
   * Returns the outcome of the epoch itself, or the commit of another attempt of its task, if
   * either is retained.
   */
  private static @Nullable AttemptDecision findDecidingOutcome(
      AttemptId id, StreamState stream, ProducerState producer) {
    for (AttemptDecision outcome :
        Iterables.concat(producer.listOutcomes(), stream.header.finalOutcomes)) {
      boolean isDeciding =
          outcome.isCommitted()
              ? outcome.epoch().isSameTask(id.epoch())
              : outcome.epoch().equals(id.epoch());
      if (isDeciding && outcome.producer().equals(id.producer())) {
        return outcome;
      }
    }
    return null;
  }

  private static boolean isCommitOf(AttemptDecision outcome, AttemptId id) {
    return outcome.isCommitted()
        && outcome.epoch().equals(id.epoch())
        && outcome.hasWriter(id.writer());
  }

  private static Refused refuseAlreadyResolved(AttemptId id) {
    return Refusals.refuseAttempt(
        ErrorCode.ALREADY_RESOLVED, id, "is not undecided, and its outcome is no longer retained");
  }
}
