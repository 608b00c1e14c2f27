package io.epochstream.core;

import static io.epochstream.protocol.Fields.readBoolean;
import static io.epochstream.protocol.Fields.readLength;
import static io.epochstream.protocol.Fields.readString;
import static io.epochstream.protocol.Fields.readVarLong;
import static io.epochstream.protocol.Fields.writeString;
import static io.epochstream.protocol.Fields.writeVarLong;

import com.google.common.collect.ImmutableList;
import io.epochstream.protocol.Fields;
import io.epochstream.protocol.PlainProducer;
import io.epochstream.protocol.SequenceRanges;
import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The fields of a producer row. An idle row does not grow as runs chain. */
final class ProducerRowFormat {
  private static final ImmutableList<Attempt.Phase> PHASES =
      ImmutableList.copyOf(Attempt.Phase.values());

  /** Set in an attempt's phase byte if its rollbacks follow its other fields. */
  private static final int ROLLBACKS_FLAG = 0x80;

  /** Precedes a producer's plain position, with its scope, unless that is 0. */
  private static final int POSITION_SCOPE_TAG = 2;

  private ProducerRowFormat() {}

  static void writeProducer(ByteBuf output, ProducerState producer) {
    writeString(output, producer.getName());
    producer.getFences().writeTo(output);
    writeVarLong(output, producer.attempts.length);
    for (Attempt attempt : producer.attempts) {
      writeAttempt(output, attempt);
    }
    Fields.writeBytes(output, producer.outcomeHistory);
    if (producer.positionScope != 0) {
      writeVarLong(output.writeByte(POSITION_SCOPE_TAG), producer.positionScope);
    }
    writePlainPosition(output, producer.plainPosition);
  }

  static ProducerState readProducer(ByteBuf input, int version) {
    ProducerState producer = new ProducerState(readString(input));
    producer.setFences(TaskFences.readFrom(input));
    Attempt[] attempts = new Attempt[readLength(input)];
    Arrays.setAll(attempts, index -> readAttempt(input, version, producer.getName()));
    producer.setAttempts(attempts);
    producer.outcomeHistory = Fields.readBytes(input);
    if (input.getByte(input.readerIndex()) == POSITION_SCOPE_TAG) {
      producer.positionScope = readVarLong(input.skipBytes(1));
    }
    producer.plainPosition = readPlainPosition(input);
    producer.version = 1;
    producer.isCountedActive = producer.isActive();
    return producer;
  }

  private static void writeAttempt(ByteBuf output, Attempt attempt) {
    Fields.writeEpoch(output, attempt.getEpoch());
    writeString(output, attempt.getWriter());
    writeString(output, attempt.reference);
    writeVarLong(output, attempt.getNumber());
    output
        .writeLong(attempt.startedAtMs)
        .writeLong(attempt.deadlineMs)
        .writeLong(attempt.lastWriteMs);
    Attempt.Rollbacks rollbacks = attempt.rollbacks;
    output.writeByte(PHASES.indexOf(attempt.phase) | (rollbacks == null ? 0 : ROLLBACKS_FLAG));
    output.writeBoolean(attempt.closesStream);
    writeVarLong(output, attempt.nextSequence);
    writeVarLong(output, attempt.stagedBytes);
    if (rollbacks != null) {
      writeVarLong(output, rollbacks.count());
      rollbacks.withdrawn().toRanges().writeTo(output);
    }
  }

  private static Attempt readAttempt(ByteBuf input, int version, String producer) {
    Attempt attempt =
        new Attempt(
            producer,
            Fields.readEpoch(input),
            readString(input),
            readString(input),
            readVarLong(input),
            input.readLong(),
            input.readLong());
    attempt.lastWriteMs = input.readLong();
    int phaseAndFlag = input.readUnsignedByte();
    attempt.phase = PHASES.get(phaseAndFlag & ~ROLLBACKS_FLAG);
    attempt.closesStream = readBoolean(input);
    attempt.nextSequence = readVarLong(input);
    attempt.stagedBytes = readVarLong(input);
    if ((phaseAndFlag & ROLLBACKS_FLAG) != 0) {
      attempt.rollbacks =
          new Attempt.Rollbacks(
              Fields.readVarInt(input),
              WithdrawnSequences.EMPTY.computeUnion(SequenceRanges.readFrom(input)));
    }
    if (version == RowCodec.TEXT_SUFFIX_VERSION) {
      long unusedTextSuffix = readVarLong(input);
    }
    return attempt;
  }

  static void writePlainPosition(ByteBuf output, @Nullable PlainProducer position) {
    output.writeBoolean(position != null);
    if (position != null) {
      writeString(output, position.id());
      writeVarLong(output, position.epoch());
      writeVarLong(output, position.sequence());
    }
  }

  static @Nullable PlainProducer readPlainPosition(ByteBuf input) {
    return readBoolean(input)
        ? new PlainProducer(readString(input), readVarLong(input), readVarLong(input))
        : null;
  }
}
