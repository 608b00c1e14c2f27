package io.epochstream.temporal;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.epochstream.client.EpochStreamClient;
import io.epochstream.resolver.Resolver;
import io.epochstream.resolver.ResolverOptions;
import io.epochstream.resolver.temporal.TemporalResolverSource;
import io.temporal.api.common.v1.WorkflowExecution;
import io.temporal.client.WorkflowClient;
import io.temporal.common.SimplePlugin;
import io.temporal.common.WorkflowExecutionHistory;
import io.temporal.serviceclient.WorkflowServiceStubs;
import io.temporal.serviceclient.WorkflowServiceStubsOptions;
import io.temporal.worker.Worker;
import io.temporal.worker.WorkerFactory;
import io.temporal.worker.WorkerFactoryOptions;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Connects one Temporal {@link WorkerFactory} to an epochstream cluster, and runs a resolver while
 * it is open. Register it on the service stubs, because it intercepts task completions:
 *
 * <pre>{@code
 * var plugin = EpochStreamPlugin.builder("http://127.0.0.1:4437").build();
 * var service = WorkflowServiceStubs.newServiceStubs(
 *     WorkflowServiceStubsOptions.newBuilder().setPlugins(plugin).build());
 * }</pre>
 */
public final class EpochStreamPlugin extends SimplePlugin implements AutoCloseable {
  private static final String NAME = "io.epochstream";

  private final EpochStreamClient client;
  private final ResolverOptions resolverOptions;
  private final boolean runResolver;
  private final UnaryOperator<String> streamNamer;
  private final WorkflowStreams streams;
  private final CompletionInterceptor completions;
  private final OutputInterceptor outputInterceptor;
  private final SdkBoundaryInterceptor boundaryInterceptor = new SdkBoundaryInterceptor();
  private final AtomicBoolean started = new AtomicBoolean();
  private volatile @Nullable WorkflowServiceStubs service;

  private EpochStreamPlugin(PluginBuilder builder) {
    super(NAME);
    var earlyResumption = builder.earlyResumption.get();
    client = builder.clientBuilder.build();
    resolverOptions = builder.resolverOptions;
    runResolver = builder.runResolver;
    streamNamer = builder.streamNamer;
    streams =
        new WorkflowStreams(client, this::getService, streamNamer, builder.separateChildStreams);
    OutputRegistry outputs = new OutputRegistry();
    PreparedActivities activities = new PreparedActivities();
    completions = new CompletionInterceptor(streams, outputs, activities);
    outputInterceptor =
        new OutputInterceptor(
            earlyResumption,
            streams,
            outputs,
            activities,
            builder.objectMapper,
            this::checkCompletionsIntercepted);
  }

  /** Starts a builder for the cluster at {@code url}, with commas between several nodes. */
  public static PluginBuilder builder(String url) {
    return builder(EpochStreamClient.builder().url(url));
  }

  /** Starts a builder with custom client settings, such as a token. */
  public static PluginBuilder builder(EpochStreamClient.Builder clientBuilder) {
    return new PluginBuilder(clientBuilder);
  }

  /** Returns the plugin's client, for reading and administering streams. */
  public EpochStreamClient getClient() {
    return client;
  }

  /**
   * Returns the name of the stream that {@code execution} writes to. No other execution of its
   * workflow id has that name. The call blocks, creates nothing, and needs write access but no
   * worker. After a later reset or workflow retry, the stream ends with a link to its successor.
   *
   * @param workflowClient supplies the connection to Temporal and the namespace
   * @param execution the result of starting the workflow. Without a run id, it selects the latest
   *     run
   * @throws io.epochstream.client.FencedException if the stream has ended and was deleted
   * @throws io.grpc.StatusRuntimeException with {@code NOT_FOUND} if Temporal has no such run
   */
  public String getStreamName(WorkflowClient workflowClient, WorkflowExecution execution) {
    return streams.getStreamName(
        workflowClient.getWorkflowServiceStubs(),
        workflowClient.getOptions().getNamespace(),
        execution);
  }

  /**
   * A started worker polls before it runs a task, so {@link #completions} has intercepted a call
   * unless it was removed. The stubs' options cannot tell a removed interceptor from a wrapped one.
   */
  private void checkCompletionsIntercepted() {
    checkState(
        !started.get() || completions.hasInterceptedCall(),
        "a later plugin removed the gRPC interceptor of EpochStreamPlugin; it must call"
            + " addGrpcClientInterceptor instead of setGrpcClientInterceptors");
  }

