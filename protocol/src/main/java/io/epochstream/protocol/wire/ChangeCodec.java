package io.epochstream.protocol.wire;

import static io.epochstream.protocol.Fields.readEpoch;
import static io.epochstream.protocol.Fields.readString;
import static io.epochstream.protocol.Fields.readVarInt;
import static io.epochstream.protocol.Fields.readVarLong;
import static io.epochstream.protocol.Fields.writeEpoch;
import static io.epochstream.protocol.Fields.writeString;
import static io.epochstream.protocol.Fields.writeVarLong;
import static io.epochstream.protocol.wire.ValueCodec.readList;
import static io.epochstream.protocol.wire.ValueCodec.readOptional;
import static io.epochstream.protocol.wire.ValueCodec.writeList;
import static io.epochstream.protocol.wire.ValueCodec.writeOptional;

import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.Fields;
import io.epochstream.protocol.MalformedDataException;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.StreamChange;
import io.netty.buffer.ByteBuf;

/** Encodes a {@link StreamChange} as a tag and its components in declaration order. */
final class ChangeCodec {
  private static final int STAGED = 1;
  private static final int COMMITTED = 2;
  private static final int WITHDRAWN = 3;
  private static final int SNAPSHOT = 4;
  private static final int ENDED = 5;

  /** A snapshot with its replaced incarnation, which {@link #SNAPSHOT} omits because it is 0. */
  private static final int REPLACING_SNAPSHOT = 6;

  private static final int ROLLED_BACK = 7;

  /** Precedes the counts of an attempt with rollbacks. Any other staged attempt has records. */
  private static final int ROLLBACKS_MARKER = 0;

  private ChangeCodec() {}

  static void writeChange(ByteBuf output, StreamChange change) {
    if (change instanceof StreamChange.Staged staged) {
      output.writeByte(STAGED);
      writeString(output, staged.producer());
      writeEpoch(output, staged.epoch());
      writeVarLong(output, staged.sequence());
      staged.records().writeTo(output);
    } else if (change instanceof StreamChange.Committed committed) {
      output.writeByte(COMMITTED);
      writeString(output, committed.producer());
      writeEpoch(output, committed.epoch());
      writeVarLong(output, committed.offset());
      writeVarLong(output, committed.recordCount());
      writeOptional(output, committed.records(), (buffer, records) -> records.writeTo(buffer));
      writeVarLong(output, committed.committedAtMs());
    } else if (change instanceof StreamChange.Withdrawn withdrawn) {
      output.writeByte(WITHDRAWN);
      writeString(output, withdrawn.producer());
      writeEpoch(output, withdrawn.epoch());
    } else if (change instanceof StreamChange.RolledBack rolledBack) {
      writeStagedAttempt(output.writeByte(ROLLED_BACK), rolledBack.attempt());
    } else if (change instanceof StreamChange.Snapshot snapshot) {
      boolean replacesIncarnation = snapshot.replacedIncarnation() != 0;
      output.writeByte(replacesIncarnation ? REPLACING_SNAPSHOT : SNAPSHOT);
      writeOptional(output, snapshot.stream(), ValueCodec::writeStreamInfo);
      writeList(output, snapshot.attempts(), ChangeCodec::writeStagedAttempt);
      if (replacesIncarnation) {
        writeVarLong(output, snapshot.replacedIncarnation());
      }
    } else if (change instanceof StreamChange.Ended ended) {
      output.writeByte(ENDED);
      writeVarLong(output, ended.offset());
      writeString(output, ended.reason());
      writeOptional(output, ended.next(), Fields::writeString);
    } else {
      throw new IllegalArgumentException("no encoding for " + change);
    }
  }

  static StreamChange readChange(ByteBuf input) {
    int tag = readVarInt(input);
    return switch (tag) {
      case STAGED ->
          new StreamChange.Staged(
              readString(input), readEpoch(input), readVarLong(input), RecordBatch.readFrom(input));
      case COMMITTED ->
          new StreamChange.Committed(
              readString(input),
              readEpoch(input),
              readVarLong(input),
              readVarLong(input),
              readOptional(input, RecordBatch::readFrom),
              readVarLong(input));
      case WITHDRAWN -> new StreamChange.Withdrawn(readString(input), readEpoch(input));
      case ROLLED_BACK -> new StreamChange.RolledBack(readStagedAttempt(input));
      case SNAPSHOT, REPLACING_SNAPSHOT ->
          new StreamChange.Snapshot(
              readOptional(input, ValueCodec::readStreamInfo),
              readList(input, ChangeCodec::readStagedAttempt),
              tag == SNAPSHOT ? 0 : readVarLong(input));
      case ENDED ->
          new StreamChange.Ended(
              readVarLong(input), readString(input), readOptional(input, Fields::readString));
      default -> throw new MalformedDataException("unknown change tag " + tag);
    };
  }

  private static void writeStagedAttempt(ByteBuf output, StreamChange.StagedAttempt attempt) {
    writeString(output, attempt.producer());
    writeEpoch(output, attempt.epoch());
    if (attempt.rollbackCount() > 0 || attempt.recordCount() == ROLLBACKS_MARKER) {
      writeVarLong(output.writeByte(ROLLBACKS_MARKER), attempt.rollbackCount());
    }
    writeVarLong(output, attempt.recordCount());
  }

  private static StreamChange.StagedAttempt readStagedAttempt(ByteBuf input) {
    String producer = readString(input);
    Epoch epoch = readEpoch(input);
    long recordCount = readVarLong(input);
    if (recordCount != ROLLBACKS_MARKER) {
      return new StreamChange.StagedAttempt(producer, epoch, recordCount);
    }
    int rollbackCount = readVarInt(input);
    return new StreamChange.StagedAttempt(producer, epoch, readVarLong(input), rollbackCount);
  }
}
