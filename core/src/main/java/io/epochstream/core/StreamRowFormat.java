package io.epochstream.core;

import static com.google.common.base.Preconditions.checkArgument;
import static io.epochstream.protocol.Fields.readBoolean;
import static io.epochstream.protocol.Fields.readString;
import static io.epochstream.protocol.Fields.readVarInt;
import static io.epochstream.protocol.Fields.readVarLong;
import static io.epochstream.protocol.Fields.writeString;
import static io.epochstream.protocol.Fields.writeVarLong;

import com.google.common.collect.ImmutableList;
import com.google.common.primitives.ImmutableLongArray;
import io.epochstream.protocol.ContentKind;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.Fields;
import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The fields of a stream row. A tombstone is a row with incarnation 0, in which only the deleted
 * incarnation follows the first three fields. The fields of generations end both kinds of row.
 */
final class StreamRowFormat {
  private static final ImmutableList<StreamHeader.WriteMode> WRITE_MODES =
      ImmutableList.copyOf(StreamHeader.WriteMode.values());

  // Which of the generation fields a row has.
  private static final int LINEAGE_FLAG = 1;
  private static final int LINK_FLAG = 2;
  private static final int SEED_PLAN_FLAG = 4;
  private static final int DIRECTORY_FLAG = 8;
  private static final int KEPT_PRODUCERS_FLAG = 16;
  private static final int REGISTERED_REFERENCE_FLAG = 32;
  private static final int INHERITED_POSITIONS_FLAG = 64;
  private static final int INITIAL_OFFSET_FLAG = 128;

  /** Only for a tombstone, which has no positions. */
  private static final int FORK_FENCES_FLAG = INHERITED_POSITIONS_FLAG;

  // The values of the byte that precedes a closure.
  private static final int NOT_CLOSED = 0;
  private static final int CLOSED = 1;
  private static final int CLOSED_BY_REQUEST = 2;

  private StreamRowFormat() {}

  static void writeStream(ByteBuf output, StreamState stream) {
    writeBaseFields(output, stream);
    StreamHeader header = stream.header;
    boolean hasLineage = !header.lineage.equals(Lineage.NONE);
    boolean hasDirectory = !header.directory.equals(NameDirectory.EMPTY);
    boolean isRegistered = !stream.exists() && !header.reference.isEmpty();
    output.writeByte(
        (hasLineage ? LINEAGE_FLAG : 0)
            | (stream.isLinked() ? LINK_FLAG : 0)
            | (header.seedPlan != null ? SEED_PLAN_FLAG : 0)
            | (hasDirectory ? DIRECTORY_FLAG : 0)
            | (header.keptProducersIncarnation != 0 ? KEPT_PRODUCERS_FLAG : 0)
            | (isRegistered ? REGISTERED_REFERENCE_FLAG : 0)
            | (header.inheritsPlainPositions ? INHERITED_POSITIONS_FLAG : 0)
            | (header.keepsFencesForFork ? FORK_FENCES_FLAG : 0)
            | (header.initialOffset != 0 ? INITIAL_OFFSET_FLAG : 0));
    if (header.initialOffset != 0) {
      writeVarLong(output, header.initialOffset);
    }
    if (isRegistered) {
      writeString(output, header.reference);
    }
    if (hasLineage) {
      header.lineage.writeTo(output);
    }
    if (stream.isLinked()) {
      Fields.writeZigZag(output, header.conversationDelta);
    }
    if (header.seedPlan != null) {
      header.seedPlan.writeTo(output);
    }
    if (hasDirectory) {
      header.directory.writeTo(output);
    }
    if (header.keptProducersIncarnation != 0) {
      writeVarLong(output, header.keptProducersIncarnation);
    }
    if (stream.exists()) {
      writeVarLong(output, header.replacesTombstone ? 0 : header.deletedIncarnation);
    } else if (header.keptProducersIncarnation != 0) {
      writeVarLong(output, header.highestStartedAtMs);
      writeVarLong(output, stream.getProducerRowCount());
      writeIdleOwner(output, stream);
    }
  }

