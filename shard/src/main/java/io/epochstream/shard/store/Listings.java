package io.epochstream.shard.store;

import io.epochstream.core.Attempt;
import io.epochstream.core.RowCodec;
import io.epochstream.core.StreamState;
import io.epochstream.protocol.AttemptInfo;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.ReservedNames;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.ScanCursor;
import io.epochstream.protocol.ShardRoute;
import io.epochstream.protocol.StreamInfo;
import io.epochstream.protocol.StreamNames;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The listings of streams and of undecided attempts. */
public final class Listings {
  private Listings() {}

  /** Starts a page. The query's cursor must pass {@link ListingScan#isValidCursor}. */
  public static ListingScan<?> createScan(ShardRoute route, Query.ScanQuery query, long nowMs) {
    if (query instanceof Query.ListAttempts attempts) {
      return new ListingScan<>(
          route, query.cursor(), attempts.limit(), new AttemptSource(attempts, nowMs));
    }
    Query.ListStreams streams = (Query.ListStreams) query;
    StreamSource source = new StreamSource(streams, nowMs);
    return StreamNames.isPlain(streams.prefix())
        ? new ListingScan<>(route, query.cursor(), streams.limit(), source)
        : ListingScan.ofHash(
            route, streams.getRoutingHash(), query.cursor(), streams.limit(), source);
  }

  /** Returns whether {@code attempt} has the phase and the idle time that {@code query} selects. */
  public static boolean matchesQuery(Attempt attempt, Query.ListAttempts query, long nowMs) {
    return (attempt.isPrepared() ? query.includePrepared() : query.includeOpen())
        && attempt.getIdleMs(nowMs) >= query.minIdleMs();
  }

  /** Scans only active producer rows, so its cost follows the number of undecided attempts. */
  private record AttemptSource(Query.ListAttempts query, long nowMs)
      implements ListingScan.Source<AttemptInfo> {
    @Override
    public RowKind getRowKind() {
      return RowKind.ACTIVE_PRODUCER;
    }

    @Override
    public void addStreamItems(long hash, StreamState stream, ListingScan<AttemptInfo> scan) {
      if (stream.getUndecidedAttemptCount() == 0) {
        return;
      }
      for (Attempt attempt : stream.listAttempts()) {
        if (matchesQuery(attempt, query, nowMs)) {
          StreamId id = new StreamId(hash, stream.getStorageIncarnation());
          addAttempt(
              id.getProducerKey(getRowKind(), attempt.getProducer()),
              stream.getName(),
              attempt,
              scan);
        }
      }
    }

    @Override
    public void addRowItems(byte[] key, byte[] value, ListingScan<AttemptInfo> scan) {
      ActiveProducerRow row = ActiveProducerRow.decode(value);

      for (Attempt attempt : RowCodec.decodeProducer(row.producerRow()).getAttempts()) {
        if (matchesQuery(attempt, query, nowMs)) {
          addAttempt(key, row.streamName(), attempt, scan);
        }
      }
    }

    @Override
    public String getStreamName(AttemptInfo item) {
      return item.id().stream();
    }

    private void addAttempt(
        byte[] key, String streamName, Attempt attempt, ListingScan<AttemptInfo> scan) {
      if (!query.matchesStream(streamName)) {
        return;
      }
      HexFormat hex = HexFormat.of();
      Epoch epoch = attempt.getEpoch();
      String suffix =
          hex.toHexDigits(epoch.run())
              + hex.toHexDigits(epoch.task())
              + hex.toHexDigits(epoch.attempt());
      scan.addItem(key, suffix, attempt.getInfo(streamName, nowMs));
    }

    @Override
    public Response createPage(List<AttemptInfo> items, @Nullable ScanCursor next) {
      return new Response.AttemptPage(items, next);
    }
  }

  private record StreamSource(Query.ListStreams query, long nowMs)
      implements ListingScan.Source<StreamInfo> {
    @Override
    public RowKind getRowKind() {
      return RowKind.STREAM;
    }

    @Override
    public void addStreamItems(long hash, StreamState stream, ListingScan<StreamInfo> scan) {
      if (!stream.exists()
          || StreamNames.isConversation(stream.getName())
          || !ReservedNames.isListed(stream.getName(), query.prefix())) {
        return;
      }
      StreamInfo info = stream.getInfo(nowMs);
      if ((query.includeClosed() || !info.closed())
          && Math.max(0, info.idleMs()) >= query.minIdleMs()) {
        scan.addItem(getRowKind().createNamedKey(info.name(), hash), "", info);
      }
    }

    @Override
    public void addRowItems(byte[] key, byte[] value, ListingScan<StreamInfo> scan) {
      String name = RowKind.getName(key, 0);
      addStreamItems(RowKind.getHash(key), RowCodec.decodeStream(name, value), scan);
    }

    /** An archived name has only ended streams. */
    @Override
    public boolean coversArchivedName(String plainName) {
      return query.includeClosed()
          && (plainName.startsWith(query.prefix())
              || query.prefix().startsWith(StreamNames.getConversation(plainName)));
    }

    @Override
    public boolean isSweep() {
      return query.minIdleMs() > 0 && !query.includeClosed() && query.prefix().isEmpty();
    }

    @Override
    public String getStreamName(StreamInfo item) {
      return item.name();
    }

    @Override
    public Response createPage(List<StreamInfo> items, @Nullable ScanCursor next) {
      return new Response.StreamPage(items, next);
    }
  }
}
