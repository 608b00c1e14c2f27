package io.epochstream.core;

import static io.epochstream.protocol.Fields.readString;
import static io.epochstream.protocol.Fields.readVarInt;
import static io.epochstream.protocol.Fields.readVarLong;
import static io.epochstream.protocol.Fields.writeString;
import static io.epochstream.protocol.Fields.writeVarLong;
import static io.epochstream.protocol.wire.ValueCodec.readList;
import static io.epochstream.protocol.wire.ValueCodec.readOptional;
import static io.epochstream.protocol.wire.ValueCodec.writeList;
import static io.epochstream.protocol.wire.ValueCodec.writeOptional;

import io.epochstream.core.tier.Extent;
import io.epochstream.core.tier.NameStub;
import io.epochstream.protocol.Fields;
import io.epochstream.protocol.MalformedDataException;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.wire.ValueCodec;
import io.netty.buffer.ByteBuf;

/**
 * Encodes a {@link StreamUpdate} for the log, as its stream, a tag and its other components in
 * declaration order.
 */
public final class StreamUpdateCodec {
  private static final int PRESET = 1;
  private static final int VACATE = 2;
  private static final int LINK = 3;
  private static final int SET_DIRECTORY = 4;
  private static final int POSTPONE = 5;
  private static final int BEGIN_SEED = 6;
  private static final int COPY_COMMIT = 7;
  private static final int OFFLOAD = 8;
  private static final int ARCHIVE = 9;
  private static final int RECALL = 10;

  private StreamUpdateCodec() {}

  public static void writeUpdate(ByteBuf output, StreamUpdate update) {
    writeString(output, update.stream());
    if (update instanceof StreamUpdate.Preset preset) {
      writeVarLong(output.writeByte(PRESET), preset.incarnation());
      ValueCodec.writeExpiry(output, preset.expiry());
    } else if (update instanceof StreamUpdate.Vacate) {
      output.writeByte(VACATE);
    } else if (update instanceof StreamUpdate.Link link) {
      Fields.writeZigZag(output.writeByte(LINK), link.conversationDelta());
    } else if (update instanceof StreamUpdate.SetDirectory set) {
      writeString(output.writeByte(SET_DIRECTORY), set.contentType());
      set.directory().writeTo(output);
      writeVarLong(output, set.closedRecordCount());
      writeOptional(output, set.notice(), (buffer, notice) -> notice.writeTo(buffer));
    } else if (update instanceof StreamUpdate.Postpone postpone) {
      writeVarLong(output.writeByte(POSTPONE), postpone.deadlineMs());
    } else if (update instanceof StreamUpdate.BeginSeed seed) {
      writeString(output.writeByte(BEGIN_SEED), seed.contentType());
      ValueCodec.writeExpiry(output, seed.expiry());
      writeString(output, seed.reference());
      writeVarLong(output, seed.startedAtMs());
      writeList(output, seed.producerPrefixes(), Fields::writeString);
      writeVarLong(output, seed.firstOffset());
      writeList(output, seed.parts(), (buffer, part) -> part.writeTo(buffer));
      writeOptional(output, seed.notice(), (buffer, notice) -> notice.writeTo(buffer));
    } else if (update instanceof StreamUpdate.Offload offload) {
      writeVarLong(output.writeByte(OFFLOAD), offload.incarnation());
      writeList(output, offload.replacedEndOffsets(), Fields::writeVarLong);
      writeList(output, offload.extents(), (buffer, extent) -> extent.writeTo(buffer));
    } else if (update instanceof StreamUpdate.Archive archive) {
      writeList(output.writeByte(ARCHIVE), archive.endOffsets(), Fields::writeVarLong);
      writeOptional(output, archive.stub(), (buffer, stub) -> stub.writeTo(buffer));
    } else if (update instanceof StreamUpdate.Recall recall) {
      Fields.writeBytes(output.writeByte(RECALL), recall.row());
      writeList(output, recall.extents(), (buffer, extent) -> extent.writeTo(buffer));
    } else {
      StreamUpdate.CopyCommit copy = (StreamUpdate.CopyCommit) update;
      writeVarLong(output.writeByte(COPY_COMMIT), copy.partIndex());
      ValueCodec.writeCommitInfo(output, copy.source());
      copy.records().writeTo(output);
    }
  }

  public static StreamUpdate readUpdate(ByteBuf input) {
    String stream = readString(input);
    int tag = readVarInt(input);
    return switch (tag) {
      case PRESET ->
          new StreamUpdate.Preset(stream, readVarLong(input), ValueCodec.readExpiry(input));
      case VACATE -> new StreamUpdate.Vacate(stream);
      case LINK -> new StreamUpdate.Link(stream, Fields.readZigZag(input));
      case SET_DIRECTORY ->
          new StreamUpdate.SetDirectory(
              stream,
              readString(input),
              NameDirectory.readFrom(input),
              readVarLong(input),
              readOptional(input, ForkNotice::readFrom));
      case POSTPONE -> new StreamUpdate.Postpone(stream, readVarLong(input));
      case BEGIN_SEED ->
          new StreamUpdate.BeginSeed(
              stream,
              readString(input),
              ValueCodec.readExpiry(input),
              readString(input),
              readVarLong(input),
              readList(input, Fields::readString),
              readVarLong(input),
              readList(input, SeedPlan.Part::readFrom),
              readOptional(input, ForkNotice::readFrom));
      case COPY_COMMIT ->
          new StreamUpdate.CopyCommit(
              stream,
              readVarInt(input),
              ValueCodec.readCommitInfo(input),
              RecordBatch.readFrom(input));
      case OFFLOAD ->
          new StreamUpdate.Offload(
              stream,
              readVarLong(input),
              readList(input, Fields::readVarLong),
              readList(input, Extent::readFrom));
      case ARCHIVE ->
          new StreamUpdate.Archive(
              stream,
              readList(input, Fields::readVarLong),
              readOptional(input, NameStub::readFrom));
      case RECALL ->
          new StreamUpdate.Recall(
              stream, Fields.readBytes(input), readList(input, Extent::readFrom));
      default -> throw new MalformedDataException("unknown update tag " + tag);
    };
  }
}
