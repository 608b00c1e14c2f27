package io.epochstream.temporal;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.client.AttemptSpec;
import io.epochstream.client.AttemptWriter;
import io.epochstream.client.tail.TailEvent;
import io.epochstream.client.tail.TailPosition;
import io.epochstream.client.tail.TailView;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.StreamNames;
import io.epochstream.resolver.temporal.format.WorkflowReference;
import io.temporal.client.WorkflowStub;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Flow;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * Terminates {@code -DworkflowCount} idle workflows that each have a reader, beside four resolvers
 * with default options. It runs only when {@code -Dtest} names it.
 */
@Timeout(900)
class MassTerminationBenchmark extends TemporalTestBase {
  private static final int WORKFLOW_COUNT = Integer.getInteger("workflowCount", 5000);

  private final List<TestWorker> workers = new ArrayList<>();
  private final LongAdder requestCount = new LongAdder();
  private final Map<String, Long> terminationTimesMs = new ConcurrentHashMap<>();
  private final CountDownLatch ended = new CountDownLatch(WORKFLOW_COUNT);
  private final Map<String, Long> endMarkerTimesMs = new ConcurrentHashMap<>();

  @AfterEach
  void stopWorkers() {
    workers.forEach(TestWorker::close);
  }

  @Test
  void readersEndWithin30Seconds() throws InterruptedException {
    String namespaceId = getNamespaceId(worker);
    List<WorkflowStub> workflows =
        IntStream.range(0, WORKFLOW_COUNT)
            .parallel()
            .mapToObj(index -> startTailedWorkflow(workflowId + "/" + index, namespaceId))
            .toList();
    for (int i = 0; i < 4; i++) {
      startResolver();
    }
    do {
      Thread.sleep(10_000);
    } while (countListedWorkflows("Running") < WORKFLOW_COUNT);

    long startMs = System.currentTimeMillis();
    var terminations =
        CompletableFuture.runAsync(
            () -> workflows.parallelStream().forEach(this::terminateWorkflow));
    requestCount.reset();
    while (!ended.await(5, TimeUnit.SECONDS)) {
      System.out.printf(
          "%d s: %d terminated, %d in Temporal's list, %d readers ended, %d resolver requests%n",
          (System.currentTimeMillis() - startMs) / 1000,
          terminationTimesMs.size(),
          countListedWorkflows("Terminated"),
          endMarkerTimesMs.size(),
          requestCount.sum());
    }
    terminations.join();

    long[] delaysMs =
        terminationTimesMs.keySet().stream()
            .mapToLong(id -> endMarkerTimesMs.get(id) - terminationTimesMs.get(id))
            .sorted()
            .toArray();
    System.out.printf(
        "End marker delay: p50 %d ms, max %d ms%n",
        delaysMs[WORKFLOW_COUNT / 2], delaysMs[WORKFLOW_COUNT - 1]);
    assertThat(delaysMs[WORKFLOW_COUNT - 1]).isLessThan(30_000);
  }

  /** Its worker polls another task queue, because running the workflows would only take time. */
  private void startResolver() {
    TestWorker added =
        new TestWorker(
            servers.getTemporalTarget(),
            EpochStreamPlugin.builder(servers.getClusterUrl()).build(),
            "resolvers",
            TestInterceptors.rewriteRequests(
                Object.class,
                request -> {
                  requestCount.increment();
                  return request;
                }));
    workers.add(added);
    added.start();
  }

  private long countListedWorkflows(String status) {
    return worker.getClient().countWorkflows("ExecutionStatus = '" + status + "'").getCount();
  }

  private void terminateWorkflow(WorkflowStub workflow) {
    terminationTimesMs.put(workflow.getExecution().getWorkflowId(), System.currentTimeMillis());
    workflow.terminate("benchmark");
  }

  private WorkflowStub startTailedWorkflow(String id, String namespaceId) {
    WorkflowStub workflow = submitWorkflow(options -> options.setWorkflowId(id));
    String runId = workflow.getExecution().getRunId();
    String reference = new WorkflowReference(namespaceId, "default", false, runId, id).toText();
    AttemptWriter writer =
        client.openAttempt(
            AttemptSpec.builder(
                    StreamNames.pinGeneration(id, runId),
                    new Epoch(0, 1, 1),
                    System.currentTimeMillis())
                .reference(reference)
                .build());
    writer.append("\"record\"");
    writer.prepare();
    writer.commit();
    startReader(id);
    return workflow;
  }

  private void startReader(String id) {
    client
        .createPublisher(id, TailView.COMMITTED, TailPosition.START)
        .subscribe(
            new Flow.Subscriber<TailEvent>() {
              @Override
              public void onSubscribe(Flow.Subscription subscription) {
                subscription.request(Long.MAX_VALUE);
              }

              @Override
              public void onNext(TailEvent event) {
                if (event instanceof TailEvent.End) {
                  endMarkerTimesMs.put(id, System.currentTimeMillis());
                }
              }

              @Override
              public void onError(Throwable error) {
                endMarkerTimesMs.put(id, Long.MAX_VALUE);
                ended.countDown();
              }

              @Override
              public void onComplete() {
                ended.countDown();
              }
            });
  }
}
