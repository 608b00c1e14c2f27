package io.epochstream.gateway.http.endpoint;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import com.google.common.collect.Range;
import com.google.common.io.BaseEncoding;
import io.epochstream.gateway.http.connection.HttpExchange;
import io.epochstream.gateway.http.format.JsonReplies;
import io.epochstream.gateway.http.request.JsonFields;
import io.epochstream.gateway.http.request.RefusalException;
import io.epochstream.gateway.http.request.TextValues;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.Request;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.RetentionAction;
import io.epochstream.protocol.RetentionPolicy;
import io.epochstream.protocol.ScanCursor;
import io.epochstream.protocol.StreamHash;
import io.epochstream.runtime.Cancellable;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Serves the listings, and the stream operations that the Durable Streams protocol lacks. */
public final class AdminEndpoint {
  private static final String CURSOR_VERSION = "1";
  private static final int DEFAULT_PAGE_SIZE = 1000;

  /**
   * A page starts no query after this long. Its duration would otherwise grow with the number of
   * shards, until it exceeded the client's timeout on every try.
   */
  private static final long PAGE_TIME_LIMIT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** With {@code shards=available}, a page skips a shard that has not answered within this time. */
  private static final long SHARD_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private static final BaseEncoding CURSOR_ENCODING = BaseEncoding.base64Url().omitPadding();

  private static final Range<Long> ALL_HASHES = Range.closedOpen(0L, StreamHash.END);

  private AdminEndpoint() {}

  public static void listAttempts(HttpExchange exchange) {
    String state = exchange.getRequest().getChoiceParameter("state", "open", "prepared");
    long minIdleMs = getMinIdleMs(exchange);
    String stream = exchange.getRequest().getParameter("stream");
    String prefix = exchange.getRequest().getParameter("prefix");
    if (stream != null && prefix != null) {
      throw RefusalException.invalidRequest("stream and prefix are both set; remove one of them");
    }
    String name =
        stream == null
            ? Strings.nullToEmpty(prefix)
            : TextValues.checkStreamName(stream, exchange.getSettings().limits());
    new Listing(
            exchange,
            "attempts",
            stream == null ? ALL_HASHES : Range.singleton(StreamHash.hashName(stream)),
            (cursor, limit) ->
                new Query.ListAttempts(
                    cursor,
                    !state.equals("prepared"),
                    !state.equals("open"),
                    minIdleMs,
                    limit,
                    name,
                    stream == null))
        .start();
  }

  public static void listStreams(HttpExchange exchange) {
    String prefix = Strings.nullToEmpty(exchange.getRequest().getParameter("prefix"));
    boolean includeClosed = exchange.getRequest().getChoiceParameter("state", "open").isEmpty();
    long minIdleMs = getMinIdleMs(exchange);
    new Listing(
            exchange,
            "streams",
            ALL_HASHES,
            (cursor, limit) ->
                new Query.ListStreams(cursor, prefix, includeClosed, minIdleMs, limit))
        .start();
  }

  public static void previewRetention(HttpExchange exchange) {
    List<RetentionPolicy> policies;
    try {
      policies = RetentionPolicy.parsePolicies(exchange.getRequest().getParameters("policy"));
    } catch (IllegalArgumentException e) {
      throw RefusalException.invalidRequest("%s", String.valueOf(e.getMessage()));
    }
    if (policies.isEmpty()) {
      throw RefusalException.invalidRequest(
          "parameter policy is missing, expected %s", RetentionPolicy.SYNTAX);
    }
    new Listing(
            exchange,
            "actions",
            ALL_HASHES,
            (cursor, limit) -> new Query.PreviewRetention(cursor, policies))
        .start();
  }

  public static void describeStream(HttpExchange exchange) {
    String name = exchange.getRequest().getParameter("stream");
    sendDescription(
        exchange,
        new Query.Describe(TextValues.checkStreamName(name, exchange.getSettings().limits())));
  }

  public static void closeStream(HttpExchange exchange) {
    JsonFields fields = exchange.parseBody(List.of("stream", "incarnation", "reason"));
    sendDescription(
        exchange,
        new Command.Close(
            fields.getString("stream"),
            fields.getInteger("incarnation"),
            fields.getString("reason")));
  }

  public static void trimStream(HttpExchange exchange) {
    JsonFields fields =
        exchange.parseBody(List.of("stream", "offset", "incarnation", "conversation"));
    String stream = fields.getString("stream");
    sendDescription(
        exchange,
        new Command.Trim(
            fields.getFlag("conversation") ? TextValues.toConversation(stream) : stream,
            fields.getInteger("incarnation", 0),
            fields.getInteger("offset")));
  }

  private static void sendDescription(HttpExchange exchange, Request request) {
    exchange.forwardRequest(
        request,
        Response.Described.class,
        described -> exchange.sendJson(200, JsonReplies.describeStream(described.stream())));
  }

  private static long getMinIdleMs(HttpExchange exchange) {
    return exchange.getRequest().getIntegerParameter("minIdleMs", 0, 0, Epoch.MAX_COMPONENT);
  }

