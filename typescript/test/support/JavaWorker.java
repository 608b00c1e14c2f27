import io.epochstream.temporal.EpochStream;
import io.epochstream.temporal.EpochStreamPlugin;
import io.epochstream.temporal.TestInterceptors;
import io.grpc.ClientInterceptor;
import io.temporal.activity.ActivityOptions;
import io.temporal.activity.DynamicActivity;
import io.temporal.client.WorkflowClient;
import io.temporal.common.converter.EncodedValues;
import io.temporal.serviceclient.WorkflowServiceStubs;
import io.temporal.serviceclient.WorkflowServiceStubsOptions;
import io.temporal.worker.Worker;
import io.temporal.worker.WorkerFactory;
import io.temporal.workflow.ActivityStub;
import io.temporal.workflow.DynamicWorkflow;
import io.temporal.workflow.Promise;
import io.temporal.workflow.Workflow;
import java.time.Duration;

/**
 * The Java worker of temporal-mixed.test.js. Its arguments are the cluster's URL, Temporal's
 * address, the task queue, the stream prefix, and the type of response on which it halts.
 */
public final class JavaWorker {
  public static void main(String[] args) {
    EpochStreamPlugin plugin =
        EpochStreamPlugin.builder(args[0])
            .streamNamer(workflowId -> args[3] + workflowId)
            .runResolver(false)
            .build();
    WorkflowServiceStubs service =
        WorkflowServiceStubs.newServiceStubs(
            WorkflowServiceStubsOptions.newBuilder()
                .setTarget(args[1])
                .addGrpcClientInterceptor(createHaltingInterceptor(args[4]))
                .setPlugins(plugin)
                .build());
    WorkerFactory factory = WorkerFactory.newInstance(WorkflowClient.newInstance(service));
    Worker worker = factory.newWorker(args[2]);
    worker.registerWorkflowImplementationTypes(MixedWorkflow.class);
    DynamicActivity writeArgument =
        arguments -> {
          EpochStream.write(arguments.get(0, String.class));
          return null;
        };
    worker.registerActivitiesImplementations(writeArgument);
    factory.start();
  }

  /** Runs the script "late" beside the script "first", which goes to the given task queue. */
  public static final class MixedWorkflow implements DynamicWorkflow {
    @Override
    public Object execute(EncodedValues arguments) {
      EpochStream.write("java before");
      Promise<Object> late = createStub("shared").executeAsync("runScript", Object.class, "late");
      createStub(arguments.get(0, String.class)).execute("runScript", Object.class, "first");
      EpochStream.write("java after");
      return late.get();
    }

    private static ActivityStub createStub(String taskQueue) {
      return Workflow.newUntypedActivityStub(
          ActivityOptions.newBuilder()
              .setTaskQueue(taskQueue)
              .setStartToCloseTimeout(Duration.ofMinutes(2))
              .build());
    }
  }

  /** Halts the process before the plugin sees a response of the type {@code responseType}. */
  private static ClientInterceptor createHaltingInterceptor(String responseType) {
    return TestInterceptors.rewriteResponses(
        Object.class,
        response -> {
          if (response.getClass().getSimpleName().equals(responseType)) {
            Runtime.getRuntime().halt(3);
          }
          return response;
        });
  }
}
