package io.epochstream.testkit.engine;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.epochstream.client.AsyncClient;
import io.epochstream.client.Outcome;
import io.epochstream.client.OutcomeSource;
import io.epochstream.client.cluster.ClusterChannel;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.AttemptInfo;
import io.epochstream.resolver.Resolver;
import io.epochstream.resolver.ResolverOptions;
import io.epochstream.runtime.EventLoop;
import io.epochstream.testkit.engine.WorkerPool.Worker;
import io.epochstream.testkit.history.History;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A simulated durable-execution engine with its workers and resolver. It reaches the cluster only
 * through the public client, and adds its decisions and all its traffic to a {@link History}.
 *
 * <p>The load is open loop. The seed and the caller's scheduled times fix a schedule that assumes a
 * store without latency. Writes that the store holds up are sent as soon as possible and keep their
 * scheduled times. All times are values of {@link EventLoop#nanoTime}, and all calls and callbacks
 * are on that loop.
 */
public final class WorkflowEngine implements OutcomeSource, AutoCloseable {
  /** Closing the sockets of all lost workers at once would stall the loop during their retries. */
  private static final long CLIENT_CLOSE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private final EngineContext context;
  private final Map<String, StreamSteps> streams = new LinkedHashMap<>();
  private final AsyncClient resolverClient;
  private final Resolver resolver;

  /**
   * Starts the resolver. {@code channelFactory} opens a separate channel for it and for each
   * worker.
   */
  public WorkflowEngine(
      EventLoop loop,
      Supplier<? extends ClusterChannel> channelFactory,
      EngineOptions options,
      History history,
      EngineListener listener) {
    Supplier<AsyncClient> clientFactory =
        () ->
            new AsyncClient(
                loop,
                new RecordingChannel(channelFactory.get(), history, this::notifyCommit),
                this);
    context =
        new EngineContext(
            loop, options, history, listener, new WorkerPool(options.workerCount(), clientFactory));
    resolverClient = clientFactory.get();
    resolver = Resolver.start(resolverClient, options.resolver());
  }

  /**
   * Replaces the engine's one resolver by one in each available worker, as the Temporal plugin runs
   * them. Like that plugin, all writers then leave their predecessors to the resolvers. {@code
   * group} must be unique to this engine.
   */
  public void startWorkerResolvers(String group, ResolverOptions options) {
    resolver.close();
    context.isOrderedByResolver = stream -> true;
    var source = new EngineResolverSource(group, this, streams.keySet(), context.endedWorkflows);
    context.workers.startResolvers(client -> Resolver.start(client, options, source));
  }

  /** Starts the workflow that owns {@code stream}. The stream is created by its first step. */
  public Workflow startWorkflow(String stream) {
    StreamSteps steps = new StreamSteps(context, stream);
    checkArgument(
        streams.putIfAbsent(stream, steps) == null, "stream %s already has a workflow", stream);
    return steps.owner;
  }

  /**
   * Starts a workflow that writes to the stream of {@code parent} as another producer, and ends
   * with it.
   */
  public Workflow startChild(Workflow parent, String producer) {
    context.counters.increment(EngineCounter.CHILD_WORKFLOWS);
    return parent.steps.addChild(producer);
  }

  /**
   * Runs {@code action} at {@code timeNanos}, in time order with the engine's own actions. Steps
   * and faults that start from here have the same schedule in every run of a seed.
   */
  public void schedule(long timeNanos, Runnable action) {
    context.timers.schedule(timeNanos, action);
  }

  /**
   * Starts a step that is due at {@code scheduledNanos}, in parallel with the workflow's unfinished
   * steps, and retries it until it completes. Its faults follow the engine's rates.
   *
   * @return false if the workflow accepts no more steps
   */
  @CanIgnoreReturnValue
  public boolean runStep(Workflow workflow, StepProfile profile, long scheduledNanos) {
    return submitStep(workflow, profile, List.of(), scheduledNanos);
  }

  /**
   * Like {@link #runStep}, but the attempts follow {@code scripts} and have no other faults. A
   * further retry succeeds with the last script's profile.
   */
  @CanIgnoreReturnValue
  public boolean runScript(Workflow workflow, List<AttemptScript> scripts, long scheduledNanos) {
    checkArgument(!scripts.isEmpty(), "scripts must not be empty");
    return submitStep(workflow, scripts.get(scripts.size() - 1).profile(), scripts, scheduledNanos);
  }

  private boolean submitStep(
      Workflow workflow, StepProfile profile, List<AttemptScript> scripts, long scheduledNanos) {
    if (!workflow.isAcceptingSteps()) {
      return false;
    }
    workflow.steps.submitStep(
        new ScheduledStep(
            context, workflow, ScheduledStep.Kind.REGULAR, profile, scripts, () -> {}),
        scheduledNanos);
    return true;
  }

  /**
   * Writes {@code recordCount} records now, in a step without faults or listener calls, and runs
   * {@code onDone} after its commit.
   */
  public void preload(Workflow workflow, int recordCount, RecordSource records, Runnable onDone) {
    checkState(workflow.isAcceptingSteps(), "the workflow of %s is ending", workflow.getStream());
    StepProfile profile = StepProfile.ofFixed(recordCount, 0, records);
    workflow.steps.submitStep(
        new ScheduledStep(
            context,
            workflow,
            ScheduledStep.Kind.PRELOAD,
            profile,
            List.of(AttemptScript.ofSuccess(profile)),
            onDone),
        context.loop.nanoTime());
  }

  /** Closes the stream of {@code workflow} after its running steps, unless it is already ending. */
  public void closeWorkflow(Workflow workflow, long scheduledNanos) {
    workflow.steps.closeAfterSteps(scheduledNanos);
  }

  /**
   * Silences a {@code share} of the workers. Their attempts are retried after the task timeout,
   * spread over {@code spreadNanos}. New workers replace them after {@code durationNanos}.
   */
  public void loseWorkers(double share, long spreadNanos, long durationNanos) {
    long nowNanos = context.timers.getScheduledNanos();
    Set<Worker> lost = context.workers.suspendWorkers(share, context.scheduleRandom);
    for (ScheduledStep step : findRunningSteps(lost::contains)) {
      step.silenceAttempt(
          nowNanos + Math.round(spreadNanos * context.scheduleRandom.nextDouble()),
          AttemptSchedule.NEVER);
    }
    schedule(nowNanos + durationNanos, () -> context.workers.replaceWorkers(lost));
    for (int i = 1; i <= lost.size(); i++) {
      schedule(
          nowNanos + durationNanos + i * CLIENT_CLOSE_INTERVAL_NANOS,
          context.workers::closeRetiredClient);
    }
  }

  /**
   * Pauses a {@code share} of the workers. Their attempts are retried, and later resume as zombies.
   */
  public void pauseWorkers(double share, long durationNanos) {
    long nowNanos = context.timers.getScheduledNanos();
    Set<Worker> paused = context.workers.suspendWorkers(share, context.scheduleRandom);
    findRunningSteps(paused::contains)
        .forEach(step -> step.silenceAttempt(nowNanos, nowNanos + durationNanos));
    schedule(nowNanos + durationNanos, () -> context.workers.resumeWorkers(paused));
  }

  /**
   * Fails a {@code share} of the running attempts now, and of those that start within {@code
   * durationNanos}.
   */
  public void failAttempts(double share, long durationNanos) {
    long nowNanos = context.timers.getScheduledNanos();
    findRunningSteps(worker -> context.scheduleRandom.nextDouble() < share)
        .forEach(step -> step.failAttempt(nowNanos));
    context.attemptFailureRate = share;
    schedule(
        nowNanos + durationNanos,
        () -> context.attemptFailureRate = context.options.faults().attemptFailureRate());
  }

  private List<ScheduledStep> findRunningSteps(Predicate<Worker> filter) {
    return context.scheduledSteps.stream()
        .filter(step -> step.getWorker() != null && filter.test(step.getWorker()))
        .toList();
  }

  /**
   * Runs {@code onIdle} once every step has finished in the engine. Outcomes may still be in
   * flight.
   */
  public void drain(Runnable onIdle) {
    context.runWhenIdle(onIdle);
  }

  /**
   * Cancels the steps whose completion is not yet due or that a slow store has kept from starting,
   * and then {@link #drain drains} the rest.
   */
  public void stopSteps(Runnable onIdle) {
    for (ScheduledStep step : List.copyOf(context.scheduledSteps)) {
      if (step.kind == ScheduledStep.Kind.REGULAR) {
        step.cancel(context.timers.getScheduledNanos());
      }
    }
    streams.values().forEach(StreamSteps::dropBlockedSteps);
    drain(onIdle);
  }

  /**
   * Reads every stream into the history. Call it once the engine is idle.
   *
   * @param timeoutNanos how long a stream may stay incomplete or unreachable; it does not limit the
   *     total time
   */
  public void readBack(long timeoutNanos, Runnable onDone) {
    context.readBackStarted = true;
    new ReadBack(context, resolverClient, List.copyOf(streams.values()), timeoutNanos, onDone)
        .startReads();
  }

  public EngineCounters getCounters() {
    return context.counters;
  }

  @Override
  public Outcome getOutcome(AttemptInfo attempt) {
    AttemptId id = attempt.id();
    Workflow workflow = findWorkflow(id);
    return workflow == null ? Outcome.UNKNOWN : workflow.run.getOutcome(id.epoch(), id.writer());
  }

  @Override
  public Optional<String> getEndReason(String stream, String reference) {
    return Optional.ofNullable(streams.get(stream)).flatMap(StreamSteps::getEndReason);
  }

  private @Nullable Workflow findWorkflow(AttemptId id) {
    StreamSteps steps = streams.get(id.stream());
    return steps == null ? null : steps.findWorkflow(id.producer());
  }

  private void notifyCommit(AttemptId id, long offset) {
    Workflow workflow = findWorkflow(id);
    AttemptSchedule schedule =
        workflow == null ? null : workflow.findAttempt(id.producer(), id.epoch());
    if (schedule != null && !schedule.commitAcknowledged) {
      schedule.commitAcknowledged = true;
      context.listener.onCommitAcknowledged(schedule, offset);
      if (context.listener.hasReaders(schedule.getWorkflow())) {
        context.expireScheduleLater(schedule.getWorkflow(), id.epoch());
      } else {
        schedule.getWorkflow().removeAttempt(id.epoch());
      }
    }
  }

  /** Stops all timers and closes all clients. */
  @Override
  public void close() {
    context.timers.close();
    resolver.close();
    resolverClient.close();
    context.workers.close();
  }
}