  private WorkflowServiceStubs getService() {
    return requireNonNull(service, "the WorkerFactory has not been started");
  }

  @Override
  public void configureServiceStubs(WorkflowServiceStubsOptions.Builder builder) {
    builder.addGrpcClientInterceptor(completions);
  }

  @Override
  public void configureWorkerFactory(WorkerFactoryOptions.Builder builder) {
    SimplePlugin.newBuilder(NAME)
        .addWorkerInterceptors(outputInterceptor, boundaryInterceptor)
        .build()
        .configureWorkerFactory(builder);
  }

  @Override
  public void startWorkerFactory(WorkerFactory factory, Consumer<WorkerFactory> next) {
    checkState(
        Arrays.asList(
                factory.getWorkflowClient().getWorkflowServiceStubs().getOptions().getPlugins())
            .contains(this),
        "register EpochStreamPlugin with WorkflowServiceStubsOptions.Builder.setPlugins");
    // OutputRegistry depends on the SDK's per-run lock, whose scope is one factory.
    checkState(
        started.compareAndSet(false, true),
        "each WorkerFactory needs its own EpochStreamPlugin and WorkflowServiceStubs");
    // Not earlier: the SDK also passes stubs to a plugin whose connection then fails.
    service = factory.getWorkflowClient().getWorkflowServiceStubs();
    boundaryInterceptor.moveToLastIndex(factory);
    if (runResolver) {
      String namespace = factory.getWorkflowClient().getOptions().getNamespace();
      Resolver.start(
          client,
          resolverOptions,
          new TemporalResolverSource(client, getService(), namespace, streamNamer));
    }
    next.accept(factory);
  }

  @Override
  public void replayWorkflowExecution(
      Worker worker, WorkflowExecutionHistory history, ReplayCallback next) throws Exception {
    // An explicit replay bypasses the per-run lock, and could displace a live task's output.
    checkState(!started.get(), "replay histories on a WorkerFactory that has not been started");
    next.replay(worker, history);
  }

  /** Stops the resolver and the client. Call it after the worker factory has terminated. */
  @Override
  public void close() {
    streams.close();
    client.close();
  }

  /** Collects the optional settings. All workers of a workflow must name streams alike. */
  public static final class PluginBuilder {
    private final EpochStreamClient.Builder clientBuilder;
    private UnaryOperator<String> streamNamer = UnaryOperator.identity();
    private boolean separateChildStreams;
    private ObjectMapper objectMapper = new ObjectMapper();
    private ResolverOptions resolverOptions = ResolverOptions.DEFAULT;
    private boolean runResolver = true;
    private Supplier<EarlyResumption> earlyResumption =
        () -> EarlyResumption.fromSdk(WorkerFactory.class.getClassLoader());

    private PluginBuilder(EpochStreamClient.Builder clientBuilder) {
      this.clientBuilder = clientBuilder;
    }

    /** Lets a test replace the SDK class that {@link EarlyResumption} looks for. */
    PluginBuilder earlyResumption(EarlyResumption earlyResumption) {
      this.earlyResumption = () -> earlyResumption;
      return this;
    }

    /**
     * Sets the injective function from a workflow id to the name that its executions share. The
     * default is the identity.
     */
    public PluginBuilder streamNamer(UnaryOperator<String> streamNamer) {
      this.streamNamer = requireNonNull(streamNamer, "streamNamer");
      return this;
    }

    /**
     * Gives each child workflow its own stream. It is off by default, so that one reader sees all
     * output. Turn it on if each child has its own readers. See journal/temporal-adapter.md.
     */
    public PluginBuilder separateChildStreams(boolean separateChildStreams) {
      this.separateChildStreams = separateChildStreams;
      return this;
    }

    /** Sets the serializer of records. */
    public PluginBuilder objectMapper(ObjectMapper objectMapper) {
      this.objectMapper = requireNonNull(objectMapper, "objectMapper");
      return this;
    }

    public PluginBuilder resolverOptions(ResolverOptions resolverOptions) {
      this.resolverOptions = requireNonNull(resolverOptions, "resolverOptions");
      return this;
    }

    /**
     * Sets whether the worker runs a resolver, which needs an admin token. It is on by default.
     * Turn it off if {@code epochstream resolver} runs as a service.
     */
    public PluginBuilder runResolver(boolean runResolver) {
      this.runResolver = runResolver;
      return this;
    }

    public EpochStreamPlugin build() {
      return new EpochStreamPlugin(this);
    }
  }
}
