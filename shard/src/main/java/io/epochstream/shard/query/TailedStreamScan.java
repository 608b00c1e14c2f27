package io.epochstream.shard.query;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableSortedSet;
import io.epochstream.core.StreamState;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.ScanCursor;
import io.epochstream.protocol.StreamHash;
import io.epochstream.protocol.StreamInfo;
import io.epochstream.protocol.StreamNames;
import io.epochstream.shard.state.AppliedState;
import io.epochstream.shard.state.CachedStream;
import io.epochstream.shard.state.TailedStream;
import io.epochstream.shard.store.StoredStream;
import io.epochstream.storage.KeyValueReader;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One page of the streams that have a subscriber. Its cost follows the number of subscriptions, and
 * not the number of streams.
 */
final class TailedStreamScan {
  private static final int MAX_PAGE_STREAMS = 256;

  private final AppliedState state;
  private final Query.ListTailed query;
  private final boolean listsAbsentStreams;
  private final @Nullable Supplier<ImmutableSortedSet<TailedStream>> candidates;

  /** The candidates of this page, by name. */
  private final Map<String, TailedStream> selectedStreams = new LinkedHashMap<>();

  private long endHash;

  TailedStreamScan(AppliedState state, TailedStreamIndex index, Query.ListTailed query) {
    this.state = state;
    this.query = query;
    listsAbsentStreams = query.kind() == Query.ListTailed.Kind.ABSENT_STREAMS;
    candidates =
        listsAbsentStreams
            ? index.findAbsentStreams(query.minIdleMs())
            : index.findStreams(query.cursor().position().isEmpty());
    endHash = state.route.endHash();
  }

  boolean hasCandidates() {
    return candidates != null;
  }

  /** Returns the streams of this page. It may sort all candidates, so it runs off the loop. */
  List<TailedStream> selectStreams() {
    TailedStream start = new TailedStream("", query.cursor().hash(), TailedStream.EXISTS);
    for (TailedStream stream : requireNonNull(candidates).get().tailSet(start)) {
      if (stream.hash() >= endHash) {
        break;
      }
      selectedStreams.put(stream.name(), stream);
      if (selectedStreams.size() == Math.min(query.limit(), MAX_PAGE_STREAMS)) {
        // The page ends after a hash, so that the cursor needs no name.
        endHash = stream.hash() + 1;
      }
    }
    return List.copyOf(selectedStreams.values());
  }

  /** Returns a blocking read of the states of {@code streams}. Cached ones need no store access. */
  Callable<List<StreamState>> prepareRead(List<TailedStream> streams, KeyValueReader reader) {
    List<StreamState> states = new ArrayList<>();
    List<TailedStream> uncachedStreams = new ArrayList<>();
    for (TailedStream stream : streams) {
      StreamState cached = findCachedState(stream.name());
      if (cached != null) {
        states.add(cached);
      } else {
        uncachedStreams.add(stream);
      }
    }
    return () -> {
      for (TailedStream stream : uncachedStreams) {
        states.add(StoredStream.read(reader, stream.name(), stream.hash(), null).state());
      }
      return states;
    };
  }

  private @Nullable StreamState findCachedState(String name) {
    CachedStream cached = state.cache.findStream(name);
    return cached == null ? null : cached.state;
  }

  Response createPage(List<StreamState> rows) {
    long nowMs = state.clock.getTimeMs();

    List<StreamInfo> streams = new ArrayList<>();
    for (StreamState row : rows) {
      String name = row.getName();
      StreamState stream = Objects.requireNonNullElse(findCachedState(name), row);
      if (stream.exists()) {
        if (!listsAbsentStreams) {
          streams.add(stream.getInfo(nowMs));
        }
      } else if (listsAbsentStreams) {
        long idleMs =
            Math.max(0, nowMs - requireNonNull(selectedStreams.get(name)).absentSinceMs());
        streams.add(new StreamInfo(name, 0, "", 0, 0, false, null, Expiry.NEVER, "", 0, idleMs));
      }
    }
    streams.removeIf(
        stream ->
            StreamNames.isConversation(stream.name())
                || stream.closed()
                || stream.idleMs() < query.minIdleMs());
    // As in the other listings, only the cursor at the end of a shard has an empty position.
    String position = endHash < state.route.endHash() ? "." : "";
    return new Response.StreamPage(
        streams, endHash == StreamHash.END ? null : new ScanCursor(endHash, position));
  }
}
