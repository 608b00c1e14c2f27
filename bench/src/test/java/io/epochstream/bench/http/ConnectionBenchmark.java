package io.epochstream.bench.http;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.util.concurrent.Futures;
import io.epochstream.client.AttemptWriter;
import io.epochstream.protocol.Epoch;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.time.Instant;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;

/**
 * Measures the CPU time of a new SSE connection, from its accept to its close, on a running
 * cluster. In each run, all readers connect to the first node at once, as after a machine's
 * failure. Each one checks the one record of its own stream.
 *
 * <p>Arguments: the URLs of all nodes, and then the reader count of each run.
 */
final class ConnectionBenchmark {
  private static final int THREAD_COUNT = 64;

  /** The time for the node to handle the closes. */
  private static final int CLOSE_DELAY_MS = 500;

  private final BenchmarkCluster cluster;
  private final ExecutorService threads;
  private final String prefix = "connection/" + System.nanoTime() + "/";

  private interface Task<T> {
    T runTask(int readerIndex) throws IOException;
  }

  private ConnectionBenchmark(BenchmarkCluster cluster, ExecutorService threads) {
    this.cluster = cluster;
    this.threads = threads;
  }

  public static void main(String[] arguments) throws Exception {
    List<Integer> readerCounts = Arrays.stream(arguments).skip(1).map(Integer::valueOf).toList();
    ExecutorService threads = Executors.newFixedThreadPool(THREAD_COUNT);
    try (BenchmarkCluster cluster = new BenchmarkCluster(arguments[0])) {
      ConnectionBenchmark benchmark = new ConnectionBenchmark(cluster, threads);
      benchmark.runTasks(Collections.max(readerCounts), benchmark::writeStream);
      for (int readerCount : readerCounts) {
        benchmark.measureRun(readerCount);
      }
    } finally {
      threads.shutdownNow();
    }
  }

  private void measureRun(int readerCount) throws Exception {
    double startCpuSeconds = cluster.getNodeCpuSeconds(0);
    long startNanos = System.nanoTime();
    List<Socket> sockets = runTasks(readerCount, this::connectReader);
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    for (Socket socket : sockets) {
      socket.close();
    }
    Thread.sleep(CLOSE_DELAY_MS);
    double cpuSeconds = cluster.getNodeCpuSeconds(0) - startCpuSeconds;
    System.out.printf(
        "%d readers: %.2f s until all had their record, %.0f us of the node's CPU per connection%n",
        readerCount, seconds, cpuSeconds * 1e6 / readerCount);
  }

  private String writeStream(int readerIndex) {
    String stream = prefix + readerIndex;
    AttemptWriter writer =
        cluster.getClient().openAttempt(stream, new Epoch(0, 1, 1), Instant.now());
    writer.append(BenchmarkCluster.createRecord(readerIndex));
    writer.prepare();
    writer.commit();
    return stream;
  }

  private Socket connectReader(int readerIndex) throws IOException {
    Socket socket = cluster.sendOnNewConnection("/v1/events?stream=" + prefix + readerIndex);
    var lines = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
    String line = lines.readLine();
    checkState("HTTP/1.1 200 OK".equals(line), "reader %s got the status %s", readerIndex, line);
    while (line != null && !line.startsWith("data: ")) {
      line = lines.readLine();
    }
    checkState(
        line != null && line.contains("[" + BenchmarkCluster.createRecord(readerIndex) + "]"),
        "reader %s got the event %s",
        readerIndex,
        line);
    return socket;
  }

  private <T> List<T> runTasks(int readerCount, Task<T> task) {
    List<Future<T>> results =
        IntStream.range(0, readerCount)
            .mapToObj(index -> threads.submit(() -> task.runTask(index)))
            .toList();
    return results.stream().map(Futures::getUnchecked).toList();
  }
}
