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
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Deletes every generation of a plain name, and the stream under the name itself. Each delete names
 * a listed incarnation, so a delayed one affects no later stream. It is not atomic: repeat it after
 * a failure.
 */
@InternalApi
public final class GenerationDeleter {
  private static final int PAGE_SIZE = 64;

  private final BiConsumer<Request, Consumer<Response>> sender;
  private final String name;
  private final Consumer<Response> callback;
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
            deleteStreams(List.of(described.stream()), () -> deletePage(ScanCursor.START));
          } else if (isFailure(response)) {
            callback.accept(response);
          } else {
            deletePage(ScanCursor.START);
          }
        });
  }

  private void deletePage(ScanCursor cursor) {
    sender.accept(
        new Query.ListStreams(
            cursor, StreamNames.getConversation(name), /* includeClosed= */ true, 0, PAGE_SIZE),
        response -> {
          if (!(response instanceof Response.StreamPage page)) {
            callback.accept(response);
            return;
          }
          ScanCursor next = page.next();
          // A redirect has no records, and a running workflow finds its stream through it.
          deleteStreams(
              page.streams().stream().filter(stream -> stream.redirection() == null).toList(),
              next == null ? () -> callback.accept(new Response.Done()) : () -> deletePage(next));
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
