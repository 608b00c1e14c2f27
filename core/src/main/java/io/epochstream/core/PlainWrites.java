package io.epochstream.core;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.epochstream.core.StreamHeader.WriteMode;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.Command.IncarnationCommand;
import io.epochstream.protocol.CommitInfo;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.PlainProducer;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.Response.Refused;
import io.epochstream.protocol.StreamNames;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Executes the create and append of the Durable Streams protocol, whose records commit at once. */
final class PlainWrites {
  private final ShardState shard;
  private final StreamEffects effects;
  private final AttemptTransitions transitions;
  private final StreamLifecycle lifecycle;

  PlainWrites(
      ShardState shard,
      StreamEffects effects,
      AttemptTransitions transitions,
      StreamLifecycle lifecycle) {
    this.shard = shard;
    this.effects = effects;
    this.transitions = transitions;
    this.lifecycle = lifecycle;
  }

  /** Returns whether a create only compares its configuration with that of {@code stream}. */
  private static boolean isConfigured(StreamState stream) {
    return stream.header.writeMode != WriteMode.UNCONFIGURED || stream.isClosed();
  }

  Response executeCreate(Command.Create command, StreamState stream) {
    if (isConfigured(stream)) {
      return compareConfiguration(command, stream, shard.getTimeMs());
    }
    if (stream.getNext() != null) {
      return Refusals.refuseSuperseded(stream);
    }
    long incarnation = stream.exists() ? stream.getIncarnation() : shard.getLastIncarnation() + 1;
    if (command.incarnation() != IncarnationCommand.ANY
        && (command.incarnation() > incarnation
            || command.incarnation() <= getMaxDeletedIncarnation(stream))) {
      return new Response.NotCreated(incarnation);
    }
    lifecycle.createStream(stream, WriteMode.PLAIN, command.contentType(), command.expiry());
    commitRecords(stream, command.records());
    if (command.close()) {
      lifecycle.closeStream(stream, StreamStateMachine.REASON_CLOSED, null);
    }
    return buildReply(stream, /* duplicate= */ false, null);
  }

  /** Returns an upper bound on the earlier incarnations of the name. */
  private long getMaxDeletedIncarnation(StreamState stream) {
    return stream.exists()
        ? stream.getIncarnation() - 1
        : Math.max(stream.header.deletedIncarnation, shard.getPurgedIncarnation());
  }

  static Response compareConfiguration(Command.Create command, StreamState stream, long nowMs) {
    if (!stream.header.matchesContentType(command.contentType())) {
      return Refusals.refuseContentType(stream, command.contentType());
    }
    // A generation without an expiry of its own has inherited that of its name.
    boolean inheritsExpiry =
        StreamNames.isGeneration(command.stream()) && command.expiry().equals(Expiry.NEVER);
    if (!inheritsExpiry && !stream.header.expiry.equals(command.expiry())) {
      return Refusals.refuseStream(
          ErrorCode.STREAM_CONFLICT,
          stream,
          "has " + stream.header.expiry + ", not " + command.expiry());
    }
    if (stream.isClosed() != command.close()) {
      return Refusals.refuseStream(
          ErrorCode.STREAM_CONFLICT,
          stream,
          "exists and is " + (stream.isClosed() ? "closed" : "not closed"));
    }
    return new Response.Written(stream.getInfo(nowMs), /* duplicate= */ true, null);
  }

  Response executeAppend(Command.PlainAppend command, StreamState stream) {
    Refused refusal = Refusals.checkIncarnation(stream, command.incarnation(), shard.getTimeMs());
    if (refusal != null) {
      return refusal;
    }
    StreamHeader header = stream.header;
    PlainProducer position = command.producer();
    boolean hasRecords = command.records().getRecordCount() > 0;
    if (header.closure != null) {
      boolean isRepeatedClose =
          position == null ? !hasRecords : position.equals(header.closure.plainProducer());
      return isRepeatedClose
          ? buildReply(stream, /* duplicate= */ true, position)
          : Refusals.refuseClosed(stream, shard.getTimeMs());
    }
    if (header.seedPlan != null) {
      return Refusals.refuseSeeding(stream);
    }
    if (hasRecords && header.writeMode == WriteMode.ATTEMPTS) {
      return Refusals.refuseStream(
          ErrorCode.STREAM_CONFLICT,
          stream,
          "is written by attempts, whose fences a plain append would bypass");
    }
    if (hasRecords && !header.matchesContentType(command.contentType())) {
      return Refusals.refuseContentType(stream, command.contentType());
    }
    // A resend repeats its Stream-Seq, so duplicates must be recognized before that is checked.
    Response reply = position == null ? null : checkPosition(stream, position);
    if (reply != null) {
      return reply;
    }
    String sequence = command.streamSequence();
    if (isSequenceStale(header, sequence)) {
      return Refusals.refuseStream(
          ErrorCode.STREAM_CONFLICT,
          stream,
          "expects a Stream-Seq above '" + header.streamSequence + "', not '" + sequence + "'");
    }
    applyAppend(command, stream);
    return buildReply(stream, /* duplicate= */ false, position);
  }

