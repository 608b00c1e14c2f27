package io.epochstream.core;

import static io.epochstream.protocol.Response.Opened.MAX_LISTED_ATTEMPTS;

import com.google.common.math.LongMath;
import io.epochstream.core.StreamHeader.WriteMode;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.AttemptInfo;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.Limits;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.Response.Refused;
import io.epochstream.protocol.SequenceRanges;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Executes open, append, rollback and prepare.
 *
 * <p>Each looks for the writer's undecided attempt before it checks a fence, so a pipeline that is
 * resent after a failover succeeds even if a successor or a close has arrived in between. All
 * checks precede the first mutation.
 */
final class AttemptWrites {
  private static final Response NOTHING_PREPARED = new Response.Opened(List.of());

  /** A rollback counts as an empty record toward the limit on staged bytes. */
  private static final int ROLLBACK_BYTES = 1;

  private final ShardState shard;
  private final StreamEffects effects;
  private final AttemptTransitions transitions;
  private final StreamLifecycle lifecycle;

  AttemptWrites(
      ShardState shard,
      StreamEffects effects,
      AttemptTransitions transitions,
      StreamLifecycle lifecycle) {
    this.shard = shard;
    this.effects = effects;
    this.transitions = transitions;
    this.lifecycle = lifecycle;
  }

  Response executeOpen(Command.Open command, StreamState stream) {
    AttemptId id = command.attempt();
    ProducerState producer = stream.producers.get(id.producer());
    Attempt existing = producer.findAttempt(id.epoch());
    if (existing != null) {
      return existing.getWriter().equals(id.writer())
          ? buildOpenReply(stream, existing)
          : Refusals.refuseWriter(id);
    }
    TaskFences previousFences = producer.getFences();
    Refused refusal = checkOpen(command, stream, producer, previousFences);
    if (refusal != null) {
      return refusal;
    }
    Limits limits = shard.getSettings().limits();
    if (!producer.isActive() && stream.getActiveProducerCount() >= limits.maxActiveProducers()) {
      return Refusals.refuseLimit(
          id, limits.maxActiveProducers(), "producers with an undecided attempt");
    }
    TaskFences fences = previousFences.computeAfterOpen(id.epoch(), command.concurrentTasks());
    if (fences.getWritableTaskCount() > limits.maxConcurrentTasks()) {
      return Refusals.refuseLimit(id, limits.maxConcurrentTasks(), "concurrent tasks");
    }

    boolean isFirstOpen = stream.header.writeMode != WriteMode.ATTEMPTS;
    if (stream.header.writeMode == WriteMode.UNCONFIGURED) {
      lifecycle.createStream(stream, WriteMode.ATTEMPTS, command.contentType(), Expiry.NEVER);
    }
    if (isFirstOpen
        && shard.getDataLoss().mayHaveLostChain(stream.getName(), command.chainStartedAtMs())) {
      return refuseLostChain(command, stream);
    }
    transitions.enforceFences(stream, producer, fences, id.epoch());
    Attempt attempt = addAttempt(command, stream, producer);
    transitions.recordWrite(stream, producer);
    effects.onAttemptOpened(stream, attempt);
    return buildOpenReply(stream, attempt);
  }

  /** The chain's earlier commits may be lost with their stream, which must not look complete. */
  private Refused refuseLostChain(Command.Open command, StreamState stream) {
    stream.header.writeMode = WriteMode.ATTEMPTS;
    if (stream.isGeneration() && stream.header.lineage.startedAtMs() == 0) {
      stream.header.lineage = stream.header.lineage.withStartTime(command.chainStartedAtMs());
    }
    transitions.recordWrite(stream);
    lifecycle.closeAfterDataLoss(stream);
    return OpenRouter.refuseWithContinuation(command.attempt(), stream);
  }

