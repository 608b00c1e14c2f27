package io.epochstream.resolver.temporal;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableRangeSet;
import com.google.protobuf.ByteString;
import com.google.protobuf.util.Durations;
import com.google.protobuf.util.Timestamps;
import io.epochstream.client.AttemptSpec;
import io.epochstream.client.AttemptWriter;
import io.epochstream.client.EpochStreamException;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.StreamNames;
import io.epochstream.resolver.temporal.format.CompletionStamp;
import io.epochstream.resolver.temporal.format.RunScope;
import io.epochstream.resolver.temporal.format.TaskPosition;
import io.epochstream.resolver.temporal.format.WorkflowReference;
import io.epochstream.resolver.temporal.history.TemporalNamespace;
import io.temporal.api.command.v1.Command;
import io.temporal.api.common.v1.Header;
import io.temporal.api.common.v1.Payload;
import io.temporal.api.common.v1.WorkflowExecution;
import io.temporal.api.enums.v1.CommandType;
import io.temporal.api.enums.v1.ParentClosePolicy;
import io.temporal.api.enums.v1.ResetReapplyExcludeType;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.taskqueue.v1.TaskQueue;
import io.temporal.api.workflowservice.v1.DeleteWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.DescribeWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.GetWorkflowExecutionHistoryRequest;
import io.temporal.api.workflowservice.v1.PollActivityTaskQueueRequest;
import io.temporal.api.workflowservice.v1.PollActivityTaskQueueResponse;
import io.temporal.api.workflowservice.v1.PollWorkflowTaskQueueRequest;
import io.temporal.api.workflowservice.v1.PollWorkflowTaskQueueResponse;
import io.temporal.api.workflowservice.v1.ResetActivityRequest;
import io.temporal.api.workflowservice.v1.ResetWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.RespondActivityTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.RespondActivityTaskFailedRequest;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskFailedRequest;
import io.temporal.api.workflowservice.v1.SignalWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.StartWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.TerminateWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.WorkflowServiceBlockingStub;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Acts as the worker of one workflow id, one task per call, so that a test decides the exact order
 * of all events. It writes as docs/temporal-formats.md specifies, or as a released worker did.
 */
final class ScriptedWorkflow {
  private static final String NAMESPACE = "default";

  final String workflowId;

  private final TestSystem system;
  private final WorkflowServiceBlockingStub temporal;
  private final TaskQueue taskQueue;

  /** Null unless the worker acts as one of an earlier release. */
  private @Nullable ReleasedWorker releasedWorker;

  private boolean addsHeaders = true;
  private int maxActivityAttempts;

  /** The id of the WorkflowTaskCompleted event of a run, to which it can be reset. */
  record Point(String runId, long eventId) {}

  /**
   * How a released worker writes.
   *
   * @param referenceVersion 1 for release 0.1.0, and 2 for releases 0.2.0 and 0.3.0
   * @param stream the name that it has claimed
   */
  record ReleasedWorker(int referenceVersion, String stream) {}

  /** A started attempt of an activity. */
  final class Activity {
    private final PollActivityTaskQueueResponse task =
        temporal.pollActivityTaskQueue(
            PollActivityTaskQueueRequest.newBuilder()
                .setNamespace(NAMESPACE)
                .setTaskQueue(taskQueue)
                .build());
    private @Nullable AttemptWriter writer;

    Activity write(String text) {
      writer = system.client.openAttempt(createAttempt(task));
      writer.append('"' + text + '"');
      writer.flush();
      return this;
    }

    Activity prepare() {
      writer.prepare();
      return this;
    }

    Activity complete() {
      temporal.respondActivityTaskCompleted(
          RespondActivityTaskCompletedRequest.newBuilder()
              .setNamespace(NAMESPACE)
              .setTaskToken(task.getTaskToken())
              .setIdentity(
                  writer == null ? "worker" : CompletionStamp.stampIdentity("worker", getId()))
              .build());
      return this;
    }

    void commit() {
      writer.commit();
    }

    AttemptId getId() {
      return writer.getId();
    }