  static StreamState readStream(ByteBuf input, int version, String name) {
    StreamState stream = readBaseFields(input, version, name);
    if (version < RowCodec.GENERATIONS_VERSION) {
      return stream;
    }
    StreamHeader header = stream.header;
    int flags = input.readUnsignedByte();
    if ((flags & INITIAL_OFFSET_FLAG) != 0) {
      header.initialOffset = readVarLong(input);
    }
    header.inheritsPlainPositions = stream.exists() && (flags & INHERITED_POSITIONS_FLAG) != 0;
    header.keepsFencesForFork = !stream.exists() && (flags & FORK_FENCES_FLAG) != 0;
    if ((flags & REGISTERED_REFERENCE_FLAG) != 0) {
      header.reference = readString(input);
    }
    if ((flags & LINEAGE_FLAG) != 0) {
      header.lineage = Lineage.readFrom(input);
    }
    if ((flags & LINK_FLAG) != 0) {
      header.conversationDelta = Fields.readZigZag(input);
    }
    if ((flags & SEED_PLAN_FLAG) != 0) {
      header.seedPlan = SeedPlan.readFrom(input);
    }
    if ((flags & DIRECTORY_FLAG) != 0) {
      header.directory = NameDirectory.readFrom(input);
    }
    if ((flags & KEPT_PRODUCERS_FLAG) != 0) {
      header.keptProducersIncarnation = readVarLong(input);
    }
    if (stream.exists()) {
      // The base fields have it only after a tombstone, and not after a change of the content type.
      header.deletedIncarnation += readVarLong(input);
      if (!stream.hasEnded() || stream.keepsFences() || stream.getProducerRowCount() > 0) {
        stream.producers.setIncarnation(stream.getProducersIncarnation());
      }
    } else if (header.keptProducersIncarnation != 0) {
      header.highestStartedAtMs = readVarLong(input);
      stream.producers.reset(header.keptProducersIncarnation, readVarLong(input), 0);
      readIdleOwner(input, version, stream);
    }
    return stream;
  }

  private static void writeBaseFields(ByteBuf output, StreamState stream) {
    StreamHeader header = stream.header;
    writeVarLong(output, header.incarnation);
    writeThreshold(output, header.startThreshold);
    writeOptionalTime(output, header.retentionDeadlineMs, StreamState.NO_DEADLINE);
    if (!stream.exists()) {
      writeVarLong(output, header.deletedIncarnation);
      return;
    }
    writeVarLong(output, header.visibleIncarnation - header.incarnation);
    output.writeBoolean(header.replacesTombstone);
    if (header.replacesTombstone) {
      writeVarLong(output, header.deletedIncarnation);
    }
    output.writeByte(WRITE_MODES.indexOf(header.writeMode));
    writeOptionalString(
        output,
        header.contentType.equals(ContentKind.DEFAULT_CONTENT_TYPE) ? null : header.contentType);
    writeOptionalTime(output, header.expiry.ttlMs(), Expiry.UNSET);
    writeOptionalTime(output, header.expiry.expiresAtMs(), Expiry.UNSET);
    if (header.expiry.expiresAtMs() != Expiry.UNSET) {
      writeVarLong(output, header.fixedExpiryDeadlineMs);
    }
    if (stream.hasTtl()) {
      header.tailLeases.writeTo(output);
    }
    writeString(output, header.reference);
    writeOptionalString(output, header.streamSequence);
    writeVarLong(output, header.firstOffset);
    writeVarLong(output, header.nextOffset);
    if (header.contentKind == ContentKind.TEXT) {
      output.writeBoolean(header.acceptsAnyText);
    }
    writeVarLong(output, header.highestStartedAtMs);
    writeVarLong(output, stream.lastWriteMs);
    writeVarLong(output, stream.ttlRenewedAtMs - stream.lastWriteMs);
    writeVarLong(output, header.undecidedAttemptCount);
    writeOptionalTime(output, header.attemptDeadlineMs, StreamState.NO_DEADLINE);
    writeClosure(output, header.closure);
    writeFinalOutcomes(output, header.finalOutcomes);
    writeVarLong(output, stream.getProducerRowCount());
    writeVarLong(output, stream.getActiveProducerCount());
    if (stream.getProducerRowCount() > 0) {
      output.writeBoolean(header.hasLegacyOutcomes);
    }
    writeIdleOwner(output, stream);
  }

