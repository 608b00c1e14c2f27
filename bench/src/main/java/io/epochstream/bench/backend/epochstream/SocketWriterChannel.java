package io.epochstream.bench.backend.epochstream;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import io.epochstream.client.cluster.ChannelOptions;
import io.epochstream.client.cluster.ClusterChannel;
import io.epochstream.client.cluster.RoutingChannel;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Request;
import io.epochstream.protocol.Response;
import io.epochstream.runtime.Cancellable;
import io.epochstream.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Sends attempts as the TypeScript and Python clients do: over one WebSocket, with one operation of
 * each attempt in flight, and appends at the advised interval. What those clients send as single
 * HTTP requests, which is all else and the appends above a message's size, uses the binary
 * protocol.
 */
final class SocketWriterChannel implements ClusterChannel {
  /** Leaves room in a message for the other fields. */
  private static final int MAX_RECORD_BYTES = WriterSocket.MAX_MESSAGE_BYTES - 4096;

  private static final long TIMEOUT_NANOS = ChannelOptions.DEFAULT.requestTimeout().toNanos();
  private static final long MIN_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final int MAX_BACKOFF_DOUBLINGS = 5;

  private record Call(Command.AttemptCommand command, Consumer<Response> callback) {}

  private final EventLoop loop;
  private final ClusterChannel binaryChannel;
  private final Function<Runnable, WriterSocket> socketFactory;
  private final Map<AttemptId, Attempt> attempts = new HashMap<>();

  /** The attempts whose next operation joins the next message. */
  private final ArrayDeque<Attempt> readyAttempts = new ArrayDeque<>();

  private @Nullable WriterSocket socket;
  private @Nullable Cancellable intervalTimer;
  private boolean sendScheduled;
  private long lastSendNanos;
  private boolean closed;

  /** Each call of {@code socketFactory} connects to the next node, with a state listener. */
  SocketWriterChannel(
      EventLoop loop,
      ClusterChannel binaryChannel,
      Function<Runnable, WriterSocket> socketFactory) {
    this.loop = loop;
    this.binaryChannel = binaryChannel;
    this.socketFactory = socketFactory;
  }

  @Override
  public void send(Request request, Consumer<Response> callback) {
    if (closed || !(request instanceof Command.AttemptCommand command)) {
      binaryChannel.send(request, callback);
      return;
    }
    Attempt attempt = attempts.computeIfAbsent(command.attempt(), Attempt::new);
    attempt.calls.add(new Call(command, callback));
    if (attempt.calls.size() == 1) {
      attempt.markReady();
    } else if (attempt.inFlightCount == 0 && !(command instanceof Command.Append)) {
      flush();
    }
  }

  @Override
  public void flush() {
    if (!sendScheduled) {
      sendScheduled = true;
      loop.execute(this::sendReadyAttempts);
    }
  }

  private void sendReadyAttempts() {
    sendScheduled = false;
    if (intervalTimer != null) {
      intervalTimer.cancel();
      intervalTimer = null;
    }
    if (readyAttempts.isEmpty() || closed) {
      return;
    }
    if (socket == null || !socket.isUsable()) {
      socket = socketFactory.apply(this::onSocketChanged);
    }
    WriterSocket current = socket;
    if (current.isAccepted()) {
      while (!readyAttempts.isEmpty()) {
        readyAttempts.remove().sendOperation(current);
      }
      current.sendMessage();
      lastSendNanos = loop.nanoTime();
    }
  }

  private void onSocketChanged() {
    WriterSocket current = requireNonNull(socket);
    JsonNode failure = current.getFailure();
    if (failure != null && !current.isAccepted()) {
      for (int count = readyAttempts.size(); count > 0; count--) {
        Attempt attempt = readyAttempts.remove();
        attempt.inFlightCount = 1;
        attempt.handleResult(current, failure);
      }
    }
    flush();
  }

  @Override
  public Cancellable subscribe(String stream, boolean provisional, Subscriber subscriber) {
    return binaryChannel.subscribe(stream, provisional, subscriber);
  }