  private @Nullable Refused checkOpen(
      Command.Open command, StreamState stream, ProducerState producer, TaskFences fences) {
    AttemptId id = command.attempt();
    if (stream.isRetired()) {
      return Refusals.refuseAttempt(
          ErrorCode.FENCED, id, "is fenced: its generation was closed and deleted");
    }
    if (lifecycle.isStartFenced(stream, command.startedAtMs())) {
      long thresholdMs = lifecycle.getStartThresholdMs(stream);
      return Refusals.refuseAttempt(
          ErrorCode.FENCED,
          id,
          "may belong to a deleted stream: startedAtMs "
              + command.startedAtMs()
              + (command.startedAtMs() <= thresholdMs
                  ? " is not after the threshold " + thresholdMs
                  : " belongs to an open that arrived just after the delete"));
    }
    if (stream.isClosed()) {
      return Refusals.refuseClosed(stream, shard.getTimeMs());
    }
    if (!fences.isAboveFence(id.epoch())) {
      return Refusals.refuseFenced(id, producer);
    }
    if (stream.header.writeMode != WriteMode.UNCONFIGURED
        && !stream.header.matchesContentType(command.contentType())) {
      return Refusals.refuseContentType(stream, command.contentType());
    }
    return lifecycle.checkStartTime(id, command.startedAtMs());
  }

  private Attempt addAttempt(Command.Open command, StreamState stream, ProducerState producer) {
    StreamHeader header = stream.header;
    AttemptId id = command.attempt();
    long timeoutMs =
        command.timeoutMs() == 0
            ? shard.getSettings().defaultAttemptTimeoutMs()
            : command.timeoutMs();
    long deadlineMs = LongMath.saturatedAdd(shard.getTimeMs(), timeoutMs);
    Attempt attempt =
        new Attempt(
            producer.getName(),
            id.epoch(),
            id.writer(),
            command.reference(),
            shard.allocateAttemptNumber(),
            command.startedAtMs(),
            deadlineMs);
    attempt.lastWriteMs = shard.getTimeMs();
    producer.addAttempt(attempt);
    header.writeMode = WriteMode.ATTEMPTS;
    header.undecidedAttemptCount++;
    header.attemptDeadlineMs = Math.min(header.attemptDeadlineMs, deadlineMs);
    header.highestStartedAtMs = Math.max(header.highestStartedAtMs, command.startedAtMs());
    if (stream.isGeneration() && header.lineage.startedAtMs() == 0) {
      header.lineage = header.lineage.withStartTime(command.startedAtMs());
    }
    if (!command.reference().isEmpty()
        && (producer.isOwner() || (stream.isGeneration() && header.reference.isEmpty()))) {
      header.reference = command.reference();
    }
    return attempt;
  }

  private Response buildOpenReply(StreamState stream, Attempt opened) {
    if (stream.getUndecidedAttemptCount() == 1) {
      return NOTHING_PREPARED;
    }
    List<Attempt> prepared =
        new ArrayList<>(stream.producers.listPreparedAttempts(MAX_LISTED_ATTEMPTS + 1));
    prepared.remove(opened);
    return prepared.isEmpty()
        ? NOTHING_PREPARED
        : new Response.Opened(describeAttempts(stream, prepared));
  }

  private List<AttemptInfo> describeAttempts(StreamState stream, List<Attempt> attempts) {
    AttemptInfo[] infos = new AttemptInfo[Math.min(attempts.size(), MAX_LISTED_ATTEMPTS)];
    for (int i = 0; i < infos.length; i++) {
      infos[i] = attempts.get(i).getInfo(stream.getName(), shard.getTimeMs());
    }
    return List.of(infos);
  }

