package io.epochstream.protocol.wire;

import static io.epochstream.protocol.Fields.readBoolean;
import static io.epochstream.protocol.Fields.readEpoch;
import static io.epochstream.protocol.Fields.readString;
import static io.epochstream.protocol.Fields.readVarInt;
import static io.epochstream.protocol.Fields.readVarLong;
import static io.epochstream.protocol.Fields.writeEpoch;
import static io.epochstream.protocol.Fields.writeString;
import static io.epochstream.protocol.Fields.writeVarLong;
import static io.epochstream.protocol.wire.ValueCodec.readList;
import static io.epochstream.protocol.wire.ValueCodec.readOptional;
import static io.epochstream.protocol.wire.ValueCodec.readStreamInfo;
import static io.epochstream.protocol.wire.ValueCodec.writeList;
import static io.epochstream.protocol.wire.ValueCodec.writeOptional;
import static io.epochstream.protocol.wire.ValueCodec.writeStreamInfo;

import io.epochstream.protocol.CommittedRecords;
import io.epochstream.protocol.ConversationEntry;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Fields;
import io.epochstream.protocol.MalformedDataException;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import io.netty.buffer.ByteBuf;

/** Encodes a {@link Response} as a tag and its components in declaration order. */
public final class ResponseCodec {
  private static final int DONE = 1;
  private static final int OPENED = 2;
  private static final int APPENDED = 3;
  private static final int COMMITTED = 4;
  private static final int DESCRIBED = 5;
  private static final int WRITTEN = 6;
  private static final int RECORDS = 7;
  private static final int STAGED_RECORDS = 8;
  private static final int ATTEMPT_PAGE = 9;
  private static final int STREAM_PAGE = 10;
  private static final int NOT_LEADER = 11;
  private static final int REFUSED = 12;
  private static final int NOT_CREATED = 13;
  private static final int ABSENT = 14;
  private static final int STAGED_RECORDS_WITH_ROLLBACKS = 15;
  private static final int RECORDS_WITH_ROLLBACKS = 16;
  private static final int COMMIT_PAGE = 20;
  private static final int SUPERSEDED = 21;
  private static final int CONVERSATION_PAGE = 22;
  private static final int RETENTION_PAGE = 23;
  private static final int FEED_DESCRIBED = 26;
  private static final int FEED_ENTRIES = 27;
  private static final int NOTIFIED = 30;
  private static final int RESOLVER_REQUESTS = 31;

  // The tags of a ConversationEntry.
  private static final int RECORDS_ENTRY = 1;
  private static final int FORK_ENTRY = 2;
  private static final int OMITTED_ENTRY = 3;
  private static final int DATA_LOST_ENTRY = 4;

  private ResponseCodec() {}