    /** Lets Temporal retry the activity without a word to the cluster, as after a timeout. */
    Activity retry() {
      var request =
          RespondActivityTaskFailedRequest.newBuilder()
              .setNamespace(NAMESPACE)
              .setTaskToken(task.getTaskToken());
      request.getFailureBuilder().getApplicationFailureInfoBuilder().setType("Test");
      temporal.respondActivityTaskFailed(request.build());
      return new Activity();
    }
  }

  ScriptedWorkflow(TestSystem system, String workflowId) {
    this.system = system;
    this.workflowId = workflowId;
    temporal = system.service.blockingStub();
    taskQueue = TaskQueue.newBuilder().setName(UUID.randomUUID().toString()).build();
  }

  ScriptedWorkflow start(Consumer<StartWorkflowExecutionRequest.Builder> options) {
    var request =
        StartWorkflowExecutionRequest.newBuilder()
            .setNamespace(NAMESPACE)
            .setWorkflowId(workflowId)
            .setTaskQueue(taskQueue)
            .setRequestId(UUID.randomUUID().toString());
    request.getWorkflowTypeBuilder().setName("Scripted");
    options.accept(request);
    temporal.startWorkflowExecution(request.build());
    return this;
  }

  ScriptedWorkflow useWorker(@Nullable ReleasedWorker worker) {
    releasedWorker = worker;
    return this;
  }

  /** Without the plugin, workflow tasks add no headers. Activities still write. */
  ScriptedWorkflow usePluginInWorkflowTasks(boolean usesPlugin) {
    addsHeaders = usesPlugin;
    return this;
  }

  ScriptedWorkflow limitActivityAttempts(int maxAttempts) {
    maxActivityAttempts = maxAttempts;
    return this;
  }

  /** Runs one activity for each text. Returns the point before the last of them. */
  Point write(String... texts) {
    Point point = null;
    for (String text : texts) {
      point = scheduleActivity(addsHeaders);
      prepareActivity(text).complete().commit();
    }
    return point;
  }

  /** A fork between a child's open and its prepare fails the attempt, which Temporal retries. */
  private Activity prepareActivity(String text) {
    Activity activity = new Activity();
    try {
      return activity.write(text).prepare();
    } catch (EpochStreamException e) {
      if (e.getCode() != ErrorCode.SUPERSEDED) {
        throw e;
      }
      return activity.retry().write(text).prepare();
    }
  }

  Activity startActivity() {
    scheduleActivity(/* hasHeaders= */ true);
    return new Activity();
  }

  /** Acts as a workflow worker without the plugin. */
  Activity startActivityWithoutHeaders() {
    scheduleActivity(/* hasHeaders= */ false);
    return new Activity();
  }

  /** Starts the activity that a reset or an earlier call has left scheduled. */
  Activity pollActivity() {
    return new Activity();
  }

  /** No earlier activity is listed as concurrent. */
  Point scheduleActivity(boolean hasHeaders) {
    return completeTask(
        task -> {
          long number =
              1
                  + task.getHistory().getEventsList().stream()
                      .filter(HistoryEvent::hasActivityTaskScheduledEventAttributes)
                      .count();
          var command = createCommand(CommandType.COMMAND_TYPE_SCHEDULE_ACTIVITY_TASK);
          var activity =
              command
                  .getScheduleActivityTaskCommandAttributesBuilder()
                  .setActivityId("activity-" + number)
                  .setTaskQueue(taskQueue)
                  .setStartToCloseTimeout(Durations.fromMinutes(10));
          activity.getActivityTypeBuilder().setName("Write");
          activity
              .getRetryPolicyBuilder()
              .setInitialInterval(Durations.fromMillis(10))
              .setMaximumAttempts(maxActivityAttempts);
          if (hasHeaders) {
            activity.setHeader(
                createHeader(task, scope -> scope.toActivityHeader(/* isDetached= */ false))
                    .putFields(
                        TaskPosition.HEADER_NAME,
                        TaskPosition.createForActivity(number, ImmutableRangeSet.of())
                            .toPayload()));
          }
          return List.of(command.build());
        });
  }

  void requestCancellationOfLastActivity() {
    completeTask(
        task -> {
          var command = createCommand(CommandType.COMMAND_TYPE_REQUEST_CANCEL_ACTIVITY_TASK);
          task.getHistory().getEventsList().stream()
              .filter(HistoryEvent::hasActivityTaskScheduledEventAttributes)
              .forEach(
                  event ->
                      command
                          .getRequestCancelActivityTaskCommandAttributesBuilder()
                          .setScheduledEventId(event.getEventId()));
          return List.of(command.build());
        });
  }

