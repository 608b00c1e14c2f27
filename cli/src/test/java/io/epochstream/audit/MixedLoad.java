package io.epochstream.audit;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import io.epochstream.client.EpochStreamClient;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * All of the audit's recorded clients, against a cluster that requires tokens: HTTP and Java
 * workflows with their readers, reused plain streams, listings, similar records, refused requests
 * and timed commits. It needs only the nodes' URLs, so {@link #main} can check a cluster on other
 * machines.
 */
final class MixedLoad implements AutoCloseable {
  private static final int STREAM_COUNT = Integer.getInteger("audit.streams", 4);

  /** Unlimited by default, because latencies mean nothing on an oversubscribed machine. */
  private static final long P99_LIMIT_MS = Long.getLong("audit.p99LimitMs", Long.MAX_VALUE);

  private static final String TIMED_COMMITS = "timed commits";
  private static final String TIMED_RECORDS = "timed records";

  private final ExecutorService executor = Executors.newCachedThreadPool();
  private final AtomicBoolean isStopped = new AtomicBoolean();
  private final List<StreamLoad> loads = new ArrayList<>();

  /** The running checks, by the unit of the count that each returns. */
  private final ListMultimap<String, Future<Integer>> checks = LinkedListMultimap.create();

  private final VisibilitySamples samples = new VisibilitySamples();
  private final String prefix = "audit/" + UUID.randomUUID();
  private final JavaWorkers workers;
  private final EpochStreamClient timedWriter;
  private final EpochStreamClient timedReader;

  MixedLoad(List<URI> urls, ClientSecurity security, boolean retriesReaderStart) {
    HttpApi api = new HttpApi(urls, security);
    workers = new JavaWorkers(urls, security);
    timedWriter = security.createClientBuilder(urls).requestTimeout(HttpApi.TIMEOUT).build();
    timedReader = security.createClientBuilder(urls).build();
    startCheck("refused requests", () -> AccessProbe.runUntil(api, isStopped::get));
    startCheck("complete listings", () -> new IdleAttempts(api).runUntil(isStopped::get));
    for (int index = 0; index < STREAM_COUNT; index++) {
      StreamLoad load =
          new StreamLoad(api, "%s/attempts/%03d".formatted(prefix, index), retriesReaderStart);
      if (index % 4 == 1) {
        load.startLongAttempts(workers);
      } else {
        load.startJavaClients(workers);
      }
      if (index % 4 == 0) {
        load.startHttpWorkflow("workflow");
        SimilarRecords similar = new SimilarRecords(api, prefix + "/similar/" + index);
        startCheck("similar records", () -> similar.runUntil(isStopped::get));
      }
      loads.add(load);
      PlainStreamCycles cycles = new PlainStreamCycles(workers, api, prefix + "/plain/" + index);
      startCheck("plain incarnations", () -> cycles.runUntil(isStopped::get));
    }
  }

  /**
   * Arguments: the duration in seconds, the token secret file, the CA file (empty without TLS) and
   * the node URLs. The exit code is 0 only if all checks pass.
   */
  public static void main(String[] arguments) throws Exception {
    Path caFile = arguments[2].isEmpty() ? null : Path.of(arguments[2]);
    ClientSecurity security =
        new ClientSecurity(Files.readString(Path.of(arguments[1])).strip(), caFile);
    try (MixedLoad load =
        new MixedLoad(
            Arrays.stream(arguments).skip(3).map(URI::create).toList(),
            security,
            /* retriesReaderStart= */ false)) {
      load.startTimedCommits();
      Thread.sleep(1000 * Long.parseLong(arguments[0]));
      load.stopAndVerify();
      load.checkVisibility();
    }
  }

  void awaitJavaReaders() throws Exception {
    for (StreamLoad load : loads) {
      load.awaitJavaReaders();
    }
  }

  /** Waits until the other clients have warmed up the cluster first. */
  void startTimedCommits() throws Exception {
    StreamLoad.awaitProgress(loads, 40);
    for (int index = 0; index < 2 * STREAM_COUNT; index++) {
      VisibilityProbe probe = new VisibilityProbe(prefix + "/timed/" + index, samples);
      startCheck(TIMED_COMMITS, () -> probe.writeUntil(timedWriter, isStopped::get));
      startCheck(TIMED_RECORDS, () -> probe.readUntilEnd(timedReader));
    }
  }

  /** Waits until the workflows have completed more tasks, and throws the failure of any check. */
  void awaitProgress() throws Exception {
    StreamLoad.awaitProgress(loads, 6);
    for (Future<Integer> check : checks.values()) {
      if (check.isDone()) {
        check.get();
      }
    }
  }

  void stopAndVerify() throws Exception {
    isStopped.set(true);
    Map<String, Integer> counts = new TreeMap<>();
    for (StreamLoad load : loads) {
      load.endStream();
    }
    for (StreamLoad load : loads) {
      counts.merge("committed records", load.checkTranscript(), Integer::sum);
    }
    for (Map.Entry<String, Future<Integer>> check : checks.entries()) {
      int count = check.getValue().get(HttpApi.TIMEOUT.toSeconds(), TimeUnit.SECONDS);
      counts.merge(check.getKey(), count, Integer::sum);
    }
    System.out.println("Checked " + counts);
    assertThat(counts.values()).allMatch(count -> count > 0);
    assertThat(counts.get(TIMED_RECORDS)).isEqualTo(counts.get(TIMED_COMMITS));
  }

  /** Compares the latencies so far with {@code audit.p99LimitMs}. */
  void checkVisibility() {
    samples.checkP99(P99_LIMIT_MS);
  }

  private void startCheck(String unit, Callable<Integer> check) {
    checks.put(unit, executor.submit(check));
  }

  @Override
  public void close() {
    System.out.print(samples.formatReport());
    executor.shutdownNow();
    loads.forEach(StreamLoad::close);
    workers.close();
    timedWriter.close();
    timedReader.close();
  }
}
