package io.epochstream.temporal;

import static io.epochstream.temporal.TestInterceptors.dropActivityCompletionResponses;
import static io.epochstream.temporal.TestInterceptors.rewriteRequests;
import static io.epochstream.temporal.TestWorker.runLocalActivity;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import io.epochstream.testkit.cluster.TemporalDevServer;
import io.grpc.ClientInterceptor;
import io.grpc.Status;
import io.temporal.activity.ActivityOptions;
import io.temporal.activity.LocalActivityOptions;
import io.temporal.api.common.v1.Payload;
import io.temporal.api.workflowservice.v1.DescribeNamespaceRequest;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskCompletedRequest;
import io.temporal.client.WorkflowClientOptions;
import io.temporal.client.WorkflowStub;
import io.temporal.common.RetryOptions;
import io.temporal.common.context.ContextPropagator;
import io.temporal.common.converter.DefaultDataConverter;
import io.temporal.payload.storage.ExternalStorage;
import io.temporal.payload.storage.StorageDriver;
import io.temporal.payload.storage.StorageDriverClaim;
import io.temporal.payload.storage.StorageDriverRetrieveContext;
import io.temporal.payload.storage.StorageDriverStoreContext;
import io.temporal.workflow.Workflow;
import java.io.File;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.parallel.ResourceLock;

/** The plugin works beside the SDK's other features, and can be added to running workflows. */
@EnabledIf(
    value = TemporalDevServer.TEST_CONDITION,
    disabledReason = TemporalDevServer.MISSING_PROGRAM)
class SdkFeaturesTest extends TemporalTestBase {
  private final AtomicInteger callCount = new AtomicInteger();

  @Test
  void contextPropagatorCanDecodeEveryHeaderAsAString() {
    checkActivitiesWrite(
        WorkflowClientOptions.newBuilder()
            .setContextPropagators(List.of(new StringPropagator("X-Trace"))));
  }

  @Test
  @ResourceLock(RESOLVER_LOCK)
  void externalStorageCanHoldEveryPayload() {
    var storage =
        ExternalStorage.newBuilder().setDriver(new MemoryDriver()).setPayloadSizeThreshold(0);
    checkActivitiesWrite(
        WorkflowClientOptions.newBuilder().setExternalStorage(storage.build()),
        dropActivityCompletionResponses());
  }

  @Test
  @ResourceLock(RESOLVER_LOCK)
  void activityThatWasScheduledWithoutThePluginWrites() {
    checkActivitiesWrite(
        WorkflowClientOptions.newBuilder(),
        replaceActivityHeaders(Map.of()),
        dropActivityCompletionResponses());
  }

  @Test
  @ResourceLock(RESOLVER_LOCK)
  void activityWithABinaryHeaderWrites() {
    Payload header =
        Payload.newBuilder()
            .putMetadata("encoding", ByteString.copyFromUtf8("binary/plain"))
            .setData(ByteString.fromHex("020000000008000000"))
            .build();
    checkActivitiesWrite(
        WorkflowClientOptions.newBuilder(),
        replaceActivityHeaders(Map.of("epochstream", header)),
        dropActivityCompletionResponses());
  }

  @Test
  void failedNamespaceLookupIsRetried() {
    checkActivitiesWrite(
        WorkflowClientOptions.newBuilder(),
        rewriteRequests(
            DescribeNamespaceRequest.class,
            request -> {
              boolean isWriterCall =
                  StackWalker.getInstance()
                      .walk(
                          frames ->
                              frames.anyMatch(
                                  frame ->
                                      frame
                                          .getClassName()
                                          .equals(TemporalLookups.class.getName())));
              if (isWriterCall && callCount.incrementAndGet() <= 2) {
                throw Status.UNAVAILABLE.asRuntimeException();
              }
              return request;
            }));
    assertThat(callCount).hasValueGreaterThan(2);
  }

  @Test
  void sdkWithoutTheClassThatResumesWorkflowsEarlyIsRefused() throws Exception {
    try (URLClassLoader loader = createLoaderWithoutClass("CancelExternalStateMachine")) {
      Object builder =
          loader
              .loadClass(EpochStreamPlugin.class.getName())
              .getMethod("builder", String.class)
              .invoke(null, servers.getClusterUrl());

      assertThatThrownBy(() -> builder.getClass().getMethod("build").invoke(builder))
          .cause()
          .hasMessageContainingAll("does not support this version", "temporal-sdk:");
    }
  }