  public static void writeResponse(ByteBuf output, Response response) {
    if (response instanceof Response.Done) {
      output.writeByte(DONE);
    } else if (response instanceof Response.Opened opened) {
      output.writeByte(OPENED);
      writeList(output, opened.prepared(), ValueCodec::writeAttemptInfo);
    } else if (response instanceof Response.Appended appended) {
      output.writeByte(APPENDED);
      writeVarLong(output, appended.nextSequence());
    } else if (response instanceof Response.Committed committed) {
      output.writeByte(COMMITTED);
      writeVarLong(output, committed.offset());
      writeVarLong(output, committed.recordCount());
    } else if (response instanceof Response.Described described) {
      output.writeByte(DESCRIBED);
      writeStreamInfo(output, described.stream());
    } else if (response instanceof Response.Absent absent) {
      output.writeByte(ABSENT);
      writeVarLong(output, absent.deletedIncarnation());
      writeOptional(output, absent.next(), Fields::writeString);
      writeOptional(output, absent.redirection(), ValueCodec::writeRedirection);
      writeString(output, absent.reference());
    } else if (response instanceof Response.Written written) {
      output.writeByte(WRITTEN);
      writeStreamInfo(output, written.stream());
      output.writeBoolean(written.duplicate());
      writeOptional(output, written.producer(), ValueCodec::writePlainProducer);
    } else if (response instanceof Response.NotCreated notCreated) {
      output.writeByte(NOT_CREATED);
      writeVarLong(output, notCreated.incarnation());
    } else if (response instanceof Response.Records records) {
      boolean hasFlags = records.ranges().stream().anyMatch(CommittedRecords::hasRollbacks);
      output.writeByte(hasFlags ? RECORDS_WITH_ROLLBACKS : RECORDS);
      writeStreamInfo(output, records.stream());
      writeList(output, records.ranges(), (buffer, range) -> writeRange(buffer, range, hasFlags));
    } else if (response instanceof Response.StagedRecords staged) {
      output.writeByte(
          staged.rollbackCount() == 0 ? STAGED_RECORDS : STAGED_RECORDS_WITH_ROLLBACKS);
      staged.records().writeTo(output);
      if (staged.rollbackCount() != 0) {
        writeVarLong(output, staged.rollbackCount());
      }
    } else if (response instanceof Response.CommitPage page) {
      output.writeByte(COMMIT_PAGE);
      writeStreamInfo(output, page.stream());
      writeList(output, page.commits(), ValueCodec::writeCommitInfo);
    } else if (response instanceof Response.ConversationPage page) {
      output.writeByte(CONVERSATION_PAGE);
      writeStreamInfo(output, page.stream());
      writeList(output, page.entries(), ResponseCodec::writeEntry);
    } else if (response instanceof Response.Superseded superseded) {
      output.writeByte(SUPERSEDED);
      writeString(output, superseded.next());
      writeOptional(output, superseded.stream(), ValueCodec::writeStreamInfo);
    } else if (response instanceof Response.AttemptPage page) {
      output.writeByte(ATTEMPT_PAGE);
      writeList(output, page.attempts(), ValueCodec::writeAttemptInfo);
      writeOptional(output, page.next(), ValueCodec::writeScanCursor);
    } else if (response instanceof Response.StreamPage page) {
      output.writeByte(STREAM_PAGE);
      writeList(output, page.streams(), ValueCodec::writeStreamInfo);
      writeOptional(output, page.next(), ValueCodec::writeScanCursor);
    } else if (response instanceof Response.RetentionPage page) {
      writeList(output.writeByte(RETENTION_PAGE), page.actions(), RetentionCodec::writeAction);
      writeOptional(output, page.next(), ValueCodec::writeScanCursor);
    } else if (response instanceof Response.FeedDescribed description) {
      FeedCodec.writeDescription(output.writeByte(FEED_DESCRIBED), description);
    } else if (response instanceof Response.FeedEntries page) {
      FeedCodec.writeEntries(output.writeByte(FEED_ENTRIES), page);
    } else if (response instanceof Response.Notified notified) {
      output.writeByte(NOTIFIED).writeBoolean(notified.isResolverConnected());
    } else if (response instanceof Response.ResolverRequests page) {
      ResolverCodec.writePage(output.writeByte(RESOLVER_REQUESTS), page);
    } else if (response instanceof Response.NotLeader notLeader) {
      output.writeByte(NOT_LEADER);
      output.writeBoolean(notLeader.maybeApplied());
    } else if (response instanceof Response.Refused refused) {
      output.writeByte(REFUSED);
      writeErrorCode(output, refused.code());
      writeString(output, refused.detail());
      writeList(output, refused.prepared(), ValueCodec::writeAttemptInfo);
      writeOptional(output, refused.stream(), ValueCodec::writeStreamInfo);
      writeOptional(output, refused.producer(), ValueCodec::writePlainProducer);
      writeOptional(output, refused.next(), ValueCodec::writeAttemptId);
    } else {
      throw new IllegalArgumentException("no encoding for " + response);
    }
  }

