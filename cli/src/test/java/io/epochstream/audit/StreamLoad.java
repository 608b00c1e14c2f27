package io.epochstream.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;

/** Two producers and one live reader per view on one stream. */
final class StreamLoad implements AutoCloseable {
  private final HttpApi api;
  private final String stream;
  private final Transcript transcript = new Transcript();
  private final ExecutorService executor = Executors.newCachedThreadPool();
  private final List<Future<?>> workflows = new ArrayList<>();
  private final List<EventReader> readers;
  private final AtomicBoolean isStopped = new AtomicBoolean();

  StreamLoad(HttpApi api, String stream) {
    this.api = api;
    this.stream = stream;
    readers =
        List.of(
            EventReader.start(api, stream, "committed"),
            EventReader.start(api, stream, "provisional"));
    for (String producer : List.of("workflow", "child")) {
      Workflow workflow = new Workflow(api, transcript, stream, producer);
      workflows.add(executor.submit(() -> workflow.runUntil(isStopped::get)));
    }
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
  }

  @Override
  public void close() {
    executor.shutdownNow();
    readers.forEach(EventReader::close);
  }
}
