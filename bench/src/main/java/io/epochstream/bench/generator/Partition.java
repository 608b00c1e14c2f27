package io.epochstream.bench.generator;

import com.google.common.hash.Hashing;
import io.epochstream.bench.backend.Feature;
import io.epochstream.bench.backend.Target;
import io.epochstream.bench.measure.AppendLatencies;
import io.epochstream.bench.measure.Counter;
import io.epochstream.bench.measure.Latency;
import io.epochstream.bench.measure.Measurements;
import io.epochstream.bench.measure.Recorder;
import io.epochstream.bench.measure.Timeline;
import io.epochstream.bench.reader.ReaderContext;
import io.epochstream.bench.reader.Readers;
import io.epochstream.bench.schedule.PartitionId;
import io.epochstream.bench.schedule.Producers;
import io.epochstream.bench.workload.EngineParameters;
import io.epochstream.bench.workload.TimedEvent;
import io.epochstream.bench.workload.Workload;
import io.epochstream.resolver.ResolverOptions;
import io.epochstream.runtime.Cancellable;
import io.epochstream.runtime.netty.NettyEventLoop;
import io.epochstream.testkit.engine.AttemptSchedule;
import io.epochstream.testkit.engine.EngineCounter;
import io.epochstream.testkit.engine.EngineListener;
import io.epochstream.testkit.engine.EngineOptions;
import io.epochstream.testkit.engine.FaultRates;
import io.epochstream.testkit.engine.StepProfile;
import io.epochstream.testkit.engine.Workflow;
import io.epochstream.testkit.engine.WorkflowEngine;
import io.epochstream.testkit.history.CheckResult;
import io.epochstream.testkit.history.History;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One part of the load: an engine with its workers, streams, readers and checker. Partitions share
 * nothing. Every call, also of the constructor, is on the partition's event loop.
 */
final class Partition implements EngineListener {
  /**
   * A wake-up costs more than the append that it serves, so a busy loop polls at this interval. The
   * delay is part of every measured latency.
   */
  private static final long POLL_INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

  private static final long DRAIN_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long STOP_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(1);

  /** Leaves time for a sweep of the resolver, which visits streams that are idle for a minute. */
  private static final long READ_BACK_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(3);

  /** The part of the default bound that a group of resolvers may use for polling. */
  private static final int DEFAULT_RESOLVER_POLLS_PER_SECOND = 200;

  /** A group needs some of its rate to poll its engine, however small its load is. */
  private static final int MAX_RESOLVER_RATE_DIVISOR = 12;

  /** Allows ten requests for a lost outcome or a termination in an attempt of 30 appends. */
  private static final double RESOLVER_REQUESTS_PER_FAULTY_APPEND = 10.0 / 30;

  private final Workload workload;
  private final int partitionCount;
  private final Target target;
  private final NettyEventLoop loop;
  private final Recorder recorder = new Recorder();
  private final AppendLatencies appendLatencies = new AppendLatencies(recorder);
  private final History history;
  private final WorkflowEngine engine;
  private final Producers producers;
  private final Readers readers;

  private final List<String> readerViolations = new ArrayList<>();
  private long readerViolationCount;
  private long uncommittedAttemptCount;
  private long acknowledgedAppendCount;
  private @Nullable GeneratorResult result;

