package io.epochstream.gateway.http.attempt;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.epochstream.gateway.http.connection.Access;
import io.epochstream.gateway.http.connection.HttpExchange;
import io.epochstream.gateway.http.connection.HttpSettings;
import io.epochstream.gateway.http.request.JsonFields;
import io.epochstream.gateway.http.request.RefusalException;
import io.epochstream.gateway.http.request.TextValues;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.ContentKind;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.wire.RequestSize;
import io.epochstream.protocol.wire.ResponseSize;
import io.netty.handler.codec.http.HttpHeaderValues;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Serves {@code POST /v1/attempts/*}. A single operation runs as a batch of one. */
public final class AttemptEndpoint {
  private static final Response UNANSWERED =
      new Response.Refused(
          ErrorCode.UNAVAILABLE,
          "the operation has no result within the request timeout; it may still take effect");

  /** A reply takes no further list of prepared attempts once its lists have this size. */
  private static final long MAX_LISTED_BYTES = 4 << 20;

  /** The estimated size of an operation's command, result and entry in the cluster channel. */
  private static final int OPERATION_BYTES = 768;

  private final ContentKindCache kindCache;
  private final BatchPacer pacer;

  public AttemptEndpoint(ContentKindCache kindCache, BatchPacer pacer) {
    this.kindCache = kindCache;
    this.pacer = pacer;
  }

  public void executeOperation(HttpExchange exchange, String operation) {
    JsonFields fields = parseBody(exchange);
    Batch batch =
        new Batch(
            exchange,
            computeDeadlineNanos(exchange),
            results -> {
              if (results.get(0) instanceof Response.Refused refusal) {
                exchange.sendRefusal(refusal);
              } else {
                exchange.sendBytes(
                    200,
                    HttpHeaderValues.APPLICATION_JSON,
                    AttemptReplies.encodeSuccess(results.get(0)));
              }
            });
    batch.addCommand(() -> AttemptCommandParser.parseCommand(operation, fields));
    batch.start();
  }

  public void executeBatch(HttpExchange exchange) {
    long deadlineNanos = computeDeadlineNanos(exchange);
    pacer.submitBatch(exchange, () -> startBatch(exchange, deadlineNanos));
  }

  /** The waits for the pacer, the descriptions and the commands share one request timeout. */
  private static long computeDeadlineNanos(HttpExchange exchange) {
    return exchange.getLoop().nanoTime() + HttpSettings.CHANNEL_OPTIONS.requestTimeout().toNanos();
  }

  private void startBatch(HttpExchange exchange, long deadlineNanos) {
    Batch batch =
        new Batch(
            exchange,
            deadlineNanos,
            results -> {
              results.forEach(exchange::recordResponse);
              exchange.sendBytes(
                  200, HttpHeaderValues.APPLICATION_JSON, AttemptReplies.encodeBatch(results));
            });
    List<JsonFields> operations = parseBody(exchange).getOperations();
    exchange.reserveStateBytes((long) OPERATION_BYTES * operations.size());
    for (JsonFields fields : operations) {
      batch.addCommand(() -> AttemptCommandParser.parseCommand(fields.getString("op"), fields));
    }
    exchange.releaseParsedBytes();
    if (exchange.acceptsMediaType(BatchResultStream.CONTENT_TYPE)) {
      batch.enableStreaming();
    }
    batch.scheduleTimeout();
    batch.start();
  }

  private static JsonFields parseBody(HttpExchange exchange) {
    return exchange.parseBody(AttemptCommandParser.FIELD_NAMES);
  }

  /** A valid command, the index of its result, and its stream's content kind if that is known. */
  private record Step(
      int index, Command.AttemptCommand command, ContentKindCache.@Nullable Entry cachedKind) {}

  /**
   * Sends the commands of each stream in their order, after the lookup of its content kind if that
   * is unknown. No stream waits for the lookup of another.
   */
  private final class Batch {
    private final HttpExchange exchange;
    private final long deadlineNanos;
    private final Consumer<List<Response>> onResults;
    private final List<Step> steps = new ArrayList<>();
    private final List<Response> results = new ArrayList<>();
    private final Map<AttemptId, ContentKind> openedKinds = new HashMap<>();

    /** The streams that need a description, each with the steps that wait for it. */
    private final Map<String, List<Step>> unknownStreams = new LinkedHashMap<>();

    private final Map<String, Response> descriptions = new HashMap<>();
    private @Nullable BatchResultStream resultStream;
    private int answeredStepCount;
    private long listedBytes;
    private boolean timeoutScheduled;

    Batch(HttpExchange exchange, long deadlineNanos, Consumer<List<Response>> onResults) {
      this.exchange = exchange;
      this.deadlineNanos = deadlineNanos;
      this.onResults = onResults;
      exchange.setCommandDeadline(deadlineNanos);
    }

    void addCommand(Supplier<Command.AttemptCommand> parser) {
      try {
        Command.AttemptCommand command = parser.get();
        TextValues.checkStreamName(command.stream(), exchange.getSettings().limits());
        exchange.checkAccess(Access.of(command));
        if (command instanceof Command.Open open && !open.concurrentTasks().isEmpty()) {
          exchange.reserveStateBytes(RequestSize.estimateFieldBytes(open));
        }
        steps.add(new Step(results.size(), command, findKind(command)));
        results.add(UNANSWERED);
      } catch (RefusalException e) {
        results.add(e.getRefusal());
      }
    }

    private ContentKindCache.@Nullable Entry findKind(Command.AttemptCommand command) {
      ContentKindCache.Entry kind = null;
      if (command instanceof Command.Open open) {
        openedKinds.putIfAbsent(open.attempt(), ContentKind.of(open.contentType()));
        kindCache.removeKind(open.attempt());
      } else if (command instanceof Command.Append) {
        kind = kindCache.findEntry(command.attempt());
        if (kind == null) {
          unknownStreams.computeIfAbsent(command.stream(), unused -> new ArrayList<>());
        }
      }
      return kind;
    }

    /** Must follow the last {@link #addCommand}. */
    @SuppressWarnings("ReferenceEquality")
    void enableStreaming() {
      resultStream = new BatchResultStream(exchange, results);
      for (int index = 0; index < results.size(); index++) {
        if (results.get(index) != UNANSWERED) {
          resultStream.markReady(index);
        }
      }
    }

    void start() {
      if (steps.isEmpty()) {
        reportIfComplete();
        return;
      }
      exchange.checkClusterAdmission(Lists.transform(steps, Step::command));
      for (Step step : steps) {
        List<Step> waitingSteps = unknownStreams.get(step.command().stream());
        if (waitingSteps == null) {
          sendCommand(step);
        } else {
          waitingSteps.add(step);
        }
      }
      unknownStreams.forEach(this::sendAfterDescription);
    }

    /** A single cluster request needs no call, because the channel applies the same timeout. */
    void scheduleTimeout() {
      if (!timeoutScheduled) {
        timeoutScheduled = true;
        exchange.scheduleTimeoutResponse(deadlineNanos, this::reportResults);
      }
    }

    private void sendAfterDescription(String stream, List<Step> waitingSteps) {
      kindCache.describeStream(
          stream,
          exchange.getCaller(),
          exchange.trackClusterRequest(
              new Query.Describe(stream),
              response -> {
                descriptions.put(stream, response);
                exchange.runHandler(
                    () -> {
                      scheduleTimeout();
                      waitingSteps.forEach(this::sendCommand);
                    });
              }));
    }

    private void sendCommand(Step step) {
      try {
        if (step.command() instanceof Command.Append append) {
          ContentKind kind =
              step.cachedKind() != null
                  ? step.cachedKind().getKind()
                  : findDescribedKind(append.attempt());
          if (kind == null) {
            refuseAppend(step, append);
            return;
          }
          exchange.forwardRequest(
              AttemptCommandParser.decodeRecords(append, kind),
              response -> setResult(step, kind, response));
        } else {
          exchange.forwardRequest(step.command(), response -> setResult(step, null, response));
        }
      } catch (RefusalException e) {
        setResult(step, null, e.getRefusal());
      }
    }

    /**
     * Gets the leader's refusal without sending the records. Their kind is unknown, because an open
     * that follows the description may set another content type.
     */
    private void refuseAppend(Step step, Command.Append append) {
      Response notOpen =
          new Response.Refused(
              ErrorCode.NOT_OPEN,
              "attempt %s on stream '%s' had not been opened when the append arrived"
                  .formatted(append.attempt().epoch(), append.stream()));
      exchange.forwardRequest(
          new Command.Append(append.attempt(), append.sequence(), RecordBatch.EMPTY),
          response ->
              setResult(step, null, response instanceof Response.Refused ? response : notOpen));
    }

    /** Returns null if the attempt is not open, and this batch does not open it. */
    private @Nullable ContentKind findDescribedKind(AttemptId attempt) {
      Response response = requireNonNull(descriptions.get(attempt.stream()));
      // If the attempt is not open yet, its append succeeds only after this batch's open has.
      ContentKind openedKind = openedKinds.get(attempt);
      if (response instanceof Response.Refused refusal
          && (openedKind == null || refusal.code() != ErrorCode.STREAM_NOT_FOUND)) {
        throw new RefusalException(refusal);
      }
      String contentType = ContentKindCache.findContentType(attempt, response);
      return contentType == null ? openedKind : ContentKind.of(contentType);
    }

    private void setResult(Step step, @Nullable ContentKind kind, Response response) {
      if (kind != null && !(response instanceof Response.Refused)) {
        if (step.cachedKind() != null) {
          step.cachedKind().renewLifetime();
        } else {
          kindCache.putKind(step.command().attempt(), kind);
        }
      }
      results.set(step.index(), admitResult(response));
      answeredStepCount++;
      if (resultStream != null && answeredStepCount < steps.size()) {
        resultStream.markReady(step.index());
      }
      reportIfComplete();
    }

    /** Returns {@code response}, or a retryable refusal if its list of attempts does not fit. */
    private Response admitResult(Response response) {
      long sizeBytes = ResponseSize.estimateBytes(response);
      if (sizeBytes == 0) {
        return response;
      }
      if (listedBytes >= MAX_LISTED_BYTES || !exchange.tryAdmitOutput(listedBytes + sizeBytes)) {
        return ResponseSize.getReplacement(response);
      }
      listedBytes += sizeBytes;
      exchange.reserveOutputUntilFinished(sizeBytes);
      return response;
    }

    private void reportIfComplete() {
      if (answeredStepCount == steps.size()) {
        reportResults();
      }
    }

    private void reportResults() {
      if (resultStream != null && resultStream.hasStarted()) {
        resultStream.finish();
      } else {
        onResults.accept(results);
      }
    }
  }
}