  ScriptedWorkflow startChild() {
    return startChild(ParentClosePolicy.PARENT_CLOSE_POLICY_TERMINATE);
  }

  ScriptedWorkflow startChild(ParentClosePolicy policy) {
    return startChild(policy, /* hasRetries= */ false);
  }

  ScriptedWorkflow startChild(ParentClosePolicy policy, boolean hasRetries) {
    return startChild(UUID.randomUUID().toString(), policy, hasRetries);
  }

  ScriptedWorkflow startChild(String childId, ParentClosePolicy policy, boolean hasRetries) {
    ScriptedWorkflow child = new ScriptedWorkflow(system, childId).useWorker(releasedWorker);
    completeTask(
        task -> {
          var command = createCommand(CommandType.COMMAND_TYPE_START_CHILD_WORKFLOW_EXECUTION);
          boolean sharesStream =
              policy == ParentClosePolicy.PARENT_CLOSE_POLICY_TERMINATE && !hasRetries;
          if (hasRetries) {
            command
                .getStartChildWorkflowExecutionCommandAttributesBuilder()
                .getRetryPolicyBuilder()
                .setInitialInterval(Durations.fromMillis(10));
          }
          command
              .getStartChildWorkflowExecutionCommandAttributesBuilder()
              .setNamespace(NAMESPACE)
              .setWorkflowId(child.workflowId)
              .setTaskQueue(child.taskQueue)
              .setParentClosePolicy(policy)
              .setHeader(createHeader(task, scope -> scope.toChildHeader(sharesStream)))
              .getWorkflowTypeBuilder()
              .setName("Scripted");
          return List.of(command.build());
        });
    TestSystem.waitUntil(
        "the child has started",
        () ->
            readHistory("").stream()
                .map(event -> event.getChildWorkflowExecutionStartedEventAttributes())
                .anyMatch(
                    started ->
                        started.getWorkflowExecution().getWorkflowId().equals(child.workflowId)));
    return child;
  }

  void continueAsNew() {
    completeTask(
        task -> {
          var command = createCommand(CommandType.COMMAND_TYPE_CONTINUE_AS_NEW_WORKFLOW_EXECUTION);
          var started = task.getHistory().getEvents(0).getWorkflowExecutionStartedEventAttributes();
          var successor =
              command
                  .getContinueAsNewWorkflowExecutionCommandAttributesBuilder()
                  .setTaskQueue(taskQueue)
                  .setHeader(createHeader(task, RunScope::toContinueAsNewHeader));
          if (started.hasRetryPolicy()) {
            successor.setRetryPolicy(started.getRetryPolicy());
          }
          return List.of(command.build());
        });
  }

  /** Leaves the end marker to the resolver. */
  void complete() {
    var command = createCommand(CommandType.COMMAND_TYPE_COMPLETE_WORKFLOW_EXECUTION);
    command.getCompleteWorkflowExecutionCommandAttributesBuilder();
    completeTask(task -> List.of(command.build()));
  }

  void fail() {
    var command = createCommand(CommandType.COMMAND_TYPE_FAIL_WORKFLOW_EXECUTION);
    command
        .getFailWorkflowExecutionCommandAttributesBuilder()
        .getFailureBuilder()
        .getApplicationFailureInfoBuilder()
        .setType("Test");
    completeTask(task -> List.of(command.build()));
  }

  /** Completes a task without commands. */
  Point markPoint() {
    return completeTask(task -> List.of());
  }

  /** Returns the id of the new run. */
  String reset(Point point) {
    return temporal
        .resetWorkflowExecution(
            ResetWorkflowExecutionRequest.newBuilder()
                .setNamespace(NAMESPACE)
                .setWorkflowExecution(createExecution(point.runId()))
                .setWorkflowTaskFinishEventId(point.eventId())
                .addResetReapplyExcludeTypes(
                    ResetReapplyExcludeType.RESET_REAPPLY_EXCLUDE_TYPE_SIGNAL)
                .setRequestId(UUID.randomUUID().toString())
                .setReason("test")
                .build())
        .getRunId();
  }

