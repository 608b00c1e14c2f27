package io.epochstream.testkit.scenario;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import io.epochstream.client.cluster.ClusterChannel;
import io.epochstream.client.tail.TailHub;
import io.epochstream.client.tail.TailPosition;
import io.epochstream.client.tail.TailView;
import io.epochstream.protocol.StreamNames;
import io.epochstream.resolver.ResolverOptions;
import io.epochstream.runtime.EventLoop;
import io.epochstream.testkit.engine.EngineCounters;
import io.epochstream.testkit.engine.EngineListener;
import io.epochstream.testkit.engine.EngineOptions;
import io.epochstream.testkit.engine.FaultRates;
import io.epochstream.testkit.engine.RecordSource;
import io.epochstream.testkit.engine.Sampler;
import io.epochstream.testkit.engine.StepProfile;
import io.epochstream.testkit.engine.Workflow;
import io.epochstream.testkit.engine.WorkflowEngine;
import io.epochstream.testkit.history.History;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A small, checked load with every engine fault at a high rate. Each agent runs one workflow after
 * another, with parallel steps and a child workflow. A committed and a provisional reader tail each
 * stream, and keep reconnecting and pausing. All calls and callbacks are on the given loop.
 */
public final class AgentScenario {
  private static final int WORKER_COUNT = 3;
  private static final long TASK_TIMEOUT_MS = 300;
  private static final long RETRY_BACKOFF_MS = 20;
  private static final double CHILD_WORKFLOW_SHARE = 0.4;
  private static final double CHILD_STEP_SHARE = 0.3;

  /** These parents start a child per step, so that replicas evict and reload idle producers. */
  private static final double REPLACED_CHILD_SHARE = 0.3;

  private static final double LATE_READER_RATE = 0.1;
  private static final Sampler STEP_GAP_MS = Sampler.ofUniform(0, 400);
  private static final Sampler RECONNECT_GAP_MS = Sampler.ofUniform(0, 1000);
  private static final Sampler OFFLINE_MS = Sampler.ofUniform(0, 300);
  private static final Sampler PAUSE_MS = Sampler.ofUniform(0, 1000);
  private static final long READER_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** The size limit of records, unless the caller gives another. */
  public static final int DEFAULT_MAX_RECORD_BYTES = 400;

  private static final FaultRates FAULTS =
      new FaultRates(
          /* attemptFailureRate= */ 0.2,
          /* lostOutcomeRate= */ 0.15,
          /* zombieRate= */ 0.1,
          /* zombiePauseMs= */ Sampler.ofUniform(TASK_TIMEOUT_MS, 2000),
          /* terminateRate= */ 0.015,
          /* duplicateAppendRate= */ 0.05,
          /* replayRate= */ 0.15,
          /* secondWriterRate= */ 0.05,
          /* rescheduleRate= */ 0.3,
          /* lateWriteRate= */ 1,
          /* rollbackRate= */ 0);

  private static final ResolverOptions RESOLVER =
      ResolverOptions.DEFAULT
          .withIdleThreshold(Duration.ofMillis(500))
          .withPollInterval(Duration.ofMillis(250))
          .withSweep(Duration.ofSeconds(2), 1000);

  private final EventLoop loop;
  private final History history;
  private final StepProfile profile;
  private final WorkflowEngine engine;
  private final ClusterChannel readerChannel;
  private final TailHub hub;
  private final SplittableRandom random;
  private final SplittableRandom readerRandom;
  private final SplittableRandom pauseRandom;
  private final String streamPrefix;
  private final List<Agent> agents = new ArrayList<>();
  private final List<RecordedReader> readers = new ArrayList<>();
  private int streamCount;
  private boolean stopping;
  private boolean readingBack;

