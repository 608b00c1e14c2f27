package io.epochstream.temporal;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochstream.resolver.ResolverOptions;
import io.grpc.ClientInterceptor;
import io.temporal.activity.Activity;
import io.temporal.activity.ActivityInterface;
import io.temporal.activity.ActivityOptions;
import io.temporal.activity.LocalActivityOptions;
import io.temporal.api.common.v1.Payload;
import io.temporal.api.common.v1.WorkflowExecution;
import io.temporal.client.WorkflowClient;
import io.temporal.client.WorkflowClientOptions;
import io.temporal.common.RetryOptions;
import io.temporal.common.converter.DataConverter;
import io.temporal.common.converter.DefaultDataConverter;
import io.temporal.internal.worker.WorkflowExecutorCache;
import io.temporal.payload.context.SerializationContext;
import io.temporal.serviceclient.WorkflowServiceStubs;
import io.temporal.serviceclient.WorkflowServiceStubsOptions;
import io.temporal.worker.Worker;
import io.temporal.worker.WorkerFactory;
import io.temporal.worker.WorkerOptions;
import io.temporal.workflow.QueryMethod;
import io.temporal.workflow.SignalMethod;
import io.temporal.workflow.UpdateMethod;
import io.temporal.workflow.UpdateValidatorMethod;
import io.temporal.workflow.Workflow;
import io.temporal.workflow.WorkflowInterface;
import io.temporal.workflow.WorkflowMethod;
import java.lang.reflect.Method;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.junit.platform.commons.support.ReflectionSupport;

/** A worker whose workflow and activity bodies are lambdas that a test registers by name. */
public final class TestWorker implements AutoCloseable {
  static final ResolverOptions FAST_RESOLVER =
      new ResolverOptions(
          Duration.ofMillis(100), Duration.ofMillis(100), Duration.ofMillis(200), 1000);
  static final ResolverOptions IDLE_RESOLVER =
      new ResolverOptions(Duration.ofHours(1), Duration.ofHours(1), Duration.ofHours(1), 0);
  static final RetryOptions FAST_RETRY =
      RetryOptions.newBuilder()
          .setInitialInterval(Duration.ofMillis(10))
          .setMaximumAttempts(100)
          .build();

  @WorkflowInterface
  public interface ScriptedWorkflow {
    @WorkflowMethod
    void runScript(String name);

    @SignalMethod
    void runInSignal(String name);

    @QueryMethod
    String writeInQuery();

    @UpdateMethod
    void writeInUpdate(boolean valid);

    @UpdateValidatorMethod(updateName = "writeInUpdate")
    void writeInValidator(boolean valid);
  }

  @ActivityInterface
  public interface LargeResultActivity {
    byte[] runWithResult(String scriptName, int resultBytes);
  }

  @ActivityInterface
  public interface ScriptedActivity {
    void runScript(String name);
  }

  private final Map<String, Runnable> scripts = new ConcurrentHashMap<>();
  private final EpochStreamPlugin plugin;
  private final WorkerFactory factory;

  /** The {@code interceptors} run between the plugin and the server. */
  TestWorker(
      String temporalTarget,
      EpochStreamPlugin plugin,
      String taskQueue,
      ClientInterceptor... interceptors) {
    this(
        temporalTarget,
        plugin,
        taskQueue,
        WorkflowClientOptions.getDefaultInstance(),
        interceptors);
  }

  TestWorker(
      String temporalTarget,
      EpochStreamPlugin plugin,
      String taskQueue,
      WorkflowClientOptions clientOptions,
      ClientInterceptor... interceptors) {
    this(
        WorkflowServiceStubsOptions.newBuilder()
            .setTarget(temporalTarget)
            .setGrpcClientInterceptors(List.of(interceptors)),
        plugin,
        taskQueue,
        clientOptions);
  }

