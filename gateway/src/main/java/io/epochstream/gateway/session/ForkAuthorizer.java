package io.epochstream.gateway.session;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamNames;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Extends read access from a generation to its forks, by following {@code next} in the cluster.
 * Owned by one I/O loop.
 */
public final class ForkAuthorizer {
  private static final long MAX_CACHE_BYTES = 1 << 20;
  private static final int ENTRY_BYTES = 192;

  /** A reader follows a chain in order, so one entry per origin keeps each lookup short. */
  private final Cache<String, String> lastForkByOrigin =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(MAX_CACHE_BYTES)
          .weigher(
              (String origin, String fork) ->
                  ENTRY_BYTES + Character.BYTES * (origin.length() + fork.length()))
          .build();

  /**
   * A read that no grant names, and that is allowed if {@code stream} is a fork of an origin.
   *
   * @param origins the granted generations of the same plain name
   * @param refusal the answer if it is not
   */
  public record ForkRead(String stream, List<String> origins, Response.Refused refusal) {
    /** Returns the size of this object, whose refusal repeats the stream's name. */
    public int estimateBytes() {
      return 2 * (ENTRY_BYTES + Character.BYTES * stream.length()) + Long.BYTES * origins.size();
    }
  }

  /**
   * Passes null to {@code callback} if {@code read} is allowed, and otherwise its refusal or that
   * of a failed lookup. The callback may run before this method returns.
   */
  public void authorizeRead(
      ForkRead read,
      BiConsumer<Query, Consumer<Response>> sender,
      Consumer<Response.@Nullable Refused> callback) {
    Search search = new Search(read, sender, callback);
    for (String origin : read.origins()) {
      String lastFork = lastForkByOrigin.getIfPresent(origin);
      if (read.stream().equals(lastFork)) {
        callback.accept(null);
        return;
      }
      if (lastFork != null) {
        search.addCandidate(origin, lastFork);
      }
      search.addCandidate(origin, origin);
    }
    search.describeNextCandidate();
  }

  /** Returns the successor of {@code stream}, or null. A redirect leads to another execution. */
  private static @Nullable String findFork(String stream, Response description) {
    String next = null;
    if (description instanceof Response.Described described
        && described.stream().redirection() == null) {
      next = described.stream().next();
    } else if (description instanceof Response.Absent absent && absent.redirection() == null) {
      next = absent.next();
    }
    return next != null && next.startsWith(StreamNames.getConversation(stream)) ? next : null;
  }

  private record Candidate(String origin, String stream) {}

  private final class Search {
    private final ForkRead read;
    private final BiConsumer<Query, Consumer<Response>> sender;
    private final Consumer<Response.@Nullable Refused> callback;
    private final Queue<Candidate> candidates = new ArrayDeque<>(2);
    private final Set<String> visitedStreams = new HashSet<>();

    Search(
        ForkRead read,
        BiConsumer<Query, Consumer<Response>> sender,
        Consumer<Response.@Nullable Refused> callback) {
      this.read = read;
      this.sender = sender;
      this.callback = callback;
    }

    void addCandidate(String origin, @Nullable String stream) {
      if (stream != null && visitedStreams.add(stream)) {
        candidates.add(new Candidate(origin, stream));
      }
    }

    void describeNextCandidate() {
      Candidate candidate = candidates.poll();
      if (candidate == null) {
        callback.accept(read.refusal());
      } else {
        sender.accept(
            new Query.DescribeAwaited(candidate.stream(), Query.DescribeAwaited.ANY),
            response -> handleDescription(candidate, response));
      }
    }

    private void handleDescription(Candidate candidate, Response response) {
      String fork = findFork(candidate.stream(), response);
      if (response instanceof Response.Refused refusal && refusal.code().isRetryable()) {
        callback.accept(refusal);
      } else if (read.stream().equals(fork)) {
        lastForkByOrigin.put(candidate.origin(), read.stream());
        callback.accept(null);
      } else {
        addCandidate(candidate.origin(), fork);
        describeNextCandidate();
      }
    }
  }
}