  private AgentScenario(
      EventLoop loop,
      Supplier<? extends ClusterChannel> channelFactory,
      ClusterChannel readerChannel,
      History history,
      long seed,
      int maxRecordBytes,
      FaultRates faults) {
    profile =
        new StepProfile(
            /* recordCount= */ Sampler.ofUniform(0, 10),
            /* recordGapMs= */ Sampler.ofUniform(0, 30),
            /* completeDelayMs= */ Sampler.ofUniform(0, 20),
            RecordSource.ofRandomText(Sampler.ofUniform(60, maxRecordBytes), 0.5),
            /* continueAsNewRate= */ 0.15,
            /* closeRate= */ 0.03);
    this.loop = loop;
    this.history = history;
    random = new SplittableRandom(seed);
    readerRandom = random.split();
    pauseRandom = new SplittableRandom(~seed);
    streamPrefix = "agents/" + seed + "/";
    EngineOptions options =
        new EngineOptions(
            random.nextLong(),
            WORKER_COUNT,
            TASK_TIMEOUT_MS,
            RETRY_BACKOFF_MS,
            Long.MAX_VALUE,
            faults,
            RESOLVER);
    engine = new WorkflowEngine(loop, channelFactory, options, history, EngineListener.NONE);
    this.readerChannel = readerChannel;
    hub = new TailHub(loop, readerChannel);
  }

  /**
   * Starts {@code agentCount} agents, each of which starts about five steps a second. Stream names
   * contain {@code seed}, so each scenario on one cluster needs its own.
   */
  public static AgentScenario start(
      EventLoop loop,
      Supplier<? extends ClusterChannel> channelFactory,
      History history,
      long seed,
      int agentCount) {
    return start(
        loop,
        channelFactory,
        channelFactory.get(),
        history,
        seed,
        agentCount,
        DEFAULT_MAX_RECORD_BYTES);
  }

  /**
   * Starts agents whose records have up to {@code maxRecordBytes}, and whose readers use {@code
   * readerChannel}.
   */
  public static AgentScenario start(
      EventLoop loop,
      Supplier<? extends ClusterChannel> channelFactory,
      ClusterChannel readerChannel,
      History history,
      long seed,
      int agentCount,
      int maxRecordBytes) {
    return new AgentScenario(
            loop, channelFactory, readerChannel, history, seed, maxRecordBytes, FAULTS)
        .startAgents(agentCount);
  }

  /** Like {@link #start}, but attempts also write records in savepoints and roll those back. */
  public static AgentScenario startWithRollbacks(
      EventLoop loop,
      Supplier<? extends ClusterChannel> channelFactory,
      History history,
      long seed,
      int agentCount) {
    FaultRates faults = FAULTS.withRollbackRate(0.3);
    return new AgentScenario(
            loop,
            channelFactory,
            channelFactory.get(),
            history,
            seed,
            DEFAULT_MAX_RECORD_BYTES,
            faults)
        .startAgents(agentCount);
  }

  private AgentScenario startAgents(int agentCount) {
    checkArgument(agentCount > 0, "agentCount must be positive: %s", agentCount);
    long nowNanos = loop.nanoTime();
    for (int i = 0; i < agentCount; i++) {
      Agent agent = new Agent();
      agents.add(agent);
      agent.scheduleStep(nowNanos);
    }
    scheduleReconnect();
    return this;
  }

  public EngineCounters getCounters() {
    return engine.getCounters();
  }

  /**
   * Stops new steps, closes every second stream, drains the engine, reads all streams back, waits
   * for the readers, and closes all clients. Each of the three waits gets {@code timeoutNanos}.
   */
  public void stop(long timeoutNanos, Consumer<ScenarioResult> callback) {
    checkState(!stopping, "the scenario is already stopping");
    stopping = true;
    for (int i = 0; i < agents.size(); i += 2) {
      engine.closeWorkflow(agents.get(i).workflow, loop.nanoTime());
    }
    engine.drain(() -> startReadBack(true, timeoutNanos, callback));
    engine.schedule(
        loop.nanoTime() + timeoutNanos, () -> startReadBack(false, timeoutNanos, callback));
  }

