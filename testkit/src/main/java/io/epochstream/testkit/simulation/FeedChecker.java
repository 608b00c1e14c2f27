package io.epochstream.testkit.simulation;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.epochstream.protocol.CommitInfo;
import io.epochstream.protocol.FeedEntry;
import io.epochstream.protocol.StreamInfo;
import io.epochstream.protocol.StreamNames;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Checks the entries that one consumer of the feed gets against each other and against the streams.
 */
final class FeedChecker {
  private record Key(String stream, long incarnation) {}

  /** A stream with its retained commits. */
  record StoredStream(StreamInfo info, List<CommitInfo> commits) {}

  private static final class Delivered {
    final NavigableMap<Long, FeedEntry> commitsByOffset = new TreeMap<>();
    long nextOffset = -1;
    @Nullable FeedEntry end;
    @Nullable FeedEntry superseded;
    boolean deleted;
  }

  private final Map<Key, Delivered> streams = new LinkedHashMap<>();
  private final Map<String, Long> liveIncarnations = new HashMap<>();

  /** Checks that {@code entry} is new, and follows the previous one of its stream. */
  void addEntry(FeedEntry entry) {
    Delivered stream =
        streams.computeIfAbsent(
            new Key(entry.stream(), entry.incarnation()), key -> new Delivered());
    if (entry.type() == FeedEntry.Type.SUPERSEDED) {
      checkState(stream.superseded == null, "violation: the feed repeats %s", entry);
      stream.superseded = entry;
      return;
    }
    checkState(!stream.deleted, "violation: the feed has %s after the delete", entry);
    long liveIncarnation =
        liveIncarnations.computeIfAbsent(entry.stream(), name -> entry.incarnation());
    checkState(
        liveIncarnation == entry.incarnation(),
        "violation: the feed lacks the delete before %s",
        entry);
    if (entry.type() == FeedEntry.Type.DELETE) {
      stream.deleted = true;
      liveIncarnations.remove(entry.stream());
      return;
    }
    checkState(stream.end == null, "violation: the feed has %s after the end", entry);
    // Only a generation can start with seeded commits.
    boolean mayBeSeeded = stream.nextOffset < 0 && StreamNames.isGeneration(entry.stream());
    checkState(
        mayBeSeeded || entry.offset() == Math.max(0, stream.nextOffset),
        "violation: the feed has %s, expected offset %s",
        entry,
        stream.nextOffset);
    stream.nextOffset = entry.offset() + entry.recordCount();
    if (entry.type() == FeedEntry.Type.END) {
      stream.end = entry;
    } else {
      stream.commitsByOffset.put(entry.offset(), entry);
    }
  }

  /**
   * Starts the final check, once the consumer is up to date. The caller then reads the streams,
   * lets the consumer catch up again, and passes the streams to the result.
   */
  Consumer<List<StoredStream>> startFinalCheck() {
    Map<Key, Long> earlierOffsets = new LinkedHashMap<>();
    liveIncarnations.forEach(
        (name, incarnation) -> {
          Key key = new Key(name, incarnation);
          earlierOffsets.put(key, requireNonNull(streams.get(key)).nextOffset);
        });
    return storedStreams -> {
      for (StoredStream stored : storedStreams) {
        checkStream(stored);
        Long offset =
            earlierOffsets.remove(new Key(stored.info().name(), stored.info().incarnation()));
        checkState(
            offset == null || offset <= stored.info().nextOffset(),
            "violation: the feed reaches offset %s of %s",
            offset,
            stored.info());
      }
      earlierOffsets
          .keySet()
          .forEach(
              key ->
                  checkState(
                      requireNonNull(streams.get(key)).deleted,
                      "violation: the feed lacks the delete of %s",
                      key));
    };
  }

  private void checkStream(StoredStream stored) {
    StreamInfo info = stored.info();
    Delivered stream =
        streams.getOrDefault(new Key(info.name(), info.incarnation()), new Delivered());
    for (CommitInfo commit : stored.commits()) {
      Map.Entry<Long, FeedEntry> floor = stream.commitsByOffset.floorEntry(commit.offset());
      if (floor == null) {
        checkState(
            hasOriginal(info.name(), commit), "violation: the feed lacks %s of %s", commit, info);
        continue;
      }
      FeedEntry entry = floor.getValue();
      checkState(
          isSameCommit(entry, commit)
              && entry.offset() + entry.recordCount() == commit.getEndOffset(),
          "violation: the feed has %s for %s",
          entry,
          commit);
    }
    checkState(
        info.endReason() == null
            || (stream.end != null
                && stream.end.offset() == info.nextOffset()
                && stream.end.reason().equals(info.endReason())),
        "violation: the feed has the end %s for %s",
        stream.end,
        info);
    checkState(
        info.next() == null
            || info.redirection() != null
            || (stream.superseded != null && info.next().equals(stream.superseded.next())),
        "violation: the feed has the successor %s for %s",
        stream.superseded,
        info);
  }

  /** Returns whether a seed can have copied {@code commit} from another stream of its name. */
  private boolean hasOriginal(String name, CommitInfo commit) {
    return streams.entrySet().stream()
        .filter(
            other ->
                !other.getKey().stream().equals(name)
                    && StreamNames.getPlainName(other.getKey().stream())
                        .equals(StreamNames.getPlainName(name)))
        .flatMap(other -> other.getValue().commitsByOffset.values().stream())
        .anyMatch(entry -> isSameCommit(entry, commit));
  }

  private static boolean isSameCommit(FeedEntry entry, CommitInfo commit) {
    return entry.producer().equals(commit.producer())
        && entry.epoch().equals(commit.epoch())
        && entry.committedAtMs() == commit.committedAtMs();
  }
}