  Response executeAppend(Command.Append command, StreamState stream) {
    AttemptId id = command.attempt();
    ProducerState producer = stream.producers.get(id.producer());
    Attempt attempt = producer.findAttempt(id.epoch());
    if (attempt == null || !attempt.getWriter().equals(id.writer())) {
      return refuseWrite(id, stream, producer);
    }
    long nextSequence = attempt.nextSequence;
    if (command.sequence() > nextSequence && !attempt.isPrepared()) {
      return refuseGap(id, attempt, command.sequence());
    }
    long storedCount = nextSequence - command.sequence();
    int batchCount = command.records().getRecordCount();
    // The highest withdrawn sequence is that of the latest rollback.
    long rollbackSequence =
        attempt.rollbacks == null ? -1 : attempt.rollbacks.withdrawn().getEndSequence() - 1;
    if (rollbackSequence >= command.sequence()
        && rollbackSequence - command.sequence() < batchCount) {
      return refuseUsedSequence(id, attempt, rollbackSequence);
    }
    if (storedCount >= batchCount) {
      return new Response.Appended(nextSequence);
    }
    if (attempt.isPrepared()) {
      return refusePrepared(id, attempt);
    }
    RecordBatch records = command.records().slice((int) storedCount, batchCount);
    if (!tryStageRecords(
        stream, attempt, nextSequence, records.getRecordCount(), records.getSizeBytes())) {
      return Refusals.refuseLimit(id, getMaxStagedBytes(), "staged bytes");
    }
    effects.onRecordsStaged(stream, attempt, nextSequence, records);
    return new Response.Appended(attempt.nextSequence);
  }

  /** The only rule that accepts records. {@link #executeAppend} explains why it does not apply. */
  boolean tryStageRecords(
      StreamState stream, Attempt attempt, long sequence, int recordCount, int sizeBytes) {
    if (attempt.isDecided
        || attempt.isPrepared()
        || sequence != attempt.nextSequence
        || recordCount == 0
        || attempt.stagedBytes + sizeBytes > getMaxStagedBytes()) {
      return false;
    }
    attempt.nextSequence += recordCount;
    attempt.stagedBytes += sizeBytes;
    attempt.lastWriteMs = shard.getTimeMs();
    transitions.recordWrite(stream);
    return true;
  }

  private long getMaxStagedBytes() {
    return shard.getSettings().limits().maxStagedBytesPerAttempt();
  }

  Response executeRollback(Command.Rollback command, StreamState stream) {
    AttemptId id = command.attempt();
    ProducerState producer = stream.producers.get(id.producer());
    Attempt attempt = producer.findAttempt(id.epoch());
    if (attempt == null || !attempt.getWriter().equals(id.writer())) {
      return refuseWrite(id, stream, producer);
    }
    long sequence = command.sequence();
    WithdrawnSequences previous =
        attempt.rollbacks == null ? WithdrawnSequences.EMPTY : attempt.rollbacks.withdrawn();
    WithdrawnSequences withdrawn =
        previous.computeUnion(
            command.sequences().computeUnion(SequenceRanges.of(sequence, sequence + 1)));
    if (withdrawn.getSequenceCount() == previous.getSequenceCount()) {
      return new Response.Appended(attempt.nextSequence);
    }
    if (attempt.isPrepared()) {
      return refusePrepared(id, attempt);
    }
    if (sequence > attempt.nextSequence) {
      return refuseGap(id, attempt, sequence);
    }
    if (sequence < attempt.nextSequence) {
      return refuseUsedSequence(id, attempt, sequence);
    }
    if (withdrawn.getRangeCount() > SequenceRanges.MAX_RANGE_COUNT) {
      return Refusals.refuseLimit(
          id, SequenceRanges.MAX_RANGE_COUNT, "ranges of withdrawn records");
    }
    if (!tryStageRecords(stream, attempt, sequence, /* recordCount= */ 1, ROLLBACK_BYTES)) {
      return Refusals.refuseLimit(id, getMaxStagedBytes(), "staged bytes");
    }
    producer.setRollbacks(
        attempt, new Attempt.Rollbacks(attempt.getRollbackCount() + 1, withdrawn));
    transitions.recordWrite(stream, producer);
    effects.onRolledBack(stream, attempt);
    return new Response.Appended(attempt.nextSequence);
  }