  /** Creates the partition and starts its preload. */
  Partition(GeneratorPlan plan, int index, NettyEventLoop loop) throws IOException {
    this.loop = loop;
    workload = plan.workload();
    partitionCount = plan.partitionCount();
    PartitionId id = new PartitionId(index, plan.partitionCount());
    SplittableRandom random =
        new SplittableRandom(
            Hashing.murmur3_128()
                .newHasher()
                .putLong(workload.seed())
                .putInt(index)
                .hash()
                .asLong());
    target = Target.getByName(plan.target()).withCredentials(plan.credentials());
    history =
        plan.historyDirectory() == null
            ? History.create(loop::nanoTime)
            : History.record(loop::nanoTime, plan.historyDirectory(), index, id.count());
    history.disableWriterIndex();
    engine =
        new WorkflowEngine(
            loop,
            () -> target.openChannel(loop, plan.urls(), workload),
            createEngineOptions(workload, id, random.nextLong()),
            history,
            this);
    if (target.getFeatures().contains(Feature.LOST_OUTCOMES)) {
      engine.startWorkerResolvers(plan.streamPrefix() + index, createResolverOptions());
    }
    producers =
        new Producers(
            workload,
            id,
            plan.streamPrefix(),
            engine,
            recorder,
            random.split(),
            target.getFeatures().contains(Feature.PARALLEL_STEPS));
    ReaderContext context =
        new ReaderContext(
            loop,
            engine::schedule,
            target.createReaderTransport(loop, plan.urls(), workload),
            plan.steerReaders(),
            history,
            recorder,
            this::addReaderViolation);
    readers = new Readers(workload, id, plan.urlsByMachine(), producers, context, random.split());
    producers.preloadStreams(
        Math.max(1, target.getPreloadStepsPerServer() * plan.urls().size() / partitionCount));
  }

  /**
   * Each partition is an engine with its own group of resolvers, so they divide the default rates.
   * A workload with more faults than those rates suit raises the bound, as an operator would.
   */
  private ResolverOptions createResolverOptions() {
    ResolverOptions total = ResolverOptions.DEFAULT;
    double faultRate = workload.engine().lostOutcomeRate() + workload.engine().terminateRate();
    int requiredRate =
        (int) (workload.getAppendsPerSecond() * faultRate * RESOLVER_REQUESTS_PER_FAULTY_APPEND);
    int divisor = Math.min(partitionCount, MAX_RESOLVER_RATE_DIVISOR);
    return total
        .withMaxRequestsPerSecond(
            Math.max(DEFAULT_RESOLVER_POLLS_PER_SECOND, requiredRate) / divisor)
        .withSweep(total.sweepIdleThreshold(), total.sweepStreamsPerSecond() / divisor);
  }

  private static EngineOptions createEngineOptions(Workload workload, PartitionId id, long seed) {
    EngineParameters engine = workload.engine();
    return new EngineOptions(
        seed,
        id.getItemCount(engine.workers()),
        Math.round(engine.taskTimeoutMs()),
        Math.round(engine.retryBackoffMs()),
        Math.round(workload.retentionSeconds() * 1000),
        new FaultRates(
            engine.attemptFailureRate(),
            engine.lostOutcomeRate(),
            engine.zombieRate(),
            engine.zombiePauseMs()::sample,
            engine.terminateRate(),
            engine.duplicateAppendRate(),
            engine.replayRate()));
  }

  void startLoad(long warmupStartNanos) {
    Timeline timeline = new Timeline(workload, warmupStartNanos);
    recorder.setTimeline(timeline);
    readers.startSessions(Math.min(loop.nanoTime(), warmupStartNanos), warmupStartNanos);
    producers.startArrivals(warmupStartNanos);
    if (workload.getAppendsPerSecond() / partitionCount * POLL_INTERVAL_NANOS
        > TimeUnit.SECONDS.toNanos(1)) {
      loop.setMinPollInterval(POLL_INTERVAL_NANOS);
      loop.delayTimersUntilPoll();
    }
    for (TimedEvent event : workload.getMeasuredEvents()) {
      if (!event.kind().isServerEvent()) {
        engine.schedule(
            timeline.getEventNanos(event), () -> applyEvent(event, timeline.getEventNanos(event)));
      }
    }
    engine.schedule(timeline.getStartNanos(), () -> countPayloadBytes(timeline));
    engine.schedule(timeline.getEndNanos() + DRAIN_POLL_NANOS, this::drainLoad);
  }

