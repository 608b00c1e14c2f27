package io.epochstream.shard;

import io.epochstream.core.StreamState;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.ScanCursor;
import io.epochstream.protocol.StreamHash;
import io.epochstream.protocol.StreamInfo;
import io.epochstream.shard.store.StoredStream;
import io.epochstream.storage.KeyValueReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * One page of the streams that have a subscriber. Its cost follows the number of subscriptions, and
 * not the number of streams.
 */
final class TailedStreamScan {
  private static final int MAX_PAGE_STREAMS = 256;

  private final AppliedState state;
  private final Query.ListTailed query;
  private final boolean listsAbsentStreams;
  private final List<String> candidates;
  private long endHash;

  TailedStreamScan(AppliedState state, Query.ListTailed query) {
    this.state = state;
    this.query = query;
    listsAbsentStreams = query.kind() == Query.ListTailed.Kind.ABSENT_STREAMS;
    candidates =
        List.copyOf(
            listsAbsentStreams
                ? state.subscriptions.getAbsentSinceMs().keySet()
                : state.subscriptions.getStreamNames());
    endHash = state.route.endHash();
  }

  boolean hasCandidates() {
    return !candidates.isEmpty();
  }

  /** Selects the streams of this page and returns their stored states. Blocks. */
  List<StreamState> readRows(KeyValueReader reader) {
    long[] hashes = candidates.stream().mapToLong(StreamHash::hashName).toArray();
    // The page ends after a hash, so that the cursor needs no name.
    endHash =
        LongStream.of(hashes)
            .filter(this::coversHash)
            .sorted()
            .skip(Math.min(query.limit(), MAX_PAGE_STREAMS) - 1L)
            .map(hash -> hash + 1)
            .findFirst()
            .orElse(endHash);
    return IntStream.range(0, hashes.length)
        .filter(i -> coversHash(hashes[i]))
        .mapToObj(i -> StoredStream.read(reader, candidates.get(i), hashes[i], null).state())
        .toList();
  }

  private boolean coversHash(long hash) {
    return hash >= query.cursor().hash() && hash < endHash;
  }

  Response createPage(List<StreamState> rows) {
    long nowMs = state.clock.getTimeMs();
    Map<String, Long> absentSinceMs = state.subscriptions.getAbsentSinceMs();
    List<StreamInfo> streams = new ArrayList<>();
    for (StreamState row : rows) {
      String name = row.getName();
      CachedStream cached = state.cache.findStream(name);
      StreamState stream = cached != null && cached.state != null ? cached.getState() : row;
      if (stream.exists()) {
        absentSinceMs.remove(name);
        if (!listsAbsentStreams) {
          streams.add(stream.getInfo(nowMs));
        }
      } else if (listsAbsentStreams) {
        long idleMs = Math.max(0, nowMs - absentSinceMs.getOrDefault(name, nowMs));
        streams.add(new StreamInfo(name, 0, "", 0, 0, false, null, Expiry.NEVER, "", 0, idleMs));
      }
    }
    streams.removeIf(stream -> stream.closed() || stream.idleMs() < query.minIdleMs());
    // As in the other listings, only the cursor at the end of a shard has an empty position.
    String position = endHash < state.route.endHash() ? "." : "";
    return new Response.StreamPage(
        streams, endHash == StreamHash.END ? null : new ScanCursor(endHash, position));
  }
}
