package io.epochstream.shard.generation;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterators;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.SetMultimap;
import com.google.common.graph.Traverser;
import io.epochstream.core.StreamLookup;
import io.epochstream.core.StreamState;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamInfo;
import io.epochstream.protocol.StreamNames;
import io.epochstream.shard.request.RequestSender;
import io.epochstream.shard.state.AppliedState;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Serves a delete by plain name. It deletes the generation that the name selects, the generations
 * that it has replaced, and their side generations. The selected one comes last, so that a repeated
 * request finds the rest after a failure.
 */
final class ExecutionDeleter {
  /** Follows a generation's name in those of the side generations that a resolver adds to it. */
  private static final Pattern RESOLVER_SUFFIX = Pattern.compile("\\.(held|copy)~side$");

  private final AppliedState state;
  private final RequestSender sender;
  private final Command.Delete delete;
  private final List<String> chain;
  private final boolean isAlias;
  private final Consumer<Response> callback;

  /** Those that were deleted after the selected generation. A chain may be a cycle. */
  private final Set<String> successors = new HashSet<>();

  /** The existing generations that may belong to the execution. */
  private final Map<String, Long> incarnations = new HashMap<>();

  /** For each stream, those that it has replaced, and its side generations. */
  private final SetMultimap<String, String> dependents = LinkedHashMultimap.create();

  /** The streams whose successors are in {@link #dependents}. */
  private final Set<String> visitedStreams = new HashSet<>();

  /** The streams that may be tombstones in the middle of a chain. */
  private final ArrayDeque<String> pendingStreams = new ArrayDeque<>();

  /**
   * @param delete names the selected generation and its incarnation
   * @param chain that generation, and then the successors to delete with it
   * @param isAlias whether the name means that generation, and so also its later forks
   */
  ExecutionDeleter(
      AppliedState state,
      RequestSender sender,
      Command.Delete delete,
      List<String> chain,
      boolean isAlias,
      Consumer<Response> callback) {
    this.state = state;
    this.sender = sender;
    this.delete = delete;
    this.chain = chain;
    this.isAlias = isAlias;
    this.callback = callback;
  }

  void start() {
    new GenerationScan(sender, StreamNames.getPlainName(delete.stream()), callback)
        .visitGenerations(
            this::addGeneration,
            () ->
                state.loader.runWhenLoaded(
                    this::tryDelete, () -> callback.accept(new Response.NotLeader(false))));
  }

  private void addGeneration(StreamInfo stream) {
    String name = stream.name();
    boolean isSide = StreamNames.isSideGeneration(name);
    // A redirect has no records, and a running workflow finds its stream through it.
    if (stream.redirection() != null
        || (stream.next() == null && !isSide && !chain.contains(name))) {
      return;
    }
    incarnations.put(name, stream.incarnation());
    visitedStreams.add(name);
    addDependency(name, isSide ? StreamNames.removeSuffixes(name) : stream.next());
    Matcher suffix = RESOLVER_SUFFIX.matcher(name);
    if (suffix.find()) {
      addDependency(name, StreamNames.removeSuffixes(name.substring(0, suffix.start())));
    }
  }

  private void addDependency(String stream, @Nullable String next) {
    if (next != null) {
      dependents.put(next, stream);
      pendingStreams.add(next);
    }
  }

  private boolean tryDelete(StreamLookup streams) {
    for (; !pendingStreams.isEmpty(); pendingStreams.remove()) {
      String name = pendingStreams.element();
      if (!visitedStreams.contains(name)) {
        StreamState stream = streams.findStream(name);
        if (stream == null) {
          return false;
        }
        visitedStreams.add(name);
        addDependency(name, stream.isRedirected() ? null : stream.getNext());
      }
    }
    // A request for another incarnation must delete nothing. The successors come first, which ends
    // their seeds.
    boolean isCurrent = Objects.equals(incarnations.get(delete.stream()), delete.incarnation());
    Iterable<String> members =
        Traverser.<String>forGraph(dependents::get)
            .breadthFirst(isCurrent ? Lists.reverse(chain) : List.of());
    deleteStreams(
        Iterators.filter(
            members.iterator(),
            name -> incarnations.containsKey(name) && !name.equals(delete.stream())));
    return true;
  }

  private void deleteStreams(Iterator<String> names) {
    if (!names.hasNext()) {
      sender.send(
          delete,
          response -> {
            if (response instanceof Response.Done) {
              deleteNewSuccessor(delete.stream());
            } else {
              callback.accept(response);
            }
          });
      return;
    }
    String name = names.next();
    sender.send(
        new Command.Delete(name, requireNonNull(incarnations.get(name))),
        response -> {
          if (response instanceof Response.Done || SeedCopier.isDeleted(response)) {
            deleteStreams(names);
          } else {
            callback.accept(response);
          }
        });
  }

  /** A fork that began after the listing may have copied the records of {@code deleted}. */
  private void deleteNewSuccessor(String deleted) {
    state.loader.runWhenLoaded(
        streams -> {
          StreamState tombstone = streams.findStream(deleted);
          if (tombstone == null) {
            return false;
          }
          String next = tombstone.getNext();
          if (!isAlias || next == null || tombstone.isRedirected() || !successors.add(next)) {
            callback.accept(new Response.Done());
            return true;
          }
          sender.send(
              new Command.Delete(next, Command.IncarnationCommand.ANY),
              response -> {
                if (response instanceof Response.Done || SeedCopier.isDeleted(response)) {
                  deleteNewSuccessor(next);
                } else {
                  callback.accept(response);
                }
              });
          return true;
        },
        () -> callback.accept(new Response.NotLeader(false)));
  }
}
