package io.epochstream.shard.state;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.Multiset;
import io.epochstream.core.ShardState;
import io.epochstream.core.StreamLookup;
import io.epochstream.core.StreamState;
import io.epochstream.protocol.StreamNames;
import io.epochstream.shard.store.StreamId;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Lets a task that needs several streams at once wait for them. The streams that it has asked for
 * stay in memory until it has run again.
 */
public final class StreamLoader {
  private final ShardState shard;
  private final StreamCache cache;
  private final ListMultimap<CachedStream, Wait> waitsByStream =
      MultimapBuilder.linkedHashKeys().arrayListValues(1).build();

  /** The callbacks of the running reads of the generation index. */
  private final Multiset<Runnable> indexReads = LinkedHashMultiset.create();

  private boolean closed;

  private static final class Wait {
    final List<CachedStream> streams = new ArrayList<>(3);
    final Runnable retry;
    int loadingCount;

    Wait(Runnable retry) {
      this.retry = retry;
    }
  }

  StreamLoader(ShardState shard, StreamCache cache) {
    this.shard = shard;
    this.cache = cache;
  }

  /**
   * Returns the result of {@code task}, which must be true unless it has asked for a stream that is
   * not loaded. Then {@code retry} runs once, after those loads or at {@link #close}.
   *
   * @param view selects the applied or the speculative state of a loaded stream. It may return null
   *     while it loads a producer of that stream
   */
  public boolean tryRun(
      Function<CachedStream, @Nullable StreamState> view,
      Predicate<StreamLookup> task,
      Runnable retry) {
    Wait wait = new Wait(retry);
    boolean hasRun =
        task.test(
            name -> {
              CachedStream stream = cache.getStream(name, null);
              wait.streams.add(stream);
              StreamState state = stream.state == null ? null : view.apply(stream);
              if (state == null) {
                wait.loadingCount++;
                waitsByStream.put(stream, wait);
              }
              return state;
            });
    if (!hasRun) {
      wait.streams.forEach(stream -> stream.pinCount++);
    }
    checkState(
        hasRun == (wait.loadingCount == 0),
        "the result of a task contradicts its %s running loads",
        wait.loadingCount);
    return hasRun;
  }

  /**
   * Runs {@code task} on the applied states until it returns true, or else {@code onClosed} once.
   * That also runs if the task asks for a stream of an archived name, which only a request to the
   * leader recalls.
   */
  public void runWhenLoaded(Predicate<StreamLookup> task, Runnable onClosed) {
    if (closed) {
      onClosed.run();
      return;
    }
    boolean unused =
        tryRun(
            CachedStream::getState,
            streams -> {
              LocalLookup local = new LocalLookup(streams);
              if (task.test(local)) {
                return true;
              }
              if (!local.isLoading) {
                onClosed.run();
              }
              return !local.isLoading;
            },
            () -> runWhenLoaded(task, onClosed));
  }

  /** Returns null for a stream of an archived name too, which would otherwise seem to be absent. */
  private final class LocalLookup implements StreamLookup {
    private final StreamLookup streams;
    boolean isLoading;

    LocalLookup(StreamLookup streams) {
      this.streams = streams;
    }

    @Override
    public @Nullable StreamState findStream(String name) {
      StreamState stream = streams.findStream(name);
      StreamState plain =
          stream != null && stream.isUnused() && shard.hasArchivedNames()
              ? streams.findStream(StreamNames.getPlainName(name))
              : stream;
      isLoading |= plain == null;
      return plain == null || plain.getStub() != null ? null : stream;
    }
  }

  /**
   * Like {@link StreamCache#readGenerationName}, but runs {@code onClosed} instead if the replica's
   * state closes first, or if the row may be missing because its name was archived meanwhile.
   */
  public void readGenerationName(
      StreamId id, Consumer<Optional<String>> callback, Runnable onClosed) {
    indexReads.add(onClosed);
    long archivedCount = cache.archivedStreamCount;
    cache.readGenerationName(
        id,
        name -> {
          indexReads.remove(onClosed);
          if (name.isEmpty() && cache.archivedStreamCount != archivedCount) {
            onClosed.run();
          } else {
            callback.accept(name);
          }
        });
  }

  public void resumeTasks(CachedStream stream) {
    if (waitsByStream.isEmpty()) {
      return;
    }
    for (Wait wait : waitsByStream.removeAll(stream)) {
      if (--wait.loadingCount == 0) {
        wait.retry.run();
        wait.streams.forEach(pinned -> pinned.pinCount--);
      }
    }
  }

  void close() {
    closed = true;
    Set<Wait> waits = new LinkedHashSet<>(waitsByStream.values());
    waitsByStream.clear();
    waits.forEach(wait -> wait.retry.run());
    List.copyOf(indexReads).forEach(Runnable::run);
    indexReads.clear();
  }
}