  /** Restarts the attempt counters of the pending activities, as an operator can. */
  void resetActivities() {
    temporal.resetActivity(
        ResetActivityRequest.newBuilder()
            .setNamespace(NAMESPACE)
            .setExecution(createExecution(""))
            .setType("Write")
            .build());
  }

  void terminate() {
    temporal.terminateWorkflowExecution(
        TerminateWorkflowExecutionRequest.newBuilder()
            .setNamespace(NAMESPACE)
            .setWorkflowExecution(createExecution(""))
            .build());
  }

  void deleteHistory(String runId) {
    temporal.deleteWorkflowExecution(
        DeleteWorkflowExecutionRequest.newBuilder()
            .setNamespace(NAMESPACE)
            .setWorkflowExecution(createExecution(runId))
            .build());
    TestSystem.waitUntil(
        "the history is deleted",
        () -> TemporalNamespace.findRetained(() -> readHistory(runId)).isEmpty());
  }

  /** Returns once Temporal's eventually consistent listing has the latest run. */
  void waitUntilListed() {
    String query = "RunId = '" + getRunId() + "'";
    TemporalNamespace namespace = new TemporalNamespace(system.service, NAMESPACE);
    TestSystem.waitUntil(
        "the run is listed",
        () -> namespace.listRuns(query, ByteString.EMPTY).getExecutionsCount() > 0);
  }

  String getRunId() {
    return temporal
        .describeWorkflowExecution(
            DescribeWorkflowExecutionRequest.newBuilder()
                .setNamespace(NAMESPACE)
                .setExecution(createExecution(""))
                .build())
        .getWorkflowExecutionInfo()
        .getExecution()
        .getRunId();
  }

  String getPlainName() {
    return TestSystem.NAMER.apply(workflowId);
  }

  String getGenerationName() {
    return StreamNames.pinGeneration(getPlainName(), getRunId());
  }

  String getStreamName() {
    return getStreamName(getRunId());
  }

  String getStreamName(String runId) {
    RunScope scope = computeScope(runId, readHistory(runId).get(0));
    return system
        .client
        .getAdmin()
        .locateStream(
            scope.getStream(TestSystem.NAMER),
            scope.getSeedPolicy(TestSystem.NAMER),
            formatReference(runId))
        .join();
  }

  /** Prepares an attempt for the next workflow task, and fails that task after {@code action}. */
  void failTaskAfterPrepare(Runnable action) {
    PollWorkflowTaskQueueResponse task = pollTask();
    String runId = task.getWorkflowExecution().getRunId();
    Epoch epoch =
        new Epoch(
            0,
            TaskPosition.getWorkflowTask(/* activityCount= */ 0, task.getStartedEventId()),
            Timestamps.toMicros(task.getStartedTime()));
    AttemptWriter writer =
        system.client.openAttempt(
            AttemptSpec.builder(
                    getGenerationName(), epoch, Timestamps.toMillis(task.getStartedTime()))
                .reference(formatReference(runId))
                .build());
    writer.append("\"record\"");
    writer.prepare();
    action.run();
    failTask(task);
  }

  void failTask() {
    failTask(pollTask());
  }

  private void failTask(PollWorkflowTaskQueueResponse task) {
    temporal.respondWorkflowTaskFailed(
        RespondWorkflowTaskFailedRequest.newBuilder()
            .setNamespace(NAMESPACE)
            .setTaskToken(task.getTaskToken())
            .build());
  }

  private PollWorkflowTaskQueueResponse pollTask() {
    return temporal.pollWorkflowTaskQueue(
        PollWorkflowTaskQueueRequest.newBuilder()
            .setNamespace(NAMESPACE)
            .setTaskQueue(taskQueue)
            .build());
  }

  private Point completeTask(Function<PollWorkflowTaskQueueResponse, List<Command>> commands) {
    temporal.signalWorkflowExecution(
        SignalWorkflowExecutionRequest.newBuilder()
            .setNamespace(NAMESPACE)
            .setWorkflowExecution(createExecution(""))
            .setSignalName("continue")
            .build());
    PollWorkflowTaskQueueResponse task = pollTask();
    assertThat(task.getNextPageToken()).isEmpty();
    temporal.respondWorkflowTaskCompleted(
        RespondWorkflowTaskCompletedRequest.newBuilder()
            .setNamespace(NAMESPACE)
            .setTaskToken(task.getTaskToken())
            .addAllCommands(commands.apply(task))
            .build());
    return new Point(task.getWorkflowExecution().getRunId(), task.getStartedEventId() + 1);
  }