  @Test
  void localActivityFailsIfAPropagatorReplacesItsHeader() {
    worker.close();
    var clientOptions =
        WorkflowClientOptions.newBuilder()
            .setContextPropagators(List.of(new StringPropagator("epochstream-local")));
    worker =
        new TestWorker(
            servers.getTemporalTarget(),
            createPluginBuilder().build(),
            workflowId,
            clientOptions.build());
    worker.addScript("local", () -> EpochStream.write("local"));
    var options =
        LocalActivityOptions.newBuilder()
            .setStartToCloseTimeout(Duration.ofMinutes(1))
            .setRetryOptions(RetryOptions.newBuilder().setMaximumAttempts(1).build())
            .build();

    WorkflowStub workflow =
        startWorkflow(
            () ->
                Workflow.newLocalActivityStub(TestWorker.ScriptedActivity.class, options)
                    .runScript("local"));

    assertThatThrownBy(() -> workflow.getResult(Void.class))
        .rootCause()
        .hasMessageContaining("header epochstream-local was replaced");
  }

  private static URLClassLoader createLoaderWithoutClass(String simpleName) throws IOException {
    List<URL> urls = new ArrayList<>();
    for (String path :
        Splitter.on(File.pathSeparator).split(System.getProperty("java.class.path"))) {
      urls.add(Path.of(path).toUri().toURL());
    }
    return new URLClassLoader(urls.toArray(URL[]::new), ClassLoader.getPlatformClassLoader()) {
      @Override
      protected Class<?> findClass(String name) throws ClassNotFoundException {
        if (name.endsWith("." + simpleName)) {
          throw new ClassNotFoundException(name);
        }
        return super.findClass(name);
      }
    };
  }

  /** Runs an activity and a local activity, each without retries. */
  private void checkActivitiesWrite(
      WorkflowClientOptions.Builder clientOptions, ClientInterceptor... interceptors) {
    worker.close();
    worker =
        new TestWorker(
            servers.getTemporalTarget(),
            createPluginBuilder().build(),
            workflowId,
            clientOptions.build(),
            interceptors);
    worker.addScript("activity", () -> EpochStream.write("activity"));
    worker.addScript("local", () -> EpochStream.write("local"));
    var options =
        ActivityOptions.newBuilder()
            .setStartToCloseTimeout(Duration.ofMinutes(1))
            .setRetryOptions(RetryOptions.newBuilder().setMaximumAttempts(1).build())
            .build();

    startWorkflow(
            () -> {
              Workflow.newActivityStub(TestWorker.ScriptedActivity.class, options)
                  .runScript("activity");
              runLocalActivity("local", Duration.ofMinutes(1));
            })
        .getResult(Void.class);

    assertThat(readStream()).containsExactly("activity", "local", "end:completed");
  }

  private static ClientInterceptor replaceActivityHeaders(Map<String, Payload> fields) {
    return rewriteRequests(
        RespondWorkflowTaskCompletedRequest.class,
        request -> {
          var copy = request.toBuilder();
          for (var command : copy.getCommandsBuilderList()) {
            if (command.hasScheduleActivityTaskCommandAttributes()) {
              command
                  .getScheduleActivityTaskCommandAttributesBuilder()
                  .getHeaderBuilder()
                  .clearFields()
                  .putAllFields(fields);
            }
          }
          return copy.build();
        });
  }

  /** Decodes all headers, like the sample in the documentation of {@link ContextPropagator}. */
  private record StringPropagator(String headerName) implements ContextPropagator {
    @Override
    public String getName() {
      return "strings";
    }

    @Override
    public Object getCurrentContext() {
      return "trace";
    }

    @Override
    public void setCurrentContext(Object context) {}

    @Override
    public Map<String, Payload> serializeContext(Object context) {
      return Map.of(
          headerName, DefaultDataConverter.STANDARD_INSTANCE.toPayload(context).orElseThrow());
    }

    @Override
    public Object deserializeContext(Map<String, Payload> header) {
      return header.values().stream()
          .map(
              value ->
                  DefaultDataConverter.STANDARD_INSTANCE.fromPayload(
                      value, String.class, String.class))
          .toList();
    }
  }

  private static final class MemoryDriver implements StorageDriver {
    private final Map<StorageDriverClaim, Payload> payloadsByClaim = new ConcurrentHashMap<>();

    @Override
    public String getName() {
      return "memory";
    }

    @Override
    public String getType() {
      return "memory";
    }

    @Override
    public CompletableFuture<List<StorageDriverClaim>> store(
        StorageDriverStoreContext context, List<Payload> payloads) {
      return CompletableFuture.completedFuture(payloads.stream().map(this::storePayload).toList());
    }

    private StorageDriverClaim storePayload(Payload payload) {
      var claim = new StorageDriverClaim(Map.of("key", UUID.randomUUID().toString()));
      payloadsByClaim.put(claim, payload);
      return claim;
    }

    @Override
    public CompletableFuture<List<Payload>> retrieve(
        StorageDriverRetrieveContext context, List<StorageDriverClaim> claims) {
      return CompletableFuture.completedFuture(claims.stream().map(payloadsByClaim::get).toList());
    }
  }
}
