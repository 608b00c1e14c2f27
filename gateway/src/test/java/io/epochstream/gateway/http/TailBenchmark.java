package io.epochstream.gateway.http;

import com.google.common.net.HostAndPort;
import io.epochstream.client.cluster.ClusterChannel;
import io.epochstream.gateway.flush.FlushScheduler;
import io.epochstream.gateway.http.connection.HttpSettings;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.Limits;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Request;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamChange;
import io.epochstream.protocol.StreamInfo;
import io.epochstream.runtime.Cancellable;
import io.epochstream.runtime.CpuPressure;
import io.epochstream.runtime.netty.NettyEventLoop;
import io.epochstream.runtime.netty.PortListener;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/**
 * Measures one gateway loop from {@code onChange} to loopback sockets, without a cluster.
 *
 * <p>Arguments: readers, streams, the mean gap between a stream's records in ms, and record bytes.
 * Changes reach the loop every 5 ms, as they do from a shard.
 */
final class TailBenchmark implements ClusterChannel {
  private static final long BATCH_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
  private static final long ROUND_NANOS = TimeUnit.SECONDS.toNanos(4);
  private static final int CONNECT_ROUND_COUNT = 3;

  private final NettyEventLoop loop = new NettyEventLoop("io");
  private final Map<String, Subscriber> subscribers = new HashMap<>();

  private static final class Source {
    final Subscriber subscriber;
    long dueNanos;
    long sequence;

    Source(Subscriber subscriber) {
      this.subscriber = subscriber;
    }
  }

  public static void main(String[] arguments) throws Exception {
    int[] values = Arrays.stream(arguments).mapToInt(Integer::parseInt).toArray();
    new TailBenchmark()
        .runRounds(values[0], values[1], TimeUnit.MILLISECONDS.toNanos(values[2]), values[3]);
  }

  private void runRounds(int readerCount, int streamCount, long gapNanos, int recordBytes)
      throws Exception {
    HttpGateway gateway =
        new HttpGateway(
            loop,
            new FlushScheduler(loop),
            new CpuPressure(loop.nanoTime()),
            this,
            this,
            HttpSettings.withLimits(Limits.DEFAULT));
    int port =
        PortListener.bind(
                new NettyEventLoop("accept"),
                HostAndPort.fromParts("127.0.0.1", 0),
                service ->
                    new PortListener.Endpoint(
                        loop, socket -> gateway.installHandlers(socket.pipeline())))
            .getPort();
    TimedReaders readers = new TimedReaders(port);
    long connectNanos = 0;
    long heapBytes = 0;
    for (int round = 0; round < CONNECT_ROUND_COUNT; round++) {
      connectNanos = -getCpuNanos();
      readers.closeSockets();
      while (CompletableFuture.supplyAsync(gateway::getConnectionCount, loop).join() > 0) {
        Thread.sleep(10);
      }
      heapBytes = -measureHeapBytes();
      readers.connectSockets(readerCount, streamCount);
      connectNanos += getCpuNanos();
      heapBytes += measureHeapBytes();
    }
    List<Source> sources =
        CompletableFuture.supplyAsync(
                () -> subscribers.values().stream().map(Source::new).toList(), loop)
            .join();
    String result = "";
    for (int round = 0; round < 2; round++) {
      long cpuNanos = -getCpuNanos();
      long eventCount = stageRecords(sources, gapNanos, recordBytes) * (readerCount / streamCount);
      result = readers.awaitEvents(eventCount);
      result =
          "%.2f us per event, %s".formatted((cpuNanos + getCpuNanos()) / 1e3 / eventCount, result);
    }
    System.out.printf(
        "%s; %.0f us per reconnect; %d B of heap per connection, both ends%n",
        result, connectNanos / 1e3 / readerCount, heapBytes / readerCount);
  }

  /** Stages records for one round, and returns their number. */
  private long stageRecords(List<Source> sources, long gapNanos, int recordBytes) {
    SplittableRandom random = new SplittableRandom(1);
    long startNanos = System.nanoTime();
    sources.forEach(source -> source.dueNanos = startNanos + random.nextLong(gapNanos));
    PriorityQueue<Source> queue =
        new PriorityQueue<>(Comparator.comparingLong(source -> source.dueNanos));
    queue.addAll(sources);
    long recordCount = 0;
    for (long endNanos = startNanos;
        endNanos < startNanos + ROUND_NANOS;
        endNanos += BATCH_INTERVAL_NANOS) {
      LockSupport.parkNanos(endNanos - System.nanoTime());
      List<Runnable> batch = new ArrayList<>();
      while (queue.element().dueNanos < endNanos) {
        Source source = queue.remove();
        Subscriber subscriber = source.subscriber;
        byte[] record = TimedReaders.createRecord(source.sequence, recordBytes);
        var change =
            new StreamChange.Staged(
                "workflow",
                new Epoch(0, 12, 1),
                source.sequence++,
                RecordBatch.of(List.of(record)));
        batch.add(() -> subscriber.onChange(change));
        source.dueNanos += random.nextLong(gapNanos * 2 / 3, gapNanos * 4 / 3);
        queue.add(source);
      }
      recordCount += batch.size();
      if (!batch.isEmpty()) {
        loop.execute(() -> batch.forEach(Runnable::run));
      }
    }
    return recordCount;
  }

  private static long getCpuNanos() {
    return Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().matches("(io|accept)-.*"))
        .mapToLong(thread -> ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.getId()))
        .sum();
  }

  private static long measureHeapBytes() {
    ManagementFactory.getMemoryMXBean().gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }

  @Override
  public void send(Request request, Consumer<Response> callback) {
    loop.execute(
        () ->
            callback.accept(
                new Response.Described(describeStream(((Query.Describe) request).stream()))));
  }

  @Override
  public Cancellable subscribe(String stream, boolean provisional, Subscriber subscriber) {
    subscribers.put(stream, subscriber);
    loop.execute(
        () -> subscriber.onChange(new StreamChange.Snapshot(describeStream(stream), List.of())));
    return () -> subscribers.remove(stream);
  }

  private static StreamInfo describeStream(String name) {
    return new StreamInfo(name, 1, "application/json", 0, 0, false, null, Expiry.NEVER, "", 0, 0);
  }

  @Override
  public void close() {
    subscribers.clear();
  }
}