  Response executePrepare(Command.Prepare command, StreamState stream) {
    AttemptId id = command.attempt();
    ProducerState producer = stream.producers.get(id.producer());
    Attempt attempt = producer.findAttempt(id.epoch());
    if (attempt == null || !attempt.getWriter().equals(id.writer())) {
      return refuseWrite(id, stream, producer);
    }
    if (attempt.isPrepared()) {
      boolean isIdentical =
          command.recordCount() == attempt.nextSequence && command.close() == attempt.closesStream;
      return isIdentical ? StreamStateMachine.DONE : refusePrepared(id, attempt);
    }
    if (command.recordCount() != attempt.nextSequence) {
      ErrorCode code =
          command.recordCount() > attempt.nextSequence
              ? ErrorCode.SEQUENCE_GAP
              : ErrorCode.INVALID_REQUEST;
      return Refusals.refuseAttempt(
          code,
          id,
          "has "
              + attempt.nextSequence
              + (attempt.rollbacks == null ? " staged records" : " appended records and rollbacks")
              + ", but recordCount is "
              + command.recordCount());
    }
    List<Attempt> inDoubt =
        producer.selectAttempts(
            other -> other.isPrepared() && !producer.getFences().isTaskWritable(other.getEpoch()));
    if (!inDoubt.isEmpty()) {
      return Refusals.refuseInDoubt(
          id,
          inDoubt.stream()
              .map(other -> other.getInfo(stream.getName(), shard.getTimeMs()))
              .toList());
    }
    // An unprepared attempt is the highest of its task, so all the others are prepared.
    int maxPrepared = shard.getSettings().limits().maxPreparedAttemptsPerTask();
    if (producer.attempts.length > maxPrepared
        && producer.listTaskAttempts(id.epoch()).size() > maxPrepared) {
      return Refusals.refuseLimit(id, maxPrepared, "prepared attempts per task");
    }

    attempt.phase = Attempt.Phase.PREPARED;
    attempt.lastNumberAtPrepare = shard.getLastAttemptNumber();
    attempt.closesStream = command.close();
    attempt.lastWriteMs = shard.getTimeMs();
    stream.producers.addPrepared(attempt);
    transitions.recordWrite(stream, producer);
    return StreamStateMachine.DONE;
  }

  /** Explains why the writer of {@code id} has no undecided attempt. */
  private Refused refuseWrite(AttemptId id, StreamState stream, ProducerState producer) {
    if (stream.getNext() != null) {
      return Refusals.refuseSuperseded(stream);
    }
    if (!stream.exists()) {
      return Refusals.refuseNotFound(stream);
    }
    if (producer.findAttempt(id.epoch()) != null) {
      return Refusals.refuseWriter(id);
    }
    if (stream.isClosed()) {
      return Refusals.refuseClosed(stream, shard.getTimeMs());
    }
    return producer.getFences().isAboveFence(id.epoch())
        ? Refusals.refuseNotOpen(id)
        : Refusals.refuseFenced(id, producer);
  }

  private static Refused refuseUsedSequence(AttemptId id, Attempt attempt, long sequence) {
    return Refusals.refuseAttempt(
        ErrorCode.INVALID_REQUEST,
        id,
        "has used sequence %d for another write; the next is %d"
            .formatted(sequence, attempt.nextSequence));
  }

  private static Refused refuseGap(AttemptId id, Attempt attempt, long sequence) {
    return Refusals.refuseAttempt(
        ErrorCode.SEQUENCE_GAP,
        id,
        "expects sequence " + attempt.nextSequence + ", not " + sequence);
  }

  private static Refused refusePrepared(AttemptId id, Attempt attempt) {
    return Refusals.refuseAttempt(
        ErrorCode.ALREADY_PREPARED,
        id,
        "is already prepared with recordCount "
            + attempt.nextSequence
            + " and close "
            + attempt.closesStream);
  }
}
