package io.epochstream.resolver.temporal;

import static io.epochstream.resolver.temporal.TestSystem.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import io.epochstream.client.AttemptSpec;
import io.epochstream.client.AttemptWriter;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.StreamNames;
import io.epochstream.resolver.Resolver;
import io.epochstream.resolver.ResolverOptions;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * Times the background binding of {@code -Depochstream.workflows} running workflows of an earlier
 * release. It runs only with {@code -Dtest=MigrationBenchmark}.
 */
class MigrationBenchmark extends ResolverTestBase {
  private static final int WORKFLOW_COUNT = Integer.getInteger("epochstream.workflows", 3000);

  @AutoClose("shutdownNow")
  private final ExecutorService executor = Executors.newFixedThreadPool(8);

  @Test
  @Timeout(1800)
  void measureBinding() {
    List<ScriptedWorkflow> workflows =
        Stream.generate(system::createWorkflow).limit(WORKFLOW_COUNT).toList();
    List<String> generations =
        workflows.stream()
            .map(workflow -> CompletableFuture.supplyAsync(() -> startWorkflow(workflow), executor))
            .toList()
            .stream()
            .map(CompletableFuture::join)
            .toList();
    var source =
        new TemporalResolverSource(system.client, system.service, "default", TestSystem.NAMER);

    Stopwatch stopwatch = Stopwatch.createStarted();
    Resolver resolver = Resolver.start(system.client, ResolverOptions.DEFAULT, source);
    for (String generation : generations) {
      waitUntil(
          "it is bound", () -> system.client.getAdmin().findStream(generation).join().isPresent());
    }
    System.out.printf(
        "Bound %d workflows in %s, with %d requests to Temporal%n",
        WORKFLOW_COUNT, stopwatch, source.getRequestCount());
    resolver.close();

    for (int index = 0; index < WORKFLOW_COUNT; index++) {
      ScriptedWorkflow workflow = workflows.get(index);
      assertThat(system.describeStream(generations.get(index)).next())
          .isEqualTo(workflow.getPlainName());
      if (index % 100 == 0) {
        workflow.write("after");
        assertThat(system.readTexts(workflow.getPlainName())).containsExactly("before", "after");
      }
    }
  }

  /** Commits a record with a reference of release 0.3.0, and returns the run's generation. */
  private String startWorkflow(ScriptedWorkflow workflow) {
    String runId = workflow.start(options -> {}).getRunId();
    String reference =
        String.join(
            "/", "temporal2", system.namespaceId, "default", runId, runId, workflow.workflowId);
    AttemptWriter writer =
        system.client.openAttempt(
            AttemptSpec.builder(
                    workflow.getPlainName(), new Epoch(1, 1, 1), System.currentTimeMillis())
                .reference(reference)
                .build());
    writer.append("\"before\"");
    writer.prepare();
    writer.commit();
    return StreamNames.pinGeneration(workflow.getPlainName(), runId);
  }
}
