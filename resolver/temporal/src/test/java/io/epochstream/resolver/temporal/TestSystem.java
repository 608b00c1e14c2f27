package io.epochstream.resolver.temporal;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Iterables;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.util.Durations;
import io.epochstream.client.EpochStreamClient;
import io.epochstream.client.StreamAdmin;
import io.epochstream.client.StreamReader;
import io.epochstream.client.tail.TailEvent;
import io.epochstream.client.tail.TailPosition;
import io.epochstream.controller.metadata.RestorePlan;
import io.epochstream.protocol.ConversationEntry;
import io.epochstream.protocol.OffsetRange;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamInfo;
import io.epochstream.protocol.StreamNames;
import io.epochstream.resolver.Resolver;
import io.epochstream.resolver.ResolverOptions;
import io.epochstream.resolver.temporal.history.TemporalNamespace;
import io.epochstream.server.node.EmbeddedCluster;
import io.epochstream.server.node.RestoreRequest;
import io.grpc.ClientInterceptor;
import io.temporal.serviceclient.WorkflowServiceStubs;
import io.temporal.serviceclient.WorkflowServiceStubsOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** A one-node cluster, the clients of it and of a Temporal server, and any number of resolvers. */
final class TestSystem implements AutoCloseable {
  static final UnaryOperator<String> NAMER = "app/"::concat;

  static final ResolverOptions FAST_SCANS =
      new ResolverOptions(
          Duration.ofMillis(200), Duration.ofMillis(100), Duration.ofMinutes(1), 100);

  /** Only the requests of waiting writers and the migration run. */
  static final ResolverOptions WITHOUT_SCANS =
      new ResolverOptions(Duration.ofDays(1), Duration.ofDays(1), Duration.ofDays(1), 0);

  EpochStreamClient client;
  final WorkflowServiceStubs service;
  final String namespaceId;

  private final String temporalTarget;
  private final EmbeddedCluster cluster;
  private final Path directory;
  private final List<WorkflowServiceStubs> resolverServices = new ArrayList<>();

  TestSystem(Path directory, String temporalTarget, String... serverOptions) throws IOException {
    this.temporalTarget = temporalTarget;
    this.directory = directory;
    cluster = EmbeddedCluster.start(directory, 1, serverOptions);
    client = EpochStreamClient.builder().url(cluster.getUrls().get(0)).build();
    service = createService();
    namespaceId =
        new TemporalNamespace(service, "default").describeNamespace().getNamespaceInfo().getId();
  }

  private WorkflowServiceStubs createService(ClientInterceptor... interceptors) {
    return WorkflowServiceStubs.newServiceStubs(
        WorkflowServiceStubsOptions.newBuilder()
            .setTarget(temporalTarget)
            .setGrpcClientInterceptors(List.of(interceptors))
            .build());
  }

  Resolver startResolver(ResolverOptions options, ClientInterceptor... interceptors) {
    return startResolver(options, NAMER, interceptors);
  }

  Resolver startResolver(
      ResolverOptions options, UnaryOperator<String> namer, ClientInterceptor... interceptors) {
    WorkflowServiceStubs resolverService = createService(interceptors);
    resolverServices.add(resolverService);
    return Resolver.start(
        client, options, new TemporalResolverSource(client, resolverService, "default", namer));
  }

  void takeBackup() throws IOException {
    cluster.stopNode(0);
    Path node = directory.resolve("node-1");
    try (Stream<Path> paths = Files.walk(node)) {
      for (Path path : paths.toList()) {
        Files.copy(path, directory.resolve("backup").resolve(node.relativize(path)));
      }
    }
    restartNode();
  }

  /** Replaces {@link #client}, so no resolver may be running. */
  void restoreBackup() throws IOException {
    client.close();
    cluster.stopNode(0);
    Path node = directory.resolve("node-1");
    Files.move(node, directory.resolve("lost"));
    Files.move(directory.resolve("backup"), node);
    RestoreRequest.markDirectory(node, RestorePlan.Kind.BACKUP, List.of(), List.of());
    restartNode();
    client = EpochStreamClient.builder().url(cluster.getUrls().get(0)).build();
  }