  private void startReadBack(
      boolean drained, long timeoutNanos, Consumer<ScenarioResult> callback) {
    if (readingBack) {
      return;
    }
    readingBack = true;
    Runnable onReadersDone =
        () -> {
          readers.forEach(RecordedReader::finish);
          engine.close();
          readerChannel.close();
          callback.accept(new ScenarioResult(history.finish(), engine.getCounters(), drained));
        };
    engine.readBack(
        timeoutNanos, () -> awaitReaders(loop.nanoTime() + timeoutNanos, onReadersDone));
  }

  private void awaitReaders(long deadlineNanos, Runnable onDone) {
    if (loop.nanoTime() > deadlineNanos || readers.stream().allMatch(RecordedReader::isComplete)) {
      onDone.run();
    } else {
      engine.schedule(
          loop.nanoTime() + READER_POLL_NANOS, () -> awaitReaders(deadlineNanos, onDone));
    }
  }

  private void addReader(Workflow workflow, TailView view, TailPosition start) {
    readers.add(
        new RecordedReader(loop, hub, history, workflow.getStream(), view, start, event -> {}));
  }

  private void scheduleReconnect() {
    engine.schedule(
        loop.nanoTime() + RECONNECT_GAP_MS.sampleMillisAsNanos(readerRandom) / agents.size(),
        () -> {
          readers.stream().filter(RecordedReader::hasEnded).forEach(RecordedReader::finish);
          readers.removeIf(RecordedReader::hasEnded);
          if (stopping) {
            return;
          }
          if (!readers.isEmpty()) {
            readers
                .get(readerRandom.nextInt(readers.size()))
                .reconnect(OFFLINE_MS.sampleMillisAsNanos(readerRandom));
            readers
                .get(pauseRandom.nextInt(readers.size()))
                .pauseDelivery(PAUSE_MS.sampleMillisAsNanos(pauseRandom));
          }
          scheduleReconnect();
        });
  }

  private final class Agent {
    private @Nullable Workflow child;
    private boolean replacesChild;
    private int childCount;
    private Workflow workflow = startWorkflow();

    private Workflow startWorkflow() {
      String name = streamPrefix + streamCount;
      // Half of the streams are generations, in a cycle that differs from that of the closed ones.
      Workflow started =
          engine.startWorkflow(
              streamCount++ % 4 < 2 ? name : StreamNames.pinGeneration(name, "run"));
      child =
          random.nextDouble() < CHILD_WORKFLOW_SHARE ? engine.startChild(started, "child") : null;
      replacesChild = child != null && random.nextDouble() < REPLACED_CHILD_SHARE;
      addReader(started, TailView.COMMITTED, TailPosition.START);
      addReader(started, TailView.PROVISIONAL, TailPosition.START);
      return started;
    }

    void scheduleStep(long previousNanos) {
      long timeNanos = previousNanos + STEP_GAP_MS.sampleMillisAsNanos(random);
      engine.schedule(timeNanos, () -> runStep(timeNanos));
    }

    private void runStep(long timeNanos) {
      if (stopping) {
        return;
      }
      if (!workflow.isAcceptingSteps()) {
        workflow = startWorkflow();
      }
      if (replacesChild) {
        child = engine.startChild(workflow, "child-" + childCount++);
      }
      double childStepShare = replacesChild ? 1 - CHILD_STEP_SHARE : CHILD_STEP_SHARE;
      engine.runStep(
          child != null && random.nextDouble() < childStepShare ? child : workflow,
          profile,
          timeNanos);
      if (readerRandom.nextDouble() < LATE_READER_RATE) {
        addLateReader();
      }
      scheduleStep(timeNanos);
    }

    /** Adds a reader at the tail or at any earlier offset, which may lie inside an attempt. */
    private void addLateReader() {
      long offset = readerRandom.nextLong(history.getKnownTailOffset(workflow.getStream()) + 1);
      addReader(
          workflow,
          readerRandom.nextBoolean() ? TailView.COMMITTED : TailView.PROVISIONAL,
          readerRandom.nextBoolean() ? TailPosition.NOW : new TailPosition(0, offset));
    }
  }
}
