package io.epochstream.testkit.simulation;

import static com.google.common.base.Preconditions.checkState;

import io.epochstream.client.cluster.Caller;
import io.epochstream.client.cluster.ChannelOptions;
import io.epochstream.client.cluster.ClusterChannel;
import io.epochstream.client.cluster.RoutingChannel;
import io.epochstream.client.tail.TailEvent;
import io.epochstream.client.tail.TailHub;
import io.epochstream.client.tail.TailListener;
import io.epochstream.client.tail.TailPosition;
import io.epochstream.client.tail.TailView;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import io.epochstream.runtime.Cancellable;
import io.epochstream.runtime.EventLoop;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * Checks that no read loses its stream to a TTL. Each stream has one reader, which is a tail or a
 * page read just before the deadline. No other request observes the stream, so the reader must find
 * it however long the faults delay its requests.
 */
final class ReaderExpiryWorkload {
  private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long MIN_TTL_MS = 100;
  private static final long MAX_TTL_MS = 3_000;
  private static final long MIN_READ_LEAD_MS = 10;
  private static final long MAX_TAIL_MS = 15_000;

  /** A leader commits an expiry that nobody observes only after this long. */
  private static final long UNOBSERVED_NANOS = TimeUnit.SECONDS.toNanos(60);

  private final SimulatedCluster cluster;
  private final EventLoop loop;
  private final ClusterChannel channel;
  private final TailHub tails;
  private int streamCount;
  private int runningCount;
  private boolean stopping;

  ReaderExpiryWorkload(SimulatedCluster cluster) {
    this.cluster = cluster;
    SimulatedClient client = cluster.addClient("expiry-reader");
    loop = client.loop;
    // A tail that fails is no longer one read.
    channel =
        new RoutingChannel(
            loop,
            client.network,
            cluster.seeds,
            ChannelOptions.DEFAULT.withSubscriptionTimeout(Duration.ofMinutes(1)));
    tails = new TailHub(loop, channel);
    loop.execute(this::runRound);
  }

  void requestStop() {
    stopping = true;
  }

  boolean isStopped() {
    return stopping && runningCount == 0;
  }

  private void runRound() {
    if (stopping) {
      return;
    }
    String stream = ExpiryWorkload.STREAM_PREFIX + "read/" + streamCount++;
    long ttlMs = cluster.scheduler.drawLogUniform(MIN_TTL_MS, MAX_TTL_MS);
    Caller caller = channel.createCaller();
    Cancellable tail = loop.getRandom().nextBoolean() ? startTail(stream) : null;
    runningCount++;
    channel.send(
        new Command.Create(
            stream, "text/plain", new Expiry(ttlMs, Expiry.UNSET), RecordBatch.EMPTY, false),
        response -> {
          if (tail != null) {
            loop.schedule(
                TimeUnit.MILLISECONDS.toNanos(loop.getRandom().nextLong(MAX_TAIL_MS)),
                () -> {
                  tail.cancel();
                  runningCount--;
                });
          } else if (response instanceof Response.Written) {
            scheduleRead(stream, caller.issuedNanos() + TimeUnit.MILLISECONDS.toNanos(ttlMs));
          } else {
            runningCount--;
          }
        });
    loop.schedule(INTERVAL_NANOS, this::runRound);
  }

  private void scheduleRead(String stream, long earliestDeadlineNanos) {
    long leadMs = cluster.scheduler.drawLogUniform(MIN_READ_LEAD_MS, MIN_TTL_MS);
    long issuedNanos = earliestDeadlineNanos - TimeUnit.MILLISECONDS.toNanos(leadMs);
    // If the response to the create is late, so is the read, as after a stall of its caller.
    loop.schedule(Math.max(0, issuedNanos - loop.nanoTime()), () -> readPage(stream, issuedNanos));
  }

  private void readPage(String stream, long issuedNanos) {
    channel.send(
        new Query.Read(stream, 0, 0, 1),
        Caller.issuedAt(issuedNanos),
        response -> {
          runningCount--;
          if (response instanceof Response.Records) {
            cluster.trace.countEvent("expiry: a read was in time", 1);
          } else {
            checkState(
                ((Response.Refused) response).code().isRetryable()
                    || loop.nanoTime() - issuedNanos >= UNOBSERVED_NANOS,
                "violation: a read of %s that was issued within its TTL got %s",
                stream,
                response);
          }
        });
  }

  private Cancellable startTail(String stream) {
    long startNanos = loop.nanoTime();
    TailListener listener =
        new TailListener() {
          @Override
          public void onEvent(TailEvent event) {
            checkTail(!(event instanceof TailEvent.End), event);
          }

          @Override
          public void onFailure(Response.Refused refusal) {
            checkTail(refusal.code().isRetryable(), refusal);
          }

          private void checkTail(boolean isValid, Object result) {
            checkState(
                isValid || loop.nanoTime() - startNanos >= UNOBSERVED_NANOS,
                "violation: the tail of %s got %s",
                stream,
                result);
          }
        };
    return tails.openCursor(stream, TailView.COMMITTED, TailPosition.START, listener);
  }
}
