package io.epochstream.testkit.engine;

import io.epochstream.protocol.Epoch;
import io.epochstream.runtime.EventLoop;
import io.epochstream.testkit.history.History;
import io.epochstream.testkit.history.RecordRanges;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/** The state that all workflows of one engine share. */
final class EngineContext {
  private static final long SCHEDULE_RETENTION_NANOS = TimeUnit.SECONDS.toNanos(60);

  private record EndedAttempt(Workflow workflow, Epoch epoch, long endNanos) {}

  final EventLoop loop;
  final EngineOptions options;
  final History history;
  final EngineListener listener;
  final WorkerPool workers;
  final TimerQueue timers;
  final EngineCounters counters = new EngineCounters();
  final EndedWorkflowList endedWorkflows = new EndedWorkflowList();
  final ExtraWrites extraWrites = new ExtraWrites(this);

  /**
   * For choices that shape the schedule. Nothing that depends on the store's timing draws from it.
   */
  final SplittableRandom scheduleRandom;

  /** For choices made when the store's responses allow, such as writer ids. */
  final SplittableRandom executionRandom;

  /** The steps that are running according to the schedule. */
  final Set<ScheduledStep> scheduledSteps = new LinkedHashSet<>();

  double attemptFailureRate;

  /** From then on no attempt may start, because the read-back would not cover it. */
  boolean readBackStarted;

  private final ArrayDeque<EndedAttempt> endedAttempts = new ArrayDeque<>();
  private final List<Runnable> idleCallbacks = new ArrayList<>();
  private long unfinishedStepCount;

  /** Selects the streams whose writers ask no engine. By default, both kinds of writer run. */
  Predicate<String> isOrderedByResolver = stream -> stream.hashCode() % 2 == 0;

  EngineContext(
      EventLoop loop,
      EngineOptions options,
      History history,
      EngineListener listener,
      WorkerPool workers) {
    this.loop = loop;
    this.options = options;
    this.history = history;
    this.listener = listener;
    this.workers = workers;
    timers = new TimerQueue(loop, listener);
    scheduleRandom = new SplittableRandom(options.seed());
    executionRandom = scheduleRandom.split();
    attemptFailureRate = options.faults().attemptFailureRate();
  }

  long createWriterId() {
    return executionRandom.nextLong(RecordRanges.CORRUPT_WRITER + 1, Long.MAX_VALUE);
  }

  /** Returns true with probability {@code rate}, without affecting the schedule. */
  boolean drawBoolean(double rate) {
    return rate > 0 && executionRandom.nextDouble() < rate;
  }

  /**
   * Lets {@link Workflow#findAttempt} forget the attempt once late deliveries have had time to
   * arrive.
   */
  void expireScheduleLater(Workflow workflow, Epoch epoch) {
    long nowNanos = loop.nanoTime();
    endedAttempts.add(new EndedAttempt(workflow, epoch, nowNanos));
    while (nowNanos - endedAttempts.element().endNanos() > SCHEDULE_RETENTION_NANOS) {
      EndedAttempt expired = endedAttempts.remove();
      expired.workflow().removeAttempt(expired.epoch());
    }
  }

  void addUnfinishedSteps(int count) {
    unfinishedStepCount += count;
    if (unfinishedStepCount == 0) {
      idleCallbacks.forEach(loop::execute);
      idleCallbacks.clear();
    }
  }

  void runWhenIdle(Runnable callback) {
    idleCallbacks.add(callback);
    addUnfinishedSteps(0);
  }
}
