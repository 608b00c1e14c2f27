package io.epochstream.audit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multimap;
import com.google.common.collect.TreeMultimap;
import com.google.common.math.Quantiles;
import io.epochstream.server.usage.ProcessUsage;
import io.epochstream.shard.state.ReplicaSettings;
import io.epochstream.testkit.cluster.NodeProcess;
import io.epochstream.testkit.fault.FaultInjector.Fault;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/** The memory of real nodes at sizes that take minutes. Each test prints its measurements. */
@EnabledIfSystemProperty(named = "audit.large", matches = "true")
@Timeout(value = 30, unit = TimeUnit.MINUTES)
class BoundedMemoryTest {
  private static final int STREAM_COUNT = 100;
  private static final int STALLED_READER_COUNT = 1000;
  private static final int TASK_COUNT = 200;
  private static final int RECORDS_PER_TASK = 10;
  private static final String PADDING = "x".repeat(5000);
  private static final int ATTEMPTS_PER_REQUEST = 500;
  private static final int LARGE_ATTEMPTS_PER_REQUEST = 5;

  /** Longer than an idle shard keeps applied changes unwritten. */
  private static final Duration SETTLING_TIME =
      Duration.ofMillis(2 * ReplicaSettings.DEFAULT.writeIntervalMs());

  /**
   * A shard that the background load keeps changing holds its write batch for 20 s, and the batch's
   * slabs then stay pooled for up to 40 s. Their size follows the recent write rate, and varies by
   * 15 MB.
   */
  private static final Duration HEAP_SETTLING_TIME = Duration.ofSeconds(65);

  private final ExecutorService executor = Executors.newCachedThreadPool();
  private AuditCluster cluster;
  private HttpApi api;
  private CheckedLoad load;

  /** The largest values over all nodes. */
  private record Memory(long liveHeapBytes, long residentBytes) {}

  @BeforeEach
  void startCluster(@TempDir Path directory) throws Exception {
    cluster = new AuditCluster(directory, 3);
    api = cluster.getApi();
    load = new CheckedLoad(cluster);
  }

  @AfterEach
  void stopCluster() throws Exception {
    try {
      load.stopAndVerify();
    } finally {
      executor.shutdownNow();
      cluster.close();
    }
  }

  @Test
  void millionAttemptsOverTenThousandRunsLeaveMemoryFlatAndTheFirstEpochRefused() throws Exception {
    assertFlatMemory(
        1_000_000,
        index -> new Attempt("chain", "workflow", index / 100, index % 100, 1, "writer"));
  }

  @Test
  void hundredThousandChildProducersLeaveMemoryFlatAndTheFirstEpochRefused() throws Exception {
    assertFlatMemory(100_000, index -> new Attempt("parent", "child-" + index, 0, 1, 1, "writer"));
  }

  @Test
  @Tag("latency")
  void thousandStalledReadersCostNoMemoryDuringOneGigabyteAndThenResume() throws Exception {
    List<Future<List<Long>>> liveReaders = new ArrayList<>();
    writeTasks(0, 1);
    for (int index = 0; index < STREAM_COUNT; index++) {
      BufferedReader tail = openTail(index, "committed");
      liveReaders.add(executor.submit(() -> readToEnd(tail)));
    }
    Queue<BufferedReader> stalledTails = new ConcurrentLinkedQueue<>();
    for (int index = 0; index < STALLED_READER_COUNT; index++) {
      stalledTails.add(
          openTail(
              index % STREAM_COUNT,
              index < STALLED_READER_COUNT / 2 ? "committed" : "provisional"));
    }

    writeTasks(1, TASK_COUNT / 2);
    Memory halfway = measureMemory("0.5 GB");
    // The third node reaches no peer meanwhile, and must keep its tails.
    Fault pause = cluster.pauseNodes(cluster.getNodes().subList(0, 2));
    try (pause) {
      Thread.sleep(1000);
    }
    writeTasks(TASK_COUNT / 2, TASK_COUNT);
    Memory end = measureMemory("1 GB");
    // Meanwhile the readers of each node have fallen behind by another 1.7 GB.
    assertThat(end.liveHeapBytes() - halfway.liveHeapBytes()).isLessThan(16 << 20);
    assertThat(end.residentBytes() - halfway.residentBytes()).isLessThan(128 << 20);

    IntStream.range(0, STREAM_COUNT).forEach(index -> api.closeStream("large/" + index));
    List<Long> delaysMs = new ArrayList<>();
    for (Future<List<Long>> reader : liveReaders) {
      Iterables.addAll(delaysMs, Iterables.skip(reader.get(), RECORDS_PER_TASK));
    }
    Map<Integer, Double> percentilesMs = Quantiles.percentiles().indexes(50, 99).compute(delaysMs);
    System.out.println("Delay of the other readers by percentile, ms: " + percentilesMs);
    assertThat(percentilesMs.get(99)).isLessThan(500);
    // A finished tail is dropped, so that its buffers do not fill the heap of this JVM.
    IntStream.range(0, STALLED_READER_COUNT)
        .parallel()
        .forEach(index -> readToEnd(stalledTails.remove()));
  }

