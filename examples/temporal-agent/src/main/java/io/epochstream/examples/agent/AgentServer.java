package io.epochstream.examples.agent;

import com.sun.net.httpserver.HttpServer;
import io.epochstream.temporal.EpochStreamPlugin;
import io.temporal.client.WorkflowClient;
import io.temporal.serviceclient.WorkflowServiceStubs;
import io.temporal.serviceclient.WorkflowServiceStubsOptions;
import io.temporal.worker.Worker;
import io.temporal.worker.WorkerFactory;
import io.temporal.worker.WorkerOptions;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/** A Temporal worker and its chat page, on loopback. */
public final class AgentServer implements AutoCloseable {
  static final String TASK_QUEUE = "chat";

  private final ExecutorService httpExecutor = Executors.newCachedThreadPool();
  private final HttpServer httpServer;
  private final EpochStreamPlugin plugin;
  private final WorkflowServiceStubs service;
  private final WorkerFactory factory;

  AgentServer(URI clusterUrl, String temporalTarget, int port, ModelActivity model)
      throws IOException {
    httpServer =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), 0);

    plugin = EpochStreamPlugin.builder(clusterUrl.toString()).build();
    service =
        WorkflowServiceStubs.newServiceStubs(
            WorkflowServiceStubsOptions.newBuilder()
                .setTarget(temporalTarget)
                .setPlugins(plugin)
                .build());
    factory = WorkerFactory.newInstance(WorkflowClient.newInstance(service));
    // An activity learns of a cancellation from a heartbeat's reply.
    Worker worker =
        factory.newWorker(
            TASK_QUEUE,
            WorkerOptions.newBuilder()
                .setMaxHeartbeatThrottleInterval(Duration.ofMillis(200))
                .build());
    worker.registerWorkflowImplementationTypes(ChatWorkflow.Implementation.class);
    worker.registerActivitiesImplementations(model);
    factory.start();

    httpServer.createContext("/", new ChatHandler(factory.getWorkflowClient(), plugin, clusterUrl));
    httpServer.setExecutor(httpExecutor);
    httpServer.start();
  }

  public static void main(String[] arguments) throws IOException {
    Map<String, String> environment = System.getenv();
    AgentServer server =
        new AgentServer(
            URI.create(environment.getOrDefault("EPOCHSTREAM_URL", "http://127.0.0.1:4437")),
            environment.getOrDefault("TEMPORAL_ADDRESS", "127.0.0.1:7233"),
            Integer.parseInt(environment.getOrDefault("PORT", "8080")),
            new ModelActivity.Implementation());
    System.out.println("Chat page: " + server.getUrl());
  }

  URI getUrl() {
    return URI.create("http://127.0.0.1:" + httpServer.getAddress().getPort() + "/");
  }

  @Override
  public void close() {
    httpServer.stop(0);
    httpExecutor.shutdownNow();
    factory.shutdownNow();
    factory.awaitTermination(10, TimeUnit.SECONDS);
    plugin.close();
    service.shutdownNow();
  }
}
