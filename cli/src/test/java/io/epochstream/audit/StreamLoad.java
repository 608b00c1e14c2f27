package io.epochstream.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.epochstream.client.EpochStreamClient;
import io.epochstream.client.StreamReader;
import io.epochstream.client.tail.TailPosition;
import io.epochstream.client.tail.TailView;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/** The producers and live readers of one stream. It starts with one HTTP reader per view. */
final class StreamLoad implements AutoCloseable {
  static final String JAVA_PRODUCER_PREFIX = "java-";

  private final HttpApi api;
  private final String stream;
  private final boolean retriesReaderStart;
  private final Transcript transcript = new Transcript();
  private final ExecutorService executor = Executors.newCachedThreadPool();
  private final List<Future<?>> workflows = new ArrayList<>();
  private final List<EventReader> readers;
  private final List<Future<StreamReader>> javaReaderStarts = new ArrayList<>();
  private final List<Future<List<Event>>> javaReaders = new ArrayList<>();
  private final AtomicBoolean isStopped = new AtomicBoolean();

  StreamLoad(HttpApi api, String stream) {
    this(api, stream, /* retriesReaderStart= */ false);
  }

  /** With {@code retriesReaderStart}, call {@link #awaitJavaReaders} before the first fault. */
  StreamLoad(HttpApi api, String stream, boolean retriesReaderStart) {
    this.retriesReaderStart = retriesReaderStart;
    this.api = api;
    this.stream = stream;
    readers =
        List.of(
            EventReader.start(api, stream, "committed"),
            EventReader.start(api, stream, "provisional"));
  }

  void startHttpWorkflow(String producer) {
    Workflow workflow = new Workflow(api, transcript, stream, producer);
    workflows.add(executor.submit(() -> workflow.runUntil(isStopped::get)));
  }

  /** Starts two producers, and one reader per view. */
  void startJavaClients(JavaWorkers workers) {
    for (String name : List.of("parent", "child")) {
      JavaWorkflow workflow =
          new JavaWorkflow(workers, api, transcript, stream, JAVA_PRODUCER_PREFIX + name);
      workflows.add(executor.submit(() -> workflow.runUntil(isStopped::get, executor)));
    }
    startJavaReaders(workers);
  }

  /** Starts one producer of {@link LongAttempts}, and one reader per view. */
  void startLongAttempts(JavaWorkers workers) {
    LongAttempts attempts = new LongAttempts(workers, transcript, stream);
    workflows.add(executor.submit(() -> attempts.runUntil(isStopped::get)));
    startJavaReaders(workers);
  }

  private void startJavaReaders(JavaWorkers workers) {
    Random random = new Random(stream.hashCode());
    for (TailView view : TailView.values()) {
      EpochStreamClient client = workers.chooseClient(random);
      Future<StreamReader> start =
          executor.submit(
              () ->
                  retriesReaderStart
                      ? JavaReader.openReaderWithRetries(client, stream, view)
                      : client.openReader(stream, view, TailPosition.START));
      javaReaderStarts.add(start);
      javaReaders.add(executor.submit(() -> JavaReader.readEvents(start.get())));
    }
  }

  /** Waits until no Java reader can be reopened any more. */
  void awaitJavaReaders() throws Exception {
    for (Future<StreamReader> start : javaReaderStarts) {
      start.get();
    }
  }

  /** Waits until each of {@code loads} has completed {@code taskCount} more tasks. */
  static void awaitProgress(List<StreamLoad> loads, int taskCount) throws Exception {
    Map<StreamLoad, Integer> expectedCounts = new LinkedHashMap<>();
    for (StreamLoad load : loads) {
      expectedCounts.put(load, load.getCompletedCount() + taskCount);
    }
    expectedCounts.forEach(
        (load, expectedCount) ->
            await("progress of " + load.getStream())
                .atMost(HttpApi.TIMEOUT)
                .pollDelay(Duration.ZERO)
                .until(load::getCompletedCount, count -> count >= expectedCount));
  }

  String getStream() {
    return stream;
  }

  Transcript getTranscript() {
    return transcript;
  }

  /** Returns the number of completed tasks, or throws the failure of a workflow. */
  int getCompletedCount() throws Exception {
    for (Future<?> workflow : workflows) {
      if (workflow.isDone()) {
        workflow.get();
      }
    }
    return transcript.completedAttempts.size();
  }

  /** Stops the workflows, closes the stream under an open attempt, and waits for the readers. */
  void endStream() throws Exception {
    isStopped.set(true);
    for (Future<?> workflow : workflows) {
      workflow.get();
    }
    AttemptClient unfinished =
        new AttemptClient(api, transcript, new Attempt(stream, "unfinished", 0, 1, 1, "original"))
            .stageRecords("withdrawn by the close");
    api.closeStream(stream);
    transcript.closedNanos = System.nanoTime();
    unfinished.append(1, List.of(AuditCluster.createRefusedPayload()));
    for (EventReader reader : readers) {
      assertThat(reader.awaitFinalStatus())
          .as("final status of a reader of %s", stream)
          .isEqualTo(204);
      transcript.readerEvents.add(reader.getEvents());
    }
    for (Future<List<Event>> reader : javaReaders) {
      transcript.readerEvents.add(reader.get(HttpApi.TIMEOUT.toSeconds(), TimeUnit.SECONDS));
    }
  }

  /** Reads the ended stream, checks the transcript against it, and returns its record count. */
  int checkTranscript() {
    List<String> records = Transcript.abbreviateRecords(api.readRecords(stream));
    assertThat(TranscriptChecker.findViolations(transcript, records))
        .as("violations in %s", stream)
        .isEmpty();
    return records.size();
  }

  @Override
  public void close() {
    executor.shutdownNow();
    readers.forEach(EventReader::close);
  }
}