  private void assertFlatMemory(int attemptCount, IntFunction<Attempt> attempts) throws Exception {
    List<String> expectedRecords = new ArrayList<>();
    int nextIndex = 0;
    List<Memory> samples = new ArrayList<>();
    for (int targetCount : List.of(attemptCount / 10, attemptCount)) {
      for (; expectedRecords.size() < targetCount; nextIndex += ATTEMPTS_PER_REQUEST) {
        commitAttempts(
                listRange(nextIndex, ATTEMPTS_PER_REQUEST),
                attempts,
                index -> List.of("record-" + index))
            .forEach(index -> expectedRecords.add("record-" + index));
      }
      samples.add(measureMemory(targetCount + " attempts"));
    }
    assertThat(samples.get(1).liveHeapBytes() - samples.get(0).liveHeapBytes()).isLessThan(4 << 20);

    Attempt first = attempts.apply(0);
    assertThat(api.readRecords(first.stream())).isEqualTo(expectedRecords);
    Attempt zombie =
        new Attempt(first.stream(), first.producer(), first.run(), first.task(), 2, "zombie");
    assertThat(new AttemptClient(api, new Transcript(), zombie).open().getResult())
        .isEqualTo("409 FENCED");
  }

  private void writeTasks(int startTask, int endTask) {
    for (int nextIndex = startTask * STREAM_COUNT;
        nextIndex < endTask * STREAM_COUNT;
        nextIndex += LARGE_ATTEMPTS_PER_REQUEST) {
      List<Integer> remaining = new ArrayList<>(listRange(nextIndex, LARGE_ATTEMPTS_PER_REQUEST));
      while (!remaining.isEmpty()) {
        remaining.removeAll(
            commitAttempts(
                remaining,
                index ->
                    new Attempt(
                        "large/" + index % STREAM_COUNT,
                        "workflow",
                        0,
                        index / STREAM_COUNT,
                        1,
                        "writer"),
                index -> createLargeRecords(index / STREAM_COUNT)));
      }
    }
  }

  /** Each record holds its offset, its creation time and {@link #PADDING}. */
  private static List<String> createLargeRecords(int task) {
    return listRange(task * RECORDS_PER_TASK, RECORDS_PER_TASK).stream()
        .map(offset -> offset + " " + System.currentTimeMillis() + " " + PADDING)
        .toList();
  }

  private static List<Integer> listRange(int start, int count) {
    return IntStream.range(start, start + count).boxed().toList();
  }

  /**
   * Sends whole attempts in one request, and returns the indexes of the committed ones by offset.
   * An open that is refused as overloaded may be fenced by a later task before it is resent.
   */
  private List<Integer> commitAttempts(
      List<Integer> indexes, IntFunction<Attempt> attempts, IntFunction<List<String>> records) {
    List<Map<String, Object>> operations = new ArrayList<>();
    for (int index : indexes) {
      Attempt attempt = attempts.apply(index);
      List<String> payloads = records.apply(index);
      operations.add(
          attempt.createBody(Map.of("op", "open", "startedAtMs", System.currentTimeMillis())));
      operations.add(
          attempt.createBody(Map.of("op", "append", "sequence", 0, "records", payloads)));
      operations.add(attempt.createBody(Map.of("op", "prepare", "recordCount", payloads.size())));
      operations.add(attempt.createBody(Map.of("op", "commit")));
    }
    String body = Json.toTree(Map.of("operations", operations)).toString();
    JsonNode results =
        api.send(HttpApi.TIMEOUT, "POST", "/v1/attempts/batch", body)
            .requireSuccess()
            .getField("results");
    Multimap<Long, Integer> indexesByOffset = TreeMultimap.create();
    // Keyed by stream and producer, over the attempts that follow the current one in the request.
    Map<List<String>, Long> nextOffsets = new HashMap<>();
    // The producers with a committed attempt whose open was refused, which proves a resend.
    Set<List<String>> resentProducers = new HashSet<>();
    for (int i = indexes.size() - 1; i >= 0; i--) {
      Attempt attempt = attempts.apply(indexes.get(i));
      List<String> producer = List.of(attempt.stream(), attempt.producer());
      JsonNode open = results.get(4 * i);
      JsonNode commit = results.get(4 * i + 3);
      if (commit.has("offset")) {
        long offset = commit.get("offset").asLong();
        assertThat(offset).isLessThan(nextOffsets.getOrDefault(producer, Long.MAX_VALUE));
        nextOffsets.put(producer, offset);
        indexesByOffset.put(offset, indexes.get(i));
        if (open.path("code").asText().equals("FENCED")) {
          resentProducers.add(producer);
        }
      } else if (resentProducers.contains(producer)
          && commit.path("code").asText().equals("ALREADY_RESOLVED")) {
        // The gateway's first copy committed it, before the last 8 outcomes.
        assertThat(open.path("code").asText()).isIn("FENCED", "OVERLOADED");
        indexesByOffset.put(nextOffsets.merge(producer, -1L, Long::sum), indexes.get(i));
      } else if (open.path("code").asText().equals("FENCED")) {
        assertThat(nextOffsets).as("a successor of %s", attempt).containsKey(producer);
      } else {
        assertThat(open.path("code").asText()).as("%s, %s", open, commit).isEqualTo("OVERLOADED");
      }
    }
    return List.copyOf(indexesByOffset.values());
  }