  private void restartNode() throws IOException {
    cluster.startNode(0);
    cluster.waitUntilReady();
  }

  ScriptedWorkflow createWorkflow() {
    return new ScriptedWorkflow(this, UUID.randomUUID().toString());
  }

  ScriptedWorkflow startWorkflow() {
    return createWorkflow().start(options -> {});
  }

  ScriptedWorkflow startWorkflowWithRetries() {
    return createWorkflow()
        .start(
            options ->
                options
                    .getRetryPolicyBuilder()
                    .setInitialInterval(Durations.fromMillis(10))
                    .setBackoffCoefficient(1));
  }

  StreamInfo describeStream(String stream) {
    return client.getAdmin().describeStream(stream).join();
  }

  void trimStream(String stream, long offset) {
    client.getAdmin().trimStream(stream, StreamAdmin.ANY_INCARNATION, offset).join();
  }

  void deleteStream(String stream) {
    client.getAdmin().deleteStream(stream, StreamAdmin.ANY_INCARNATION).join();
  }

  /** Returns once {@code --retention-ms} has passed for every stream that has ended already. */
  void waitForRetention() {
    ScriptedWorkflow workflow = startWorkflow();
    workflow.write("record");
    String stream = workflow.getStreamName();
    workflow.complete();
    client.getAdmin().closeStream(stream, StreamAdmin.ANY_INCARNATION, "completed").join();
    waitUntil(
        "the retention has passed", () -> client.getAdmin().findStream(stream).join().isEmpty());
  }

  List<String> readTexts(String stream) {
    return client.readRecords(stream, TailPosition.START, 1000).records().toList().stream()
        .map(TestSystem::decodeText)
        .toList();
  }

  /** Returns the texts that no fork has discarded, and {@code data-lost} for each gap. */
  List<String> readConversation(String name) {
    Query read = new Query.Read(StreamNames.getConversation(name), 0, 0, 1 << 20);
    Map<Long, String> texts = new TreeMap<>();
    for (ConversationEntry entry :
        client.getAdmin().sendRequest(read, Response.ConversationPage.class).join().entries()) {
      if (entry instanceof ConversationEntry.Records records) {
        texts.put(entry.offset(), decodeText(Iterables.getOnlyElement(records.records().toList())));
      } else if (entry instanceof ConversationEntry.Fork fork) {
        for (OffsetRange range : fork.discarded()) {
          LongStream.range(range.fromOffset(), range.toOffset()).forEach(texts::remove);
        }
      } else if (entry instanceof ConversationEntry.DataLost) {
        texts.put(entry.offset(), StreamInfo.REASON_DATA_LOST);
      }
    }
    return List.copyOf(texts.values());
  }

  /** Follows forks, and returns the texts of the last generation and then its end reason. */
  List<String> readToEnd(String stream) {
    List<String> texts = new ArrayList<>();
    try (StreamReader reader = client.openReader(stream)) {
      while (true) {
        TailEvent event = reader.next();
        if (event instanceof TailEvent.Records page) {
          page.records().toList().forEach(record -> texts.add(decodeText(record)));
        } else if (event instanceof TailEvent.Superseded) {
          texts.clear();
        } else if (event instanceof TailEvent.End end) {
          texts.add(end.reason());
          return texts;
        }
      }
    }
  }

  private static String decodeText(byte[] record) {
    return new String(record, 1, record.length - 2, UTF_8);
  }

  static void waitUntil(String description, BooleanSupplier condition) {
    Stopwatch stopwatch = Stopwatch.createStarted();
    while (!condition.getAsBoolean()) {
      assertThat(stopwatch.elapsed()).as(description).isLessThan(Duration.ofMinutes(1));
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(20));
    }
  }

  @Override
  public void close() throws IOException {
    client.close();
    resolverServices.forEach(WorkflowServiceStubs::shutdownNow);
    service.shutdownNow();
    cluster.close();
  }
}