  private static Command.Builder createCommand(CommandType type) {
    return Command.newBuilder().setCommandType(type);
  }

  private Header.Builder createHeader(
      PollWorkflowTaskQueueResponse task, Function<RunScope, Payload> encoder) {
    RunScope scope =
        computeScope(task.getWorkflowExecution().getRunId(), task.getHistory().getEvents(0));
    return releasedWorker != null || !addsHeaders
        ? Header.newBuilder()
        : Header.newBuilder().putFields(RunScope.HEADER_NAME, encoder.apply(scope));
  }

  private RunScope computeScope(String runId, HistoryEvent firstEvent) {
    return RunScope.computeForRun(
        RunScope.RunStart.fromEvent(workflowId, runId, firstEvent),
        /* separateChildStreams= */ false);
  }

  private AttemptSpec createAttempt(PollActivityTaskQueueResponse task) {
    String runId = task.getWorkflowExecution().getRunId();
    var header = task.getHeader().getFieldsMap();
    TaskPosition position = TaskPosition.fromHeader(header).orElse(null);
    long taskNumber =
        position == null ? Timestamps.toMillis(task.getScheduledTime()) : position.task();
    long attemptNumber =
        Timestamps.toMillis(task.getCurrentAttemptScheduledTime()) * 1000 + task.getAttempt();
    long startedAtMs = Timestamps.toMillis(task.getStartedTime());
    if (releasedWorker != null) {
      return createReleasedAttempt(runId, taskNumber, attemptNumber, startedAtMs);
    }
    RunScope scope = RunScope.computeForActivity(workflowId, runId, header);
    return AttemptSpec.builder(
            scope.getStream(TestSystem.NAMER),
            new Epoch(scope.run(), taskNumber, attemptNumber),
            startedAtMs)
        .producer(
            position == null
                ? RunScope.getUnnumberedProducer(runId, task.getActivityId())
                : scope.getActivityProducer(position))
        .reference(formatReference(runId))
        .seed(scope.getSeedPolicy(TestSystem.NAMER))
        .chainStartedAtMs(scope.startedAtMs())
        .ordered(true)
        .build();
  }

  private AttemptSpec createReleasedAttempt(
      String runId, long taskNumber, long attemptNumber, long startedAtMs) {
    List<HistoryEvent> events = readHistory(runId);
    var started = events.get(0).getWorkflowExecutionStartedEventAttributes();
    long runNumber =
        events.stream()
            .filter(
                event -> event.getWorkflowTaskFailedEventAttributes().getNewRunId().equals(runId))
            .findFirst()
            .orElse(events.get(0))
            .getTaskId();
    String firstRunId = started.getFirstExecutionRunId();
    return AttemptSpec.builder(
            releasedWorker.stream(), new Epoch(runNumber, taskNumber, attemptNumber), startedAtMs)
        .producer(
            started.hasParentWorkflowExecution()
                ? "child/" + firstRunId
                : AttemptId.DEFAULT_PRODUCER)
        .reference(
            releasedWorker.referenceVersion() == 1
                ? String.join("/", "temporal1", NAMESPACE, runId, workflowId)
                : String.join(
                    "/", "temporal2", system.namespaceId, NAMESPACE, firstRunId, runId, workflowId))
        .build();
  }

  private String formatReference(String runId) {
    return new WorkflowReference(
            system.namespaceId, NAMESPACE, /* separateChildStreams= */ false, runId, workflowId)
        .toText();
  }

  private List<HistoryEvent> readHistory(String runId) {
    return temporal
        .getWorkflowExecutionHistory(
            GetWorkflowExecutionHistoryRequest.newBuilder()
                .setNamespace(NAMESPACE)
                .setExecution(createExecution(runId))
                .build())
        .getHistory()
        .getEventsList();
  }

  private WorkflowExecution createExecution(String runId) {
    return WorkflowExecution.newBuilder().setWorkflowId(workflowId).setRunId(runId).build();
  }
}