  public static Response readResponse(ByteBuf input) {
    int tag = readVarInt(input);
    return switch (tag) {
      case DONE -> new Response.Done();
      case OPENED -> new Response.Opened(readList(input, ValueCodec::readAttemptInfo));
      case APPENDED -> new Response.Appended(readVarLong(input));
      case COMMITTED -> new Response.Committed(readVarLong(input), readVarLong(input));
      case DESCRIBED -> new Response.Described(readStreamInfo(input));
      case ABSENT ->
          new Response.Absent(
              readVarLong(input),
              readOptional(input, Fields::readString),
              readOptional(input, ValueCodec::readRedirection),
              readString(input));
      case WRITTEN ->
          new Response.Written(
              readStreamInfo(input),
              readBoolean(input),
              readOptional(input, ValueCodec::readPlainProducer));
      case NOT_CREATED -> new Response.NotCreated(readVarLong(input));
      case RECORDS, RECORDS_WITH_ROLLBACKS ->
          new Response.Records(
              readStreamInfo(input), readList(input, buffer -> readRange(buffer, tag != RECORDS)));
      case STAGED_RECORDS -> new Response.StagedRecords(RecordBatch.readFrom(input));
      case STAGED_RECORDS_WITH_ROLLBACKS ->
          new Response.StagedRecords(RecordBatch.readFrom(input), readVarInt(input));
      case ATTEMPT_PAGE ->
          new Response.AttemptPage(
              readList(input, ValueCodec::readAttemptInfo),
              readOptional(input, ValueCodec::readScanCursor));
      case STREAM_PAGE ->
          new Response.StreamPage(
              readList(input, ValueCodec::readStreamInfo),
              readOptional(input, ValueCodec::readScanCursor));
      case RETENTION_PAGE ->
          new Response.RetentionPage(
              readList(input, RetentionCodec::readAction),
              readOptional(input, ValueCodec::readScanCursor));
      case FEED_DESCRIBED -> FeedCodec.readDescription(input);
      case FEED_ENTRIES -> FeedCodec.readEntries(input);
      case NOTIFIED -> new Response.Notified(readBoolean(input));
      case RESOLVER_REQUESTS -> ResolverCodec.readPage(input);
      case NOT_LEADER -> new Response.NotLeader(readBoolean(input));
      case REFUSED ->
          new Response.Refused(
              readErrorCode(input),
              readString(input),
              readList(input, ValueCodec::readAttemptInfo),
              readOptional(input, ValueCodec::readStreamInfo),
              readOptional(input, ValueCodec::readPlainProducer),
              readOptional(input, ValueCodec::readAttemptId));
      case COMMIT_PAGE ->
          new Response.CommitPage(
              readStreamInfo(input), readList(input, ValueCodec::readCommitInfo));
      case CONVERSATION_PAGE ->
          new Response.ConversationPage(
              readStreamInfo(input), readList(input, ResponseCodec::readEntry));
      case SUPERSEDED ->
          new Response.Superseded(
              readString(input), readOptional(input, ValueCodec::readStreamInfo));
      default -> throw new MalformedDataException("unknown response tag " + tag);
    };
  }

  private static void writeRange(ByteBuf output, CommittedRecords range, boolean hasFlag) {
    writeVarLong(output, range.offset());
    writeString(output, range.producer());
    writeEpoch(output, range.epoch());
    range.records().writeTo(output);
    if (hasFlag) {
      output.writeBoolean(range.hasRollbacks());
    }
    writeVarLong(output, range.committedAtMs());
  }

  private static CommittedRecords readRange(ByteBuf input, boolean hasFlag) {
    return new CommittedRecords(
        readVarLong(input),
        readString(input),
        readEpoch(input),
        RecordBatch.readFrom(input),
        hasFlag && readBoolean(input),
        readVarLong(input));
  }

  private static void writeEntry(ByteBuf output, ConversationEntry entry) {
    writeVarLong(output, entry.offset());
    writeString(output, entry.generation());
    if (entry instanceof ConversationEntry.Records records) {
      writeString(output.writeByte(RECORDS_ENTRY), records.producer());
      writeEpoch(output, records.epoch());
      records.records().writeTo(output);
      writeVarLong(output, records.committedAtMs());
    } else if (entry instanceof ConversationEntry.Fork fork) {
      writeString(output.writeByte(FORK_ENTRY), fork.next());
      writeList(output, fork.discarded(), ValueCodec::writeOffsetRange);
    } else if (entry instanceof ConversationEntry.DataLost) {
      output.writeByte(DATA_LOST_ENTRY);
    } else {
      writeVarLong(
          output.writeByte(OMITTED_ENTRY), ((ConversationEntry.Omitted) entry).recordCount());
    }
  }

  private static ConversationEntry readEntry(ByteBuf input) {
    long offset = readVarLong(input);
    String generation = readString(input);
    int tag = readVarInt(input);
    return switch (tag) {
      case RECORDS_ENTRY ->
          new ConversationEntry.Records(
              offset,
              generation,
              readString(input),
              readEpoch(input),
              RecordBatch.readFrom(input),
              readVarLong(input));
      case FORK_ENTRY ->
          new ConversationEntry.Fork(
              offset, generation, readString(input), readList(input, ValueCodec::readOffsetRange));
      case DATA_LOST_ENTRY -> new ConversationEntry.DataLost(offset);
      case OMITTED_ENTRY -> new ConversationEntry.Omitted(offset, generation, readVarLong(input));
      default -> throw new MalformedDataException("unknown conversation entry tag " + tag);
    };
  }

  private static void writeErrorCode(ByteBuf output, ErrorCode code) {
    writeVarLong(output, code.getWireId());
  }

  private static ErrorCode readErrorCode(ByteBuf input) {
    int wireId = readVarInt(input);
    for (ErrorCode code : ErrorCode.values()) {
      if (code.getWireId() == wireId) {
        return code;
      }
    }
    throw new MalformedDataException("unknown error code " + wireId);
  }
}