  /** Counts the bytes that are appended from now until the end of the measured period. */
  private void countPayloadBytes(Timeline timeline) {
    long startBytes = engine.getCounters().get(EngineCounter.PAYLOAD_BYTES_APPENDED);
    engine.schedule(
        timeline.getEndNanos(),
        () -> {
          long endBytes = engine.getCounters().get(EngineCounter.PAYLOAD_BYTES_APPENDED);
          recorder
              .getMeasurements()
              .total()
              .addCount(Counter.PAYLOAD_BYTES_APPENDED, endBytes - startBytes);
        });
  }

  Readers getReaders() {
    return readers;
  }

  GeneratorStatus takeStatus() {
    return new GeneratorStatus(
        producers.getPendingPreloadRecordCount(),
        acknowledgedAppendCount,
        readers.getSessionCount(),
        history.getViolationCount() + readerViolationCount,
        recorder.takeRecentVisibility(),
        recorder.takeRecentLag(),
        result);
  }

  private void applyEvent(TimedEvent event, long nanos) {
    long forNanos = Timeline.secondsToNanos(event.forSeconds());
    switch (event.kind()) {
      case WORKER_LOSS ->
          engine.loseWorkers(
              event.share(), Timeline.secondsToNanos(event.spreadSeconds()), forNanos);
      case WORKER_PAUSE -> engine.pauseWorkers(event.share(), forNanos);
      case ATTEMPT_FAILURES -> engine.failAttempts(event.share(), forNanos);
      case LOAD_BURST -> {
        producers.startBurst(nanos, event.factor());
        engine.schedule(
            nanos + forNanos, () -> producers.endBurst(nanos + forNanos, event.factor()));
      }
      case RERANK -> {
        producers.shuffleRanks();
        readers.onRanksShuffled();
      }
      case READER_DISCONNECT -> readers.applyDisconnectEvent(event, nanos);
      default -> throw new IllegalArgumentException(event.kind() + " is a server event");
    }
  }

  /** Waits for the samples of the measured period, then reads every stream back. */
  private void drainLoad() {
    Timeline timeline = recorder.getTimeline();
    long nowNanos = loop.nanoTime();
    if ((uncommittedAttemptCount > 0 && nowNanos < timeline.getDrainEndNanos())
        || (readers.hasOpenSamples()
            && nowNanos < timeline.getEndNanos() + readers.getDeliveryTimeoutNanos())) {
      engine.schedule(nowNanos + DRAIN_POLL_NANOS, this::drainLoad);
      return;
    }
    readers.close();
    // Steps retry for as long as the store is down. Their streams then stay unverified.
    Cancellable timeout = loop.schedule(STOP_TIMEOUT_NANOS, this::finishRun);
    engine.stopSteps(
        () -> {
          timeout.cancel();
          target.readBack(
              loop, engine, history, READ_BACK_TIMEOUT_NANOS, this::awaitAcknowledgements);
        });
  }

  private void awaitAcknowledgements() {
    if (appendLatencies.hasOpenSamples()
        && loop.nanoTime() < recorder.getTimeline().getDrainEndNanos()) {
      loop.schedule(DRAIN_POLL_NANOS, this::awaitAcknowledgements);
    } else {
      finishRun();
    }
  }

  private void finishRun() {
    if (result != null) {
      return;
    }
    appendLatencies.expireOpenSamples();
    engine.close();
    CheckResult check = history.finish();
    Map<String, Long> counts = new LinkedHashMap<>();
    counts.put("STREAMS_CHECKED", check.streamCount());
    counts.put("RECORDS_CHECKED", check.receivedRecordCount());
    for (EngineCounter counter : EngineCounter.values()) {
      counts.put(counter.name(), engine.getCounters().get(counter));
    }
    List<String> violations = new ArrayList<>(readerViolations);
    check.violations().forEach(violation -> violations.add(violation.toString()));
    Measurements measurements = Measurements.createEmpty();
    measurements.addAll(recorder.getMeasurements());
    result =
        new GeneratorResult(
            measurements,
            check.violationCount() + readerViolationCount,
            violations,
            check.unverifiedStreamCount(),
            counts);
  }

