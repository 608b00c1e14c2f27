package io.epochstream.client.cluster;

import io.epochstream.protocol.Command;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.InternalApi;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.Request;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.ScanCursor;
import io.epochstream.protocol.StreamInfo;
import io.epochstream.protocol.StreamNames;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Deletes every generation of a plain name, the stream under the name itself, and those that
 * releases before 0.4.0 gave to its later executions. Each delete names a listed incarnation, so a
 * delayed one affects no later stream. It is not atomic: repeat it after a failure.
 */
@InternalApi
public final class GenerationDeleter {
  private static final int PAGE_SIZE = 64;

  /** Ends the delete of a name that gets new generations continuously. */
  private static final int MAX_PASS_COUNT = 16;

  // The formats of the Temporal adapters. See docs/formats.md.
  private static final String REFERENCE_PREFIX = "temporal";
  private static final Pattern WORKFLOW_REFERENCE =
      Pattern.compile(REFERENCE_PREFIX + "(?:[^/]*/){5}(?<workflowId>.+)", Pattern.DOTALL);
  private static final Pattern RELEASED_SUFFIX =
      Pattern.compile("~(?<runId>\\p{XDigit}{8}(?:-\\p{XDigit}{4}){3}-\\p{XDigit}{12})(?:~\\d+)?");

  private final BiConsumer<Request, Consumer<Response>> sender;
  private final String name;
  private final Consumer<Response> callback;

  /**
   * Whether a workflow has written under a plain name, so that later executions may have others.
   */
  private boolean mayHaveReleasedStreams;

  private boolean hasFoundNewName;
  private int pendingCount;
  private @Nullable Response failure;

  /** {@code callback} gets {@link Response.Done}, also if nothing existed, or a refusal. */
  public GenerationDeleter(
      BiConsumer<Request, Consumer<Response>> sender, String name, Consumer<Response> callback) {
    this.sender = sender;
    this.name = name;
    this.callback = callback;
  }

  public void start() {
    if (name.isEmpty() || !StreamNames.isPlain(name)) {
      callback.accept(
          new Response.Refused(
              ErrorCode.INVALID_REQUEST,
              "stream is \"%s\", expected a name without a generation".formatted(name)));
      return;
    }
    sender.accept(
        new Query.Describe(name),
        response -> {
          if (response instanceof Response.Described described
              && described.stream().name().equals(name)) {
            mayHaveReleasedStreams = described.stream().reference().startsWith(REFERENCE_PREFIX);
            deleteAll(List.of(described.stream()));
          } else if (isFailure(response)) {
            callback.accept(response);
          } else {
            deleteAll(List.of());
          }
        });
  }

  /** The plain stream comes last, so that a repeat still searches for the released streams. */
  private void deleteAll(List<StreamInfo> plainStream) {
    Runnable onEnd = () -> callback.accept(new Response.Done());
    // The plain stream may have been forked meanwhile.
    Runnable deletePlainStream =
        plainStream.isEmpty()
            ? onEnd
            : () -> deleteStreams(plainStream, () -> deleteGenerations(onEnd));
    deleteGenerations(
        () -> {
          if (mayHaveReleasedStreams) {
            // This listing visits every shard.
            deleteInPasses(
                name + "~", this::isReleasedStream, 1, new HashSet<>(), deletePlainStream);
          } else {
            deletePlainStream.run();
          }
        });
  }

  private void deleteGenerations(Runnable continuation) {
    deleteInPasses(
        StreamNames.getConversation(name),
        this::selectGeneration,
        1,
        new HashSet<>(),
        continuation);
  }

  /**
   * A fork that began after a listing has copies of the listed records, so each pass that finds a
   * new name needs another. A running workflow only creates the same name again.
   *
   * @param lateNames what the passes after the first have found
   */
  private void deleteInPasses(
      String prefix,
      Predicate<StreamInfo> filter,
      int passNumber,
      Set<String> lateNames,
      Runnable continuation) {
    hasFoundNewName = false;
    deletePages(
        prefix,
        ScanCursor.START,
        stream -> {
          // A redirect has no records, and a running workflow finds its stream through it.
          boolean isSelected = filter.test(stream) && stream.redirection() == null;
          hasFoundNewName |= isSelected && (passNumber == 1 || lateNames.add(stream.name()));
          return isSelected;
        },
        () -> {
          if (hasFoundNewName && passNumber < MAX_PASS_COUNT) {
            deleteInPasses(prefix, filter, passNumber + 1, lateNames, continuation);
          } else {
            continuation.run();
          }
        });
  }

  private boolean selectGeneration(StreamInfo stream) {
    String next = stream.next();
    mayHaveReleasedStreams |= next != null && next.startsWith(name + "~");
    return true;
  }

  /** Another workflow may have such a name, but then its id contains the run id. */
  private boolean isReleasedStream(StreamInfo stream) {
    Matcher suffix =
        RELEASED_SUFFIX.matcher(StreamNames.getPlainName(stream.name()).substring(name.length()));
    Matcher reference = WORKFLOW_REFERENCE.matcher(stream.reference());
    return suffix.matches()
        && reference.matches()
        && !reference.group("workflowId").contains(suffix.group("runId"));
  }

  private void deletePages(
      String prefix, ScanCursor cursor, Predicate<StreamInfo> filter, Runnable continuation) {
    sender.accept(
        new Query.ListStreams(cursor, prefix, /* includeClosed= */ true, 0, PAGE_SIZE),
        response -> {
          if (!(response instanceof Response.StreamPage page)) {
            callback.accept(response);
            return;
          }
          ScanCursor next = page.next();
          deleteStreams(
              page.streams().stream().filter(filter).toList(),
              next == null ? continuation : () -> deletePages(prefix, next, filter, continuation));
        });
  }

  private void deleteStreams(List<StreamInfo> streams, Runnable continuation) {
    pendingCount = streams.size();
    if (streams.isEmpty()) {
      continuation.run();
    }
    for (StreamInfo stream : streams) {
      sender.accept(
          new Command.Delete(stream.name(), stream.incarnation()),
          response -> {
            failure = isFailure(response) ? response : failure;
            if (--pendingCount > 0) {
              return;
            }
            if (failure == null) {
              continuation.run();
            } else {
              callback.accept(failure);
            }
          });
    }
  }

  private static boolean isFailure(Response response) {
    return response instanceof Response.Refused refusal
        && refusal.code() != ErrorCode.STREAM_NOT_FOUND
        && refusal.code() != ErrorCode.STREAM_REPLACED;
  }
}