  @Override
  public void close() {
    closed = true;
    binaryChannel.close();
    if (socket != null) {
      socket.close();
    }
    loop.execute(
        () -> {
          List<Attempt> remaining = List.copyOf(attempts.values());
          remaining.forEach(attempt -> attempt.inFlightCount = attempt.calls.size());
          remaining.forEach(attempt -> attempt.finishCalls(command -> RoutingChannel.CLOSED));
        });
  }

  /** The unanswered calls of one attempt. */
  private final class Attempt {
    private final AttemptId id;
    private final ArrayDeque<Call> calls = new ArrayDeque<>(4);
    private byte @Nullable [] appendPrefix;

    /** How many of the first calls the current operation carries. */
    private int inFlightCount;

    private int failureCount;
    private long firstFailureNanos;
    private @Nullable WriterSocket unavailableSocket;

    Attempt(AttemptId id) {
      this.id = id;
    }

    void markReady() {
      readyAttempts.add(this);
      boolean isFirstAppend =
          calls.getFirst().command() instanceof Command.Append append && append.sequence() == 0;
      long delayNanos =
          socket == null || isFirstAppend || !(calls.getLast().command() instanceof Command.Append)
              ? 0
              : lastSendNanos + socket.getIntervalNanos() - loop.nanoTime();
      if (delayNanos <= 0) {
        flush();
      } else if (intervalTimer == null) {
        intervalTimer = loop.schedule(delayNanos, SocketWriterChannel.this::sendReadyAttempts);
      }
    }

    void sendOperation(WriterSocket target) {
      Command.AttemptCommand command = calls.getFirst().command();
      inFlightCount = 1;
      if (!(command instanceof Command.Append append)) {
        target.addOperation(
            OperationLines.encodeCommand(command), result -> handleResult(target, result));
      } else if (append.records().getSizeBytes() > MAX_RECORD_BYTES) {
        binaryChannel.send(append, response -> finishCalls(unused -> response));
      } else {
        List<RecordBatch> batches = collectAdjacentRecords(append.sequence());
        inFlightCount = batches.size();
        if (appendPrefix == null) {
          appendPrefix = OperationLines.encodeAppendPrefix(id);
        }
        target.addOperation(
            OperationLines.encodeAppend(appendPrefix, append.sequence(), batches),
            result -> handleResult(target, result));
      }
    }

    private List<RecordBatch> collectAdjacentRecords(long firstSequence) {
      List<RecordBatch> batches = new ArrayList<>(2);
      long sequence = firstSequence;
      int sizeBytes = 0;
      for (Call call : calls) {
        if (!(call.command() instanceof Command.Append append) || append.sequence() != sequence) {
          break;
        }
        sizeBytes += append.records().getSizeBytes();
        if (sizeBytes > MAX_RECORD_BYTES) {
          break;
        }
        sequence += append.records().getRecordCount();
        batches.add(append.records());
      }
      return batches;
    }

    void handleResult(WriterSocket source, JsonNode result) {
      ErrorCode code = result.has("code") ? OperationLines.decodeRefusal(result).code() : null;
      if (failureCount == 0) {
        firstFailureNanos = loop.nanoTime();
      }
      if (code == null
          || !code.isRetryable()
          || loop.nanoTime() - firstFailureNanos >= TIMEOUT_NANOS) {
        finishCalls(command -> OperationLines.decodeResult(command, result));
        return;
      }
      if (code == ErrorCode.UNAVAILABLE) {
        if (source.equals(unavailableSocket)) {
          source.retire();
        }
        unavailableSocket = source;
      }
      long backoffNanos = MIN_BACKOFF_NANOS << Math.min(failureCount++, MAX_BACKOFF_DOUBLINGS);
      loop.schedule(
          loop.getRandom().nextLong(backoffNanos / 2, backoffNanos),
          () -> {
            readyAttempts.add(this);
            flush();
          });
    }

    void finishCalls(Function<Command.AttemptCommand, Response> getResponse) {
      List<Call> finished = new ArrayList<>(inFlightCount);
      for (; inFlightCount > 0; inFlightCount--) {
        finished.add(calls.remove());
      }
      failureCount = 0;
      unavailableSocket = null;
      if (calls.isEmpty()) {
        attempts.remove(id, this);
      } else {
        markReady();
      }
      finished.forEach(call -> call.callback().accept(getResponse.apply(call.command())));
    }
  }
}