  private static boolean isSequenceStale(StreamHeader header, @Nullable String sequence) {
    return sequence != null
        && header.streamSequence != null
        && Arrays.compareUnsigned(sequence.getBytes(UTF_8), header.streamSequence.getBytes(UTF_8))
            <= 0;
  }

  /** Returns null if {@code position} is its producer's next one, and otherwise the reply. */
  private @Nullable Response checkPosition(StreamState stream, PlainProducer position) {
    ProducerState producer = stream.producers.get(position.id());
    PlainProducer accepted = producer.plainPosition;
    if (accepted == null || producer.positionScope != stream.getPositionScope()) {
      accepted = new PlainProducer(position.id(), position.epoch(), -1);
    }
    if (position.epoch() < accepted.epoch()) {
      return refusePosition(
          ErrorCode.FENCED,
          accepted,
          "has epoch " + accepted.epoch() + ", above " + position.epoch());
    }
    if (position.epoch() > accepted.epoch()) {
      return position.sequence() == 0
          ? null
          : refusePosition(
              ErrorCode.INVALID_REQUEST,
              accepted,
              "must start epoch "
                  + position.epoch()
                  + " at sequence 0, not "
                  + position.sequence());
    }
    if (position.sequence() <= accepted.sequence()) {
      return buildReply(stream, /* duplicate= */ true, accepted);
    }
    long expected = accepted.sequence() + 1;
    return position.sequence() == expected
        ? null
        : refusePosition(
            ErrorCode.SEQUENCE_GAP,
            accepted,
            "expects sequence " + expected + ", not " + position.sequence());
  }

  private static Refused refusePosition(ErrorCode code, PlainProducer accepted, String predicate) {
    return new Refused(
        code, "producer '" + accepted.id() + "' " + predicate, List.of(), null, accepted);
  }

  private void applyAppend(Command.PlainAppend command, StreamState stream) {
    if (stream.header.writeMode == WriteMode.UNCONFIGURED) {
      stream.header.writeMode = WriteMode.PLAIN;
    }
    if (command.streamSequence() != null) {
      stream.header.streamSequence = command.streamSequence();
    }
    commitRecords(stream, command.records());
    PlainProducer position = command.producer();
    if (position == null) {
      transitions.recordWrite(stream);
    } else {
      ProducerState producer = stream.producers.get(position.id());
      producer.plainPosition = position;
      producer.positionScope = stream.getPositionScope();
      transitions.recordWrite(stream, producer);
    }
    if (command.close()) {
      lifecycle.closeStream(
          stream,
          StreamStateMachine.REASON_CLOSED,
          position,
          position == null ? null : stream.producers.get(position.id()).listOutcomes());
    }
  }

  private void commitRecords(StreamState stream, RecordBatch records) {
    if (records.getRecordCount() > 0) {
      long offset = stream.header.nextOffset;
      stream.header.nextOffset += records.getRecordCount();
      CommitInfo commit =
          new CommitInfo(
              offset,
              records.getRecordCount(),
              "",
              new Epoch(0, 0, 0),
              shard.getCommitTimeMs(),
              stream.getConversationOffset(offset));
      effects.onCommitAdded(stream, shard.allocateAttemptNumber(), commit, records);
    }
  }

  private Response buildReply(
      StreamState stream, boolean duplicate, @Nullable PlainProducer position) {
    return new Response.Written(stream.getInfo(shard.getTimeMs()), duplicate, position);
  }
}
