import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.epochstream.client.EpochStreamClient;
import io.epochstream.temporal.EpochStreamPlugin;
import io.temporal.api.common.v1.WorkflowExecution;
import io.temporal.client.WorkflowClient;
import io.temporal.client.WorkflowClientOptions;
import io.temporal.serviceclient.WorkflowServiceStubs;
import io.temporal.serviceclient.WorkflowServiceStubsOptions;
import io.temporal.worker.Worker;
import io.temporal.worker.WorkerFactory;
import io.temporal.worker.WorkerOptions;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** The Java worker of the conformance suite. See ../../README.md for its interface. */
public final class ConformanceWorker {
  private static final ObjectMapper JSON = new ObjectMapper();

  private ConformanceWorker() {}

  public static void main(String[] arguments) throws IOException {
    JsonNode config = JSON.readTree(arguments[0]);
    var clientBuilder = EpochStreamClient.builder();
    config.get("urls").forEach(url -> clientBuilder.url(url.asText()));
    var plugin =
        EpochStreamPlugin.builder(clientBuilder)
            .streamNamer(workflowId -> config.get("streamPrefix").asText() + workflowId)
            .runResolver(false)
            .build();
    var client =
        WorkflowClient.newInstance(
            WorkflowServiceStubs.newServiceStubs(
                WorkflowServiceStubsOptions.newBuilder()
                    .setTarget(config.get("temporalAddress").asText())
                    .setPlugins(plugin)
                    .build()),
            WorkflowClientOptions.newBuilder()
                .setNamespace(config.get("namespace").asText())
                .build());

    var factory = WorkerFactory.newInstance(client);
    Worker worker =
        factory.newWorker(
            config.get("taskQueue").asText(),
            WorkerOptions.newBuilder()
                .setStickyQueueScheduleToStartTimeout(Duration.ofSeconds(1))
                // The driver pauses the process.
                .setDefaultDeadlockDetectionTimeout(60_000)
                .build());
    worker.registerWorkflowImplementationTypes(StepWorkflow.Implementation.class);
    worker.registerActivitiesImplementations(new StepActivities.Implementation());
    factory.start();
    printLine(Map.of("optionalOperations", List.of("workflowWrite")));

    var input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    for (String line = input.readLine(); line != null; line = input.readLine()) {
      JsonNode request = JSON.readTree(line);
      var execution =
          WorkflowExecution.newBuilder()
              .setWorkflowId(request.get("workflowId").asText())
              .setRunId(request.path("runId").asText(""))
              .build();
      try {
        printLine(Map.of("stream", plugin.getStreamName(client, execution)));
      } catch (RuntimeException e) {
        printLine(Map.of("error", e.toString()));
      }
    }
    System.exit(0);
  }

  private static void printLine(Object value) throws IOException {
    System.out.writeBytes(JSON.writeValueAsBytes(value));
    System.out.println();
  }
}
