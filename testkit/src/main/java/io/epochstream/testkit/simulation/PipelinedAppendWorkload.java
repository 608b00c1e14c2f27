package io.epochstream.testkit.simulation;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Comparators;
import io.epochstream.client.cluster.ChannelOptions;
import io.epochstream.client.cluster.ClusterChannel;
import io.epochstream.client.cluster.RoutingChannel;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.PlainProducer;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import io.epochstream.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Issues the plain appends of one stream, then reads and deletes the stream, and repeats that with
 * the next name. The appends are pipelined, or each follows the result of the previous one on
 * another channel. They must be stored in call order, even those with an unknown result, and a
 * command with a definite refusal must have had no effect.
 */
final class PipelinedAppendWorkload {
  private static final String CONTENT_TYPE = "text/plain";
  private static final int APPEND_COUNT = 12;
  private static final long MAX_GAP_NANOS = 4_000_000;
  private static final long RETRY_DELAY_NANOS = 50_000_000;

  private final EventLoop loop;
  private final ClusterChannel channel;
  private final ClusterChannel otherChannel;

  /** The results of the current stream's appends, by call index, which is also the record. */
  private final Map<Integer, Response> results = new TreeMap<>();

  private boolean pipelining;
  private int streamCount;
  private String stream = "";

  /** The number of appends in each producer epoch, or 0 for appends without a producer. */
  private int appendsPerEpoch;

  private boolean stopping;
  private boolean stopped;

  PipelinedAppendWorkload(SimulatedCluster cluster, SimulatedClient writer) {
    loop = writer.loop;
    // The wait limit is for one command, and these also wait for their predecessors.
    channel = new RoutingChannel(loop, writer.network, cluster.seeds, ChannelOptions.DEFAULT);
    otherChannel =
        new RoutingChannel(
            loop,
            writer.network,
            cluster.seeds,
            ChannelOptions.DEFAULT.withRequestTimeout(Duration.ofMillis(300)));
    loop.execute(this::createStream);
  }

  /** Stops once the current stream has been checked. */
  void requestStop() {
    stopping = true;
  }

  boolean isStopped() {
    return stopped;
  }

  private void createStream() {
    if (stopping) {
      stopped = true;
      channel.close();
      otherChannel.close();
      return;
    }
    stream = "pipelined/" + streamCount++;
    appendsPerEpoch = loop.getRandom().nextInt(3) * APPEND_COUNT / 2;
    pipelining = loop.getRandom().nextBoolean();
    results.clear();
    channel.send(
        new Command.Create(stream, CONTENT_TYPE, Expiry.NEVER, RecordBatch.EMPTY, false),
        response -> {
          if (response instanceof Response.Written written) {
            checkState(!written.duplicate(), "violation: the only create got %s", response);
            sendAppend(0);
          } else {
            loop.schedule(RETRY_DELAY_NANOS, this::createStream);
          }
        });
  }

  private void sendAppend(int index) {

    boolean isLast = index == APPEND_COUNT - 1;
    RecordBatch records = RecordBatch.ofStrings(Integer.toString(index));
    ClusterChannel sender = pipelining || index % 2 == 1 ? channel : otherChannel;
    sender.send(
        new Command.PlainAppend(stream, CONTENT_TYPE, records, isLast, null, findProducer(index)),
        response -> {
          results.put(index, response);

          if (results.size() == APPEND_COUNT) {
            readStream();
          } else if (!pipelining) {
            sendAppend(index + 1);
          }
        });
    if (pipelining && !isLast) {
      loop.schedule(loop.getRandom().nextLong(MAX_GAP_NANOS), () -> sendAppend(index + 1));
    }
  }

  private @Nullable PlainProducer findProducer(int index) {
    return appendsPerEpoch == 0
        ? null
        : new PlainProducer("writer", index / appendsPerEpoch, index % appendsPerEpoch);
  }

  private void readStream() {
    channel.send(
        new Query.Read(stream, 0, 0, 1 << 16),
        response -> {
          if (response instanceof Response.Records page) {
            checkRecords(page);
            deleteStream(page.stream().incarnation());
          } else {
            checkState(isTransient(response), "violation: a read of %s got %s", stream, response);
            loop.schedule(RETRY_DELAY_NANOS, this::readStream);
          }
        });
  }

  private void checkRecords(Response.Records page) {
    List<Integer> stored = new ArrayList<>();
    page.ranges().stream()
        .flatMap(range -> range.records().toList().stream())
        .forEach(record -> stored.add(Integer.valueOf(new String(record, UTF_8))));
    checkState(
        Comparators.isInStrictOrder(stored, Comparator.naturalOrder()),
        "violation: %s stores its appends in the order %s",
        stream,
        stored);
    results.forEach(
        (index, result) ->
            checkState(
                (result instanceof Response.Refused refusal
                        && refusal.code() == ErrorCode.UNAVAILABLE)
                    || stored.contains(index) == (result instanceof Response.Written),
                "violation: %s stores %s, but append %s got %s",
                stream,
                stored,
                index,
                result));
  }

  private void deleteStream(long incarnation) {
    channel.send(
        new Command.Delete(stream, incarnation),
        response -> {
          checkState(
              response instanceof Response.Done || isTransient(response),
              "violation: the only delete of %s got %s",
              stream,
              response);
          createStream();
        });
  }

  private static boolean isTransient(Response response) {
    return response instanceof Response.Refused refusal
        && (refusal.code().isRetryable() || refusal.code() == ErrorCode.STORAGE_FULL);
  }
}