  private static void writeIdleOwner(ByteBuf output, StreamState stream) {
    ProducerState owner = stream.producers.findOwner();
    if (owner == null || owner.isActive()) {
      output.writeBoolean(false);
    } else {
      ProducerRowFormat.writeProducer(output.writeBoolean(true), owner);
    }
  }

  private static StreamState readBaseFields(ByteBuf input, int version, String name) {
    StreamHeader header = new StreamHeader(readVarLong(input), readThreshold(input, version));
    header.retentionDeadlineMs = readOptionalTime(input, StreamState.NO_DEADLINE);
    StreamState stream = new StreamState(name, header, new ProducerTable());
    if (!stream.exists()) {
      header.deletedIncarnation = readVarLong(input);
      return stream;
    }
    if (version >= RowCodec.DATA_LOSS_VERSION) {
      header.visibleIncarnation += readVarLong(input);
    }
    header.replacesTombstone = readBoolean(input);
    if (header.replacesTombstone && version >= RowCodec.PREDECESSOR_VERSION) {
      header.deletedIncarnation = readVarLong(input);
    }
    header.writeMode = WRITE_MODES.get(readVarInt(input));
    if (readBoolean(input)) {
      header.setContentType(readString(input));
    }
    Expiry expiry =
        new Expiry(readOptionalTime(input, Expiry.UNSET), readOptionalTime(input, Expiry.UNSET));
    header.expiry = expiry.equals(Expiry.NEVER) ? Expiry.NEVER : expiry;
    if (expiry.expiresAtMs() != Expiry.UNSET) {
      header.fixedExpiryDeadlineMs =
          version < RowCodec.WALL_CLOCK_VERSION ? expiry.expiresAtMs() : readVarLong(input);
    }
    if (stream.hasTtl() && version >= RowCodec.TAIL_LEASES_VERSION) {
      header.tailLeases = TailLeases.readFrom(input);
    }
    header.reference = readString(input);
    header.streamSequence = readBoolean(input) ? readString(input) : null;
    header.firstOffset = readVarLong(input);
    header.nextOffset = readVarLong(input);
    if (header.contentKind == ContentKind.TEXT) {
      input.skipBytes(version == RowCodec.TEXT_SUFFIX_VERSION ? Integer.BYTES : 0);
      header.acceptsAnyText = version <= RowCodec.TEXT_SUFFIX_VERSION || readBoolean(input);
    }
    header.highestStartedAtMs = readVarLong(input);
    stream.lastWriteMs = readVarLong(input);
    stream.ttlRenewedAtMs = stream.lastWriteMs + readVarLong(input);
    header.undecidedAttemptCount = readVarInt(input);
    header.attemptDeadlineMs = readOptionalTime(input, StreamState.NO_DEADLINE);
    header.closure = readClosure(input);
    if (header.closure != null || version >= RowCodec.OPEN_STREAM_OUTCOMES_VERSION) {
      header.finalOutcomes = readFinalOutcomes(input);
    }
    long producerRowCount = readVarLong(input);
    // An ended stream has producer rows only if it has legacy outcomes.
    stream.producers.reset(
        stream.hasEnded() && producerRowCount == 0 ? 0 : header.incarnation,
        producerRowCount,
        readVarInt(input));
    if (version < RowCodec.OPEN_STREAM_OUTCOMES_VERSION) {
      header.detectLegacyOutcomes(producerRowCount);
    } else if (producerRowCount > 0) {
      header.hasLegacyOutcomes = readBoolean(input);
    }
    readIdleOwner(input, version, stream);
    return stream;
  }