  private static String formatCursor(ScanCursor cursor) {
    return CURSOR_VERSION
        + "."
        + cursor.hash()
        + "."
        + CURSOR_ENCODING.encode(cursor.position().getBytes(UTF_8));
  }

  private static ScanCursor parseCursor(String text) {
    List<String> parts = Splitter.on('.').splitToList(text);
    if (parts.size() != 3
        || !parts.get(0).equals(CURSOR_VERSION)
        || !CURSOR_ENCODING.canDecode(parts.get(2))) {
      throw RefusalException.invalidRequest(
          "cursor is \"%s\", expected the nextCursor of a page", text);
    }
    return new ScanCursor(
        TextValues.parseInteger("the cursor's hash", parts.get(1), 0, StreamHash.END - 1),
        new String(CURSOR_ENCODING.decode(parts.get(2)), UTF_8));
  }

  /** Fills one page from consecutive shards, so that a short listing takes one request. */
  private static final class Listing {
    private final HttpExchange exchange;
    private final Range<Long> hashes;
    private final BiFunction<ScanCursor, Integer, Query> queryFactory;
    private final ObjectNode reply = JsonReplies.createObject();
    private final ArrayNode items;
    private final int limit;
    private final long startNanos;
    private final boolean skipsUnavailableShards;
    private final boolean endsWithShard;

    Listing(
        HttpExchange exchange,
        String fieldName,
        Range<Long> hashes,
        BiFunction<ScanCursor, Integer, Query> queryFactory) {
      this.exchange = exchange;
      this.hashes = hashes;
      this.queryFactory = queryFactory;
      this.startNanos = exchange.getLoop().nanoTime();
      String shards = exchange.getRequest().getChoiceParameter("shards", "available", "one");
      this.skipsUnavailableShards = shards.equals("available");
      this.endsWithShard = shards.equals("one");
      this.items = reply.putArray(fieldName);
      this.limit =
          (int)
              exchange
                  .getRequest()
                  .getIntegerParameter("limit", DEFAULT_PAGE_SIZE, 1, DEFAULT_PAGE_SIZE);
    }

    void start() {
      String cursor = exchange.getRequest().getParameter("cursor");
      sendQuery(cursor == null ? new ScanCursor(hashes.lowerEndpoint(), "") : parseCursor(cursor));
    }

    private void continueScan(@Nullable ScanCursor next) {
      ScanCursor cursor = filterCursor(next);
      if (cursor == null
          || items.size() >= limit
          || exchange.getLoop().nanoTime() - startNanos > PAGE_TIME_LIMIT_NANOS) {
        sendPage(cursor);
      } else {
        sendQuery(cursor);
      }
    }

    /**
     * Returns null if {@code cursor} is beyond the listing. A shard starts at an empty position.
     */
    private @Nullable ScanCursor filterCursor(@Nullable ScanCursor cursor) {
      return cursor == null
              || !hashes.contains(cursor.hash())
              || (endsWithShard && cursor.position().isEmpty())
          ? null
          : cursor;
    }

    private void sendPage(@Nullable ScanCursor next) {
      exchange.sendJson(200, reply.put("nextCursor", next == null ? null : formatCursor(next)));
    }

    private void sendQuery(ScanCursor cursor) {
      Cancellable timeout = skipsUnavailableShards ? scheduleSkip(cursor) : () -> {};
      exchange.forwardRequest(
          queryFactory.apply(cursor, limit - items.size()),
          response -> {
            timeout.cancel();
            boolean isUnavailable =
                response instanceof Response.Refused refusal && refusal.code().isRetryable();
            if (!(isUnavailable && skipsUnavailableShards && trySkipShard(cursor))) {
              addPage(response);
            }
          });
    }

    private Cancellable scheduleSkip(ScanCursor cursor) {
      return exchange
          .getLoop()
          .schedule(SHARD_TIMEOUT_NANOS, () -> exchange.runHandler(() -> trySkipShard(cursor)));
    }

    /** Ends the page behind the shard of {@code cursor}, unless that shard's range is unknown. */
    private boolean trySkipShard(ScanCursor cursor) {
      OptionalLong endHash = exchange.findShardEnd(cursor.hash());
      if (endHash.isEmpty()) {
        return false;
      }
      reply.put("skippedCursor", formatCursor(cursor));
      long nextHash = endHash.getAsLong();
      sendPage(hashes.contains(nextHash) ? new ScanCursor(nextHash, "") : null);
      return true;
    }

    private void addPage(Response response) {
      if (response instanceof Response.AttemptPage page) {
        items.addAll(JsonReplies.describeAttempts(page.attempts()));
        continueScan(page.next());
      } else if (response instanceof Response.StreamPage page) {
        page.streams().forEach(stream -> items.add(JsonReplies.describeStream(stream)));
        continueScan(page.next());
      } else if (response instanceof Response.RetentionPage page) {
        for (RetentionAction action : page.actions()) {
          items
              .addObject()
              .put("action", action.deletesStream() ? "delete" : "trim")
              .put("stream", action.stream())
              .put("incarnation", action.incarnation())
              .put("fromOffset", action.fromOffset())
              .put("toOffset", action.toOffset());
        }
        continueScan(page.next());
      } else {
        exchange.sendRefusal((Response.Refused) response);
      }
    }
  }
}
