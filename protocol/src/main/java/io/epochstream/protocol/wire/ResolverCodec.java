package io.epochstream.protocol.wire;

import static io.epochstream.protocol.Fields.readString;
import static io.epochstream.protocol.Fields.readVarInt;
import static io.epochstream.protocol.Fields.readVarLong;
import static io.epochstream.protocol.Fields.writeString;
import static io.epochstream.protocol.Fields.writeVarLong;

import io.epochstream.protocol.MalformedDataException;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.ResolverRequest;
import io.epochstream.protocol.ResolverRequest.Reason;
import io.epochstream.protocol.Response;
import io.netty.buffer.ByteBuf;
import java.util.List;

/** Encodes the fields of the messages that wake a resolver. The callers encode the tags. */
final class ResolverCodec {
  private static final List<Reason> REASONS = List.of(Reason.values());

  private ResolverCodec() {}

  static void writeNotification(ByteBuf output, Query.NotifyResolver query) {
    writeVarLong(output, REASONS.indexOf(query.reason()));
    writeString(output, query.stream());
    writeString(output, query.reference());
    ValueCodec.writeOptional(output, query.attempt(), ValueCodec::writeAttemptId);
  }

  static Query.NotifyResolver readNotification(ByteBuf input) {
    return new Query.NotifyResolver(
        readReason(input),
        readString(input),
        readString(input),
        ValueCodec.readOptional(input, ValueCodec::readAttemptId));
  }

  static void writeReport(ByteBuf output, Query.ReportRunning query) {
    ValueCodec.writeAttemptId(output, query.attempt());
    writeVarLong(output, query.queueId());
    writeVarLong(output, query.lastAttemptNumber());
  }

  static Query.ReportRunning readReport(ByteBuf input) {
    return new Query.ReportRunning(
        ValueCodec.readAttemptId(input), readVarLong(input), readVarLong(input));
  }

  static void writeWait(ByteBuf output, Query.AwaitResolverRequests query) {
    writeVarLong(output, query.hash());
    writeVarLong(output, query.queueId());
    writeVarLong(output, query.sequence());
    writeVarLong(output, query.elapsedMs());
  }

  static Query.AwaitResolverRequests readWait(ByteBuf input) {
    return new Query.AwaitResolverRequests(
        readVarLong(input), readVarLong(input), readVarLong(input), readVarLong(input));
  }

  static void writePage(ByteBuf output, Response.ResolverRequests page) {
    ValueCodec.writeList(output, page.requests(), ResolverCodec::writeRequest);
    writeVarLong(output, page.queueId());
    writeVarLong(output, page.sequence());
    writeVarLong(output, page.endHash());
  }

  static Response.ResolverRequests readPage(ByteBuf input) {
    return new Response.ResolverRequests(
        ValueCodec.readList(input, ResolverCodec::readRequest),
        readVarLong(input),
        readVarLong(input),
        readVarLong(input));
  }

  private static void writeRequest(ByteBuf output, ResolverRequest request) {
    writeVarLong(output, REASONS.indexOf(request.reason()));
    writeString(output, request.stream());
    writeString(output, request.reference());
    ValueCodec.writeOptional(output, request.attempt(), ValueCodec::writeAttemptInfo);
    writeVarLong(output, request.lastAttemptNumber());
    writeVarLong(output, request.repeatCount());
  }

  private static ResolverRequest readRequest(ByteBuf input) {
    return new ResolverRequest(
        readReason(input),
        readString(input),
        readString(input),
        ValueCodec.readOptional(input, ValueCodec::readAttemptInfo),
        readVarLong(input),
        readVarInt(input));
  }

  private static Reason readReason(ByteBuf input) {
    int index = readVarInt(input);
    if (index >= REASONS.size()) {
      throw new MalformedDataException("unknown resolver request reason " + index);
    }
    return REASONS.get(index);
  }
}