  private static void readIdleOwner(ByteBuf input, int version, StreamState stream) {
    if (readBoolean(input)) {
      stream.loadProducer(ProducerRowFormat.readProducer(input, version));
    }
  }

  static void writeThreshold(ByteBuf output, StartThreshold threshold) {
    output.writeBoolean(threshold.isSet());
    if (threshold.isSet()) {
      writeVarLong(output, threshold.acceptedStartMs());
      writeVarLong(output, threshold.deleteWallClockMs());
      writeVarLong(output, threshold.deleteShardTimeMs());
      writeVarLong(output, threshold.fencedStartsMs().length());
      threshold.fencedStartsMs().forEach(startedAtMs -> writeVarLong(output, startedAtMs));
    }
  }

  static StartThreshold readThreshold(ByteBuf input, int version) {
    if (version < RowCodec.WALL_CLOCK_VERSION) {
      return StartThreshold.ofStartTime(readVarLong(input));
    }
    return readBoolean(input)
        ? new StartThreshold(
            readVarLong(input),
            readVarLong(input),
            readVarLong(input),
            readFencedStarts(input, version))
        : StartThreshold.NONE;
  }

  private static ImmutableLongArray readFencedStarts(ByteBuf input, int version) {
    long[] startsMs =
        new long[version < RowCodec.FENCED_STARTS_VERSION ? 0 : Fields.readLength(input)];
    Arrays.setAll(startsMs, index -> readVarLong(input));
    return ImmutableLongArray.copyOf(startsMs);
  }

  private static void writeClosure(ByteBuf output, StreamHeader.@Nullable Closure closure) {
    if (closure == null) {
      output.writeByte(NOT_CLOSED);
      return;
    }
    output.writeByte(closure.isRequested() ? CLOSED_BY_REQUEST : CLOSED);
    writeString(output, closure.reason());
    writeVarLong(output, closure.closedAtMs());
    ProducerRowFormat.writePlainPosition(output, closure.plainProducer());
  }

  private static StreamHeader.@Nullable Closure readClosure(ByteBuf input) {
    int kind = input.readUnsignedByte();
    checkArgument(kind <= CLOSED_BY_REQUEST, "unknown closure kind %s", kind);
    return kind == NOT_CLOSED
        ? null
        : new StreamHeader.Closure(
            readString(input),
            readVarLong(input),
            ProducerRowFormat.readPlainPosition(input),
            kind == CLOSED_BY_REQUEST);
  }

  private static void writeFinalOutcomes(ByteBuf output, List<AttemptDecision> outcomes) {
    writeVarLong(output, outcomes.size());
    for (AttemptDecision outcome : outcomes) {
      writeString(output, outcome.producer());
      Fields.writeEpoch(output, outcome.epoch());
      output.writeLong(outcome.writerHash());
      writeVarLong(output, outcome.offset() - AttemptDecision.WITHDRAWN);
      writeVarLong(output, outcome.recordCount());
    }
  }

  private static ImmutableList<AttemptDecision> readFinalOutcomes(ByteBuf input) {
    ImmutableList.Builder<AttemptDecision> outcomes = ImmutableList.builder();
    for (int count = Fields.readLength(input); count > 0; count--) {
      outcomes.add(
          new AttemptDecision(
              readString(input),
              Fields.readEpoch(input),
              input.readLong(),
              readVarLong(input) + AttemptDecision.WITHDRAWN,
              readVarLong(input)));
    }
    return outcomes.build();
  }

  private static void writeOptionalString(ByteBuf output, @Nullable String value) {
    output.writeBoolean(value != null);
    if (value != null) {
      writeString(output, value);
    }
  }

  /** Writes a non-negative time, or a single byte if it is {@code absentValue}. */
  private static void writeOptionalTime(ByteBuf output, long timeMs, long absentValue) {
    writeVarLong(output, timeMs == absentValue ? 0 : timeMs + 1);
  }

  private static long readOptionalTime(ByteBuf input, long absentValue) {
    long encoded = readVarLong(input);
    return encoded == 0 ? absentValue : encoded - 1;
  }
}
