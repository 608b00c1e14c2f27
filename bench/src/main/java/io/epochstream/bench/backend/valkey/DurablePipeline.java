package io.epochstream.bench.backend.valkey;

import static com.google.common.base.Preconditions.checkState;

import io.epochstream.protocol.Command;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import io.epochstream.runtime.netty.NettyEventLoop;
import io.netty.handler.codec.redis.IntegerRedisMessage;
import io.netty.handler.codec.redis.RedisMessage;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Sends commands to one primary in batches that each end with {@code WAITAOF}, and holds their
 * responses until that confirms the sync on the primary and one replica. One batch is in flight,
 * because {@code WAITAOF} blocks the connection anyway, so batches grow with the load. The workers'
 * buffer budgets bound the queue. Confined to one event loop.
 */
final class DurablePipeline {
  /** The least time between two batches. Each batch costs three syncs and a round trip. */
  private static final long BATCH_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private final NettyEventLoop loop;
  private final ValkeyConnection connection;
  private final AppendMerger merger = new AppendMerger(this::encodeAppend);

  /** The part of the merge window that precedes an append's wait for the next batch. */
  private final long holdNanos;

  private boolean idle = true;
  private List<Call> queuedCalls = new ArrayList<>();
  private List<Call> sentCalls = List.of();
  private final List<Response> responses = new ArrayList<>();
  private long nextBatchNanos;

  private record Call(Function<RedisMessage, Response> decoder, Consumer<Response> callback) {}

  /** Valkey has no failover here, so a failed connection ends the run. */
  DurablePipeline(NettyEventLoop loop, URI primary, long mergeWindowNanos) {
    this.loop = loop;
    holdNanos = Math.max(0, mergeWindowNanos - BATCH_INTERVAL_NANOS);
    nextBatchNanos = loop.nanoTime();
    connection =
        new ValkeyConnection(
            loop,
            primary,
            this::handleReply,
            detail -> {
              throw new IllegalStateException(detail);
            });
  }

  /** Queues a call, and returns the connection, to which the caller adds exactly one command. */
  ValkeyConnection startCall(
      Function<RedisMessage, Response> decoder, Consumer<Response> callback) {
    queuedCalls.add(new Call(decoder, callback));
    scheduleBatch();
    return connection;
  }

  /** Queues {@code append}, which first waits for more records of its attempt. */
  void addAppend(Command.Append append, Consumer<Response> callback) {
    merger.addAppend(append, callback, loop.nanoTime());
    scheduleBatch();
  }

  /** Ends that wait for {@code writer}, whose next call then follows its appends. */
  void releaseAppend(String writer) {
    merger.releaseAppend(writer);
  }

  private void encodeAppend(Command.Append append, Consumer<Response> callback) {
    RecordBatch records = append.records();
    long endSequence = append.sequence() + records.getRecordCount();
    startCall(reply -> Replies.decodeAppend(endSequence, reply), callback).startCommand(6);
    connection.addArgument("XADD");
    connection.addArgument("s:" + append.attempt().writer());
    connection.addArgument("NOMKSTREAM");
    connection.addArgument("1-" + endSequence);
    connection.addArgument("r");
    connection.addArgument(records.getArray(), records.getArrayOffset(), records.getSizeBytes());
  }

  private void scheduleBatch() {
    if (idle) {
      idle = false;
      loop.schedule(nextBatchNanos - loop.nanoTime(), this::sendBatch);
    }
  }

  private void sendBatch() {
    nextBatchNanos = loop.nanoTime() + BATCH_INTERVAL_NANOS;
    merger.releaseAppendsStartedBy(loop.nanoTime() - holdNanos);
    if (queuedCalls.isEmpty()) {
      finishBatch();
      return;
    }
    sentCalls = queuedCalls;
    queuedCalls = new ArrayList<>();
    // Each wait asks the replicas for their offsets once, and they answer before they sync. Alone,
    // WAITAOF would then stall until their next periodic report, for up to a second.
    connection.addCommand("WAIT", "1", "0");

    connection.flushCommands();
  }

  private void handleReply(RedisMessage reply) {
    if (responses.size() < sentCalls.size()) {
      responses.add(sentCalls.get(responses.size()).decoder().apply(reply));
      return;
    }
    if (reply instanceof IntegerRedisMessage) {
      // Valkey 9.1 sometimes leaves a command that is pipelined behind WAIT unparsed.
      connection.sendCommandFirst("WAITAOF", "1", "1", "0");
      return;
    }
    checkState(
        Replies.getInteger(reply, 0) == 1 && Replies.getInteger(reply, 1) >= 1,
        "WAITAOF confirmed too few syncs: %s",
        Replies.getElements(reply));
    for (int i = 0; i < sentCalls.size(); i++) {
      sentCalls.get(i).callback().accept(responses.get(i));
    }
    sentCalls = List.of();
    responses.clear();
    finishBatch();
  }

  private void finishBatch() {
    idle = true;
    if (!queuedCalls.isEmpty() || !merger.isEmpty()) {
      scheduleBatch();
    }
  }
}
