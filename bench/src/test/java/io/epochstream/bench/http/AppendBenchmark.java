package io.epochstream.bench.http;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.epochstream.client.AttemptWriter;
import io.epochstream.protocol.Epoch;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/**
 * Compares the CPU time of appends by transport, on a running cluster. Each writer appends a record
 * of 110 bytes every 20 ms, and all records are read back. An HTTP append's latency counts from its
 * scheduled time.
 *
 * <p>Arguments: the URLs of all nodes, and then runs such as {@code binary:40}, {@code http:400} or
 * {@code typescript:400}, where the number counts writers. {@code http} sends one request per
 * record. {@code typescript} runs one process per node, and needs the built package in the working
 * directory's {@code typescript/}.
 */
final class AppendBenchmark {
  private static final int RECORD_COUNT = 250;
  private static final int RECORD_GAP_MS = 20;

  private final BenchmarkCluster cluster;
  private final Histogram ackMicros = new ConcurrentHistogram(3);

  private interface Writer {
    void runWriter(int writerIndex) throws Exception;
  }

  private AppendBenchmark(BenchmarkCluster cluster) {
    this.cluster = cluster;
  }

  public static void main(String[] arguments) throws Exception {
    try (BenchmarkCluster cluster = new BenchmarkCluster(arguments[0])) {
      for (String run : List.of(arguments).subList(1, arguments.length)) {
        String[] parts = run.split(":", 2);
        new AppendBenchmark(cluster).measureRun(parts[0], Integer.parseInt(parts[1]));
      }
    }
  }

  private void measureRun(String transport, int writerCount) throws Exception {
    String prefix = "append/" + System.nanoTime() + "/";
    double startCpuSeconds = cluster.getServerCpuSeconds();
    long startNanos = System.nanoTime();
    switch (transport) {
      case "binary" -> runWriters(writerCount, index -> writeBinary(prefix + index));
      case "http" -> runWriters(writerCount, index -> writeHttp(prefix + index, index));
      case "typescript" ->
          runWriters(cluster.getNodeCount(), index -> runTypeScript(prefix, writerCount, index));
      default -> throw new IllegalArgumentException("unknown transport " + transport);
    }
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    double cpuSeconds = cluster.getServerCpuSeconds() - startCpuSeconds;
    for (int index = 0; index < writerCount; index++) {
      cluster.checkPages(prefix + index, RECORD_COUNT);
    }
    int appendCount = writerCount * RECORD_COUNT;
    System.out.printf(
        "%s, %d writers: %.1f s for a 5 s schedule, %.0f us of server CPU per append%s%n",
        transport,
        writerCount,
        seconds,
        cpuSeconds * 1e6 / appendCount,
        transport.equals("binary") ? "" : formatLatency(appendCount));
  }

  private String formatLatency(int appendCount) {
    long ackCount = ackMicros.getTotalCount();
    checkState(
        ackCount == appendCount,
        "%s appends were acknowledged, expected %s",
        ackCount,
        appendCount);
    return ", acknowledgement p50 %.1f ms, p99 %.1f ms"
        .formatted(
            ackMicros.getValueAtPercentile(50) / 1e3, ackMicros.getValueAtPercentile(99) / 1e3);
  }

  private static void runWriters(int writerCount, Writer writer) throws Exception {
    ExecutorService threads = Executors.newCachedThreadPool();
    List<Future<?>> results = new ArrayList<>();
    IntStream.range(0, writerCount)
        .forEach(
            index ->
                results.add(
                    threads.submit(
                        () -> {
                          writer.runWriter(index);
                          return null;
                        })));
    threads.shutdown();
    for (Future<?> result : results) {
      result.get();
    }
  }

  private void writeBinary(String stream) {
    AttemptWriter writer =
        cluster.getClient().openAttempt(stream, new Epoch(0, 1, 1), Instant.now());
    long startNanos = chooseStartNanos();
    for (int sequence = 0; sequence < RECORD_COUNT; sequence++) {
      waitForRecord(startNanos, sequence);
      writer.append(BenchmarkCluster.createRecord(sequence));
    }
    writer.prepareAndClose();
    writer.commit();
  }

  private void writeHttp(String stream, int nodeIndex) throws IOException {
    String attempt = "{\"stream\":\"" + stream + "\",\"epoch\":[0,1,1],\"writer\":\"w\"";
    cluster.postOperation(
        nodeIndex, "open", attempt + ",\"startedAtMs\":" + System.currentTimeMillis() + "}");
    long startNanos = chooseStartNanos();
    for (int sequence = 0; sequence < RECORD_COUNT; sequence++) {
      waitForRecord(startNanos, sequence);
      String record = BenchmarkCluster.createRecord(sequence);
      cluster.postOperation(
          nodeIndex,
          "append",
          attempt + ",\"sequence\":" + sequence + ",\"records\":[" + record + "]}");
      ackMicros.recordValue(
          TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - getDueNanos(startNanos, sequence)));
    }
    cluster.postOperation(
        nodeIndex, "prepare", attempt + ",\"close\":true,\"recordCount\":" + RECORD_COUNT + "}");
    cluster.postOperation(nodeIndex, "commit", attempt + "}");
  }

  private static long chooseStartNanos() {
    return System.nanoTime()
        + ThreadLocalRandom.current().nextLong(TimeUnit.MILLISECONDS.toNanos(RECORD_GAP_MS));
  }

  private static void waitForRecord(long startNanos, long sequence) {
    long dueNanos = getDueNanos(startNanos, sequence);
    while (dueNanos - System.nanoTime() > 0) {
      LockSupport.parkNanos(dueNanos - System.nanoTime());
    }
  }

  private static long getDueNanos(long startNanos, long sequence) {
    return startNanos + TimeUnit.MILLISECONDS.toNanos(sequence * RECORD_GAP_MS);
  }

  /** Runs the writers that use the node {@code nodeIndex}. */
  private void runTypeScript(String prefix, int writerCount, int nodeIndex) throws Exception {
    List<String> command =
        new ArrayList<>(
            List.of(
                "node",
                "typescript/test/support/append-load.js",
                cluster.getUrl(nodeIndex),
                prefix));
    IntStream.of(nodeIndex, cluster.getNodeCount(), writerCount, RECORD_COUNT, RECORD_GAP_MS)
        .forEach(value -> command.add(Integer.toString(value)));
    ProcessBuilder builder =
        new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT);
    builder
        .environment()
        .put("NODE_EXTRA_CA_CERTS", System.getenv().getOrDefault("EPOCHSTREAM_TLS_CA", ""));
    Process process = builder.start();
    process.inputReader(UTF_8).lines().mapToLong(Long::parseLong).forEach(ackMicros::recordValue);
    int exitCode = process.waitFor();
    checkState(exitCode == 0, "%s exited with %s", command, exitCode);
  }
}