  private BufferedReader openTail(int streamIndex, String view) throws IOException {
    URI url = api.chooseUrl("/v1/events?stream=large/" + streamIndex + "&view=" + view);
    HttpURLConnection connection = (HttpURLConnection) url.toURL().openConnection(Proxy.NO_PROXY);
    connection.setReadTimeout((int) HttpApi.TIMEOUT.toMillis());
    return new BufferedReader(new InputStreamReader(connection.getInputStream(), UTF_8));
  }

  /** Verifies that every record arrives once and in order, and returns each one's delay in ms. */
  private static List<Long> readToEnd(BufferedReader tail) {
    List<Long> delaysMs = new ArrayList<>();
    List<String> uncommitted = new ArrayList<>();
    try (tail) {
      String type = "";
      while (!type.equals("end")) {
        String line = requireNonNull(tail.readLine(), "the response ended before the end marker");
        if (line.startsWith("event:")) {
          type = line.substring("event:".length()).strip();
        } else if (line.startsWith("data:")) {
          assertThat(type).as(() -> line).isNotEqualTo("failure");
          if (type.equals("records")) {
            // Committed records replace the provisional copy of their attempt.
            uncommitted.clear();
          }
          uncommitted.addAll(
              Json.toStrings(Json.parse(line.substring("data:".length())).path("records")));
          if (type.equals("records") || type.equals("commit")) {
            uncommitted.forEach(record -> delaysMs.add(verifyRecord(record, delaysMs.size())));
          }
          if (!type.equals("provisional")) {
            uncommitted.clear();
          }
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    assertThat(delaysMs).hasSize(TASK_COUNT * RECORDS_PER_TASK);
    return delaysMs;
  }

  /** Returns the age of {@code record} in ms. */
  private static long verifyRecord(String record, int expectedOffset) {
    String[] fields = record.split(" ", 3);
    assertThat(Integer.parseInt(fields[0])).isEqualTo(expectedOffset);
    assertThat(fields[2]).isEqualTo(PADDING);
    return System.currentTimeMillis() - Long.parseLong(fields[1]);
  }

  private Memory measureMemory(String label) throws Exception {
    Thread.sleep(SETTLING_TIME.toMillis());
    long liveHeapBytes = 0;
    long residentBytes = 0;
    for (NodeProcess node : cluster.getNodes()) {
      ProcessHandle process = node.getProcess().toHandle();
      residentBytes =
          Math.max(
              residentBytes,
              requireNonNull(ProcessUsage.readProcess(process, node.getDataDirectory()))
                  .memoryBytes());
    }
    Thread.sleep(HEAP_SETTLING_TIME.minus(SETTLING_TIME).toMillis());
    for (NodeProcess node : cluster.getNodes()) {
      liveHeapBytes = Math.max(liveHeapBytes, readLiveHeapBytes(node.getProcess().toHandle()));
    }
    System.out.printf(
        "After %s: live heap %d KiB, resident %d KiB%n",
        label, liveHeapBytes >> 10, residentBytes >> 10);
    return new Memory(liveHeapBytes, residentBytes);
  }

  /** The histogram follows a full collection, and its last word is the total size. */
  private static long readLiveHeapBytes(ProcessHandle process) throws IOException {
    Path jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd");
    Process histogram =
        new ProcessBuilder(jcmd.toString(), Long.toString(process.pid()), "GC.class_histogram")
            .start();
    String output = new String(histogram.getInputStream().readAllBytes(), UTF_8);
    return Long.parseLong(Iterables.getLast(Splitter.on(' ').split(output.strip())));
  }
}
