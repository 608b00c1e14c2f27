package io.epochstream.shard.state;

import com.google.common.base.Suppliers;
import io.epochstream.protocol.Fields;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * The streams that followers have told the leader they serve readers of. Resolvers list tailed
 * streams at the leader, so that readers learn first of an ended workflow. Each report replaces the
 * previous one.
 */
public final class TailReports {
  public static final int REPORT_INTERVAL_TICKS = 20;
  private static final long REPORT_LIFETIME_MS = 3 * REPORT_INTERVAL_TICKS * ShardContext.TICK_MS;
  private static final int MAX_REPORT_BYTES = 4 << 20;

  private record Report(long receivedMs, Supplier<ReportContent> content) {}

  /** {@code absentStreams} and {@code hashes} are derived from {@code streams}. */
  public record ReportContent(
      List<TailedStream> streams, List<TailedStream> absentStreams, LongSet hashes) {}

  private final Map<Integer, Report> reportsByNodeId = new TreeMap<>();

  /** Encodes as many of {@code streams} as fit in one report. */
  public static byte[] encodeReport(List<TailedStream> streams) {
    ByteBuf output = Unpooled.buffer();
    for (int i = 0; i < streams.size() && output.writerIndex() < MAX_REPORT_BYTES; i++) {
      TailedStream stream = streams.get(i);
      Fields.writeString(output, stream.name());
      Fields.writeVarLong(output, stream.hash());
      Fields.writeVarLong(output, stream.absentSinceMs() + 1);
    }
    return ByteBufUtil.getBytes(output);
  }

  public void addReport(int nodeId, byte[] encoded, long nowMs) {
    reportsByNodeId.put(nodeId, new Report(nowMs, Suppliers.memoize(() -> decodeReport(encoded))));
  }

  public List<ReportContent> listRecentReports(long nowMs) {
    reportsByNodeId.values().removeIf(report -> nowMs - report.receivedMs() > REPORT_LIFETIME_MS);
    return reportsByNodeId.values().stream().map(report -> report.content().get()).toList();
  }

  private static ReportContent decodeReport(byte[] encoded) {
    List<TailedStream> streams = new ArrayList<>();
    for (ByteBuf input = Unpooled.wrappedBuffer(encoded); input.isReadable(); ) {
      streams.add(
          new TailedStream(
              Fields.readString(input), Fields.readVarLong(input), Fields.readVarLong(input) - 1));
    }
    LongSet hashes = new LongOpenHashSet(streams.size());
    streams.forEach(stream -> hashes.add(stream.hash()));
    return new ReportContent(
        streams, streams.stream().filter(TailedStream::isAbsent).toList(), hashes);
  }
}