  private void addReaderViolation(String description) {
    if (readerViolationCount++ < CheckResult.MAX_LISTED_VIOLATIONS) {
      readerViolations.add(description);
    }
  }

  @Override
  public void onStepFinished(Workflow workflow, StepProfile profile, long scheduledNanos) {
    producers.finishStep(workflow, scheduledNanos);
  }

  @Override
  public void onWorkflowEnding(Workflow workflow, long scheduledNanos, boolean terminated) {
    producers.replaceWorkflow(workflow);
    readers.onWorkflowEnding(workflow, scheduledNanos, terminated);
  }

  @Override
  public void onAttemptStarted(AttemptSchedule attempt) {
    readers.onAttemptStarted(attempt);
  }

  @Override
  public void onAttemptEnded(AttemptSchedule attempt) {
    appendLatencies.onAttemptEnded(attempt);
    readers.onAttemptEnded(attempt);
  }

  @Override
  public void onCompletionDue(AttemptSchedule attempt) {
    if (recorder.getTimeline().isLimited(attempt.getCompletionNanos())) {
      uncommittedAttemptCount++;
      recorder.addCount(
          Counter.RECORDS_SCHEDULED_TO_COMMIT,
          attempt.getCompletionNanos(),
          attempt.getRecordCount());
    }
    readers.onCompletionDue(attempt);
  }

  @Override
  public void onWithdrawalDue(AttemptSchedule attempt) {
    readers.onWithdrawalDue(attempt);
  }

  @Override
  public void onAppendsAcknowledged(AttemptSchedule attempt, int fromSequence, int toSequence) {
    long nowNanos = loop.nanoTime();
    acknowledgedAppendCount += toSequence - fromSequence;
    recorder.addCount(Counter.ACKNOWLEDGED_APPENDS, nowNanos, toSequence - fromSequence);
    appendLatencies.onResponse(attempt, fromSequence, toSequence, nowNanos);
  }

  @Override
  public void onAppendsFenced(AttemptSchedule attempt, int fromSequence, int toSequence) {
    appendLatencies.onResponse(attempt, fromSequence, toSequence, loop.nanoTime());
  }

  @Override
  public void onOpenAcknowledged(long sentNanos) {
    recorder.recordLatency(Latency.OPEN_ACK, sentNanos, loop.nanoTime() - sentNanos);
  }

  @Override
  public void onCommitSent(AttemptSchedule attempt) {
    long scheduledNanos = attempt.getCompletionNanos();
    recorder.recordLatency(
        Latency.PREPARE_ACK, scheduledNanos, attempt.getCommitSentNanos() - scheduledNanos);
  }

  @Override
  public void onCommitAcknowledged(AttemptSchedule attempt, long offset) {
    if (attempt.getCommitSentNanos() != AttemptSchedule.NEVER) {
      recorder.recordLatency(
          Latency.COMMIT_ACK,
          attempt.getCompletionNanos(),
          loop.nanoTime() - attempt.getCommitSentNanos());
    }
    if (!recorder.getTimeline().isLimited(attempt.getCompletionNanos())) {
      return;
    }
    uncommittedAttemptCount--;
    if (loop.nanoTime() <= recorder.getTimeline().getDrainEndNanos()) {
      recorder.addCount(
          Counter.RECORDS_COMMITTED, attempt.getCompletionNanos(), attempt.getRecordCount());
    }
  }

  @Override
  public boolean hasReaders(Workflow workflow) {
    return readers.hasSessions(workflow);
  }

  @Override
  public void onTimerLag(long scheduledNanos, long lagNanos) {
    recorder.recordLag(scheduledNanos, lagNanos);
  }
}