  TestWorker(
      WorkflowServiceStubsOptions.Builder serviceOptions,
      EpochStreamPlugin plugin,
      String taskQueue,
      WorkflowClientOptions clientOptions) {
    this.plugin = plugin;
    var service = WorkflowServiceStubs.newServiceStubs(serviceOptions.setPlugins(plugin).build());
    factory = WorkerFactory.newInstance(WorkflowClient.newInstance(service, clientOptions));
    Worker worker =
        factory.newWorker(
            taskQueue,
            WorkerOptions.newBuilder()
                .setDefaultDeadlockDetectionTimeout(60_000)
                // Leaves the size check to the server, as with one that does not advertise its
                // limits.
                .setDisablePayloadErrorLimit(true)
                // Each open poll of a paused worker holds a task until its timeout.
                .setMaxConcurrentActivityTaskPollers(1)
                .setMaxConcurrentWorkflowTaskPollers(2)
                .setStickyQueueScheduleToStartTimeout(Duration.ofSeconds(1))
                .build());
    worker.registerWorkflowImplementationFactory(
        ScriptedWorkflow.class, WorkflowImplementation::new);
    worker.registerActivitiesImplementations(
        (ScriptedActivity) name -> scripts.get(name).run(),
        (LargeResultActivity)
            (name, resultBytes) -> {
              scripts.get(name).run();
              return new byte[resultBytes];
            });
  }

  void addScript(String name, Runnable script) {
    scripts.put(name, script);
  }

  void start() {
    factory.start();
  }

  /** Returns at once. Running activities learn of it from their next heartbeat. */
  void startShutdown() {
    factory.shutdown();
  }

  /** Does what a full workflow cache does at any time, without the per-run lock. */
  void evictWorkflows() {
    Method getCache = ReflectionSupport.findMethod(WorkerFactory.class, "getCache").orElseThrow();
    ((WorkflowExecutorCache) ReflectionSupport.invokeMethod(getCache, factory)).invalidateAll();
  }

  WorkflowClient getClient() {
    return factory.getWorkflowClient();
  }

  String getStreamName(WorkflowExecution execution) {
    return plugin.getStreamName(getClient(), execution);
  }

  /**
   * Runs {@code hook} when the SDK serializes the first result of a {@link LargeResultActivity}.
   */
  static WorkflowClientOptions createOptionsWithResultHook(Runnable hook) {
    AtomicBoolean called = new AtomicBoolean();
    var converter =
        new DefaultDataConverter(DefaultDataConverter.STANDARD_PAYLOAD_CONVERTERS) {
          @Override
          public <T> Optional<Payload> toPayload(T value) {
            if (value instanceof byte[] && !called.getAndSet(true)) {
              hook.run();
            }
            return super.toPayload(value);
          }

          @Override
          public DataConverter withContext(SerializationContext context) {
            return this;
          }
        };
    return WorkflowClientOptions.newBuilder().setDataConverter(converter).build();
  }

  static void runActivity(String name) {
    runActivity(name, Duration.ofMinutes(2));
  }

  static void runActivity(String name, Duration timeout) {
    Workflow.newActivityStub(
            ScriptedActivity.class,
            ActivityOptions.newBuilder()
                .setStartToCloseTimeout(timeout)
                .setRetryOptions(FAST_RETRY)
                .build())
        .runScript(name);
  }

  static void runLocalActivity(String name, Duration timeout) {
    Workflow.newLocalActivityStub(
            ScriptedActivity.class,
            LocalActivityOptions.newBuilder()
                .setStartToCloseTimeout(timeout)
                .setRetryOptions(FAST_RETRY)
                .build())
        .runScript(name);
  }

  static void runChild(String name) {
    Workflow.newChildWorkflowStub(ScriptedWorkflow.class).runScript(name);
  }

  static int getActivityAttempt() {
    return Activity.getExecutionContext().getInfo().getAttempt();
  }

  @Override
  public void close() {
    factory.shutdownNow();
    factory.awaitTermination(30, TimeUnit.SECONDS);
    plugin.close();
    getClient().getWorkflowServiceStubs().shutdownNow();
  }

  public final class WorkflowImplementation implements ScriptedWorkflow {
    private final Consumer<Object> storedWriter = EpochStream.getWriter();

    @Override
    public void runScript(String name) {
      scripts.get(name).run();
    }

    @Override
    public void runInSignal(String name) {
      runScript(name);
    }

    @Override
    public String writeInQuery() {
      EpochStream.write("query");
      return "result";
    }

    @Override
    public void writeInUpdate(boolean valid) {
      EpochStream.write("update");
    }

    @Override
    public void writeInValidator(boolean valid) {
      EpochStream.write("validator");
      storedWriter.accept("validator");
      checkArgument(valid, "invalid update");
    }
  }
}
