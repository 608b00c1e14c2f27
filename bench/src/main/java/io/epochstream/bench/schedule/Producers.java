package io.epochstream.bench.schedule;

import static java.util.Objects.requireNonNull;

import io.epochstream.bench.measure.Recorder;
import io.epochstream.bench.workload.ProducerGroup;
import io.epochstream.bench.workload.ReaderGroup;
import io.epochstream.bench.workload.Workload;
import io.epochstream.testkit.engine.RecordSource;
import io.epochstream.testkit.engine.StepProfile;
import io.epochstream.testkit.engine.Workflow;
import io.epochstream.testkit.engine.WorkflowEngine;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;

/** The stream population and the step arrivals of one partition. Owned by its event loop. */
public final class Producers {
  /** The size of an idle stream's first record, which no workload key sets. */
  private static final double IDLE_RECORD_BYTES = 120;

  private static final long STEP_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final WorkflowEngine engine;
  private final Recorder recorder;
  private final boolean allowsParallelSteps;
  private final Map<String, StreamPool> poolsByName = new HashMap<>();
  private final Map<StreamPool, StepArrivals> arrivalsByPool = new LinkedHashMap<>();
  private final List<Double> burstFactors = new ArrayList<>();
  private final Preloader preloader;

  public Producers(
      Workload workload,
      PartitionId partition,
      String streamPrefix,
      WorkflowEngine engine,
      Recorder recorder,
      SplittableRandom random,
      boolean allowsParallelSteps) {
    this.engine = engine;
    this.recorder = recorder;
    this.allowsParallelSteps = allowsParallelSteps;
    preloader = new Preloader(engine);
    StreamPool.WorkflowFactory factory =
        (number, generation) ->
            engine.startWorkflow(
                streamPrefix
                    + "/"
                    + number % workload.workflows()
                    + "/"
                    + number / workload.workflows()
                    + "-"
                    + generation);
    StreamPool idlePool =
        new StreamPool(
            partition, workload.getActiveStreamCount(), workload.getIdleStreamCount(), factory);
    poolsByName.put(ReaderGroup.IDLE_TARGET, idlePool);
    RecordSource idleSource =
        RecordSource.ofRandomText(unused -> IDLE_RECORD_BYTES, workload.payloadRandomShare());
    for (int rank = 0; rank < idlePool.getSize(); rank++) {
      preloader.addStream(
          new Preloader.Remainder(
              idlePool.getStream(rank).workflow, 1, idleSource, IDLE_RECORD_BYTES));
    }
    int firstNumber = 0;
    for (ProducerGroup group : workload.producers()) {
      StreamPool pool =
          new StreamPool(
              LoadPlacement.getGroupPartition(workload, group, partition),
              firstNumber,
              group.activeStreams(),
              factory);
      firstNumber += group.activeStreams();
      RecordSource source =
          RecordSource.ofRandomText(group.recordBytes()::sample, workload.payloadRandomShare());
      StepProfile profile =
          new StepProfile(
              group.recordsPerAttempt()::sample,
              group.recordGapMs()::sample,
              group.completeDelayMs()::sample,
              source,
              group.continueAsNewRate(),
              group.closeRate());
      poolsByName.put(group.name(), pool);
      arrivalsByPool.put(
          pool,
          new StepArrivals(
              group,
              pool,
              idlePool,
              random.split(),
              engine::schedule,
              recorder,
              (workflow, nanos) -> runStep(workflow, profile, nanos)));
      double meanRecordBytes = group.recordBytes().getMean();
      for (int rank = 0; rank < pool.getSize(); rank++) {
        int recordCount = (int) Math.round(group.preloadRecords().sample(random));
        preloader.addStream(
            new Preloader.Remainder(
                pool.getStream(rank).workflow, recordCount, source, meanRecordBytes));
      }
    }
  }

  /**
   * Idle streams have no slots, so two wake-ups may overlap. A target without parallel steps would
   * fence the earlier one for good, so there the later one waits.
   */
  private void runStep(Workflow workflow, StepProfile profile, long nanos) {
    long retryNanos = nanos + STEP_POLL_NANOS;
    if (allowsParallelSteps || !workflow.hasScheduledStep()) {
      engine.runStep(workflow, profile, nanos);
    } else if (retryNanos < recorder.getTimeline().getEndNanos()) {
      engine.schedule(retryNanos, () -> runStep(workflow, profile, retryNanos));
    }
  }

  /** Returns the streams of a producer group, or the idle streams. */
  public StreamPool getPool(String name) {
    return requireNonNull(poolsByName.get(name), name);
  }

  public void preloadStreams(int maxRunningStepCount) {
    preloader.startPreload(maxRunningStepCount);
  }

  public long getPendingPreloadRecordCount() {
    return preloader.getRemainingRecordCount();
  }

  /** Draws arrivals from {@code nanos} until the end of the measured period. */
  public void startArrivals(long nanos) {
    double factor = burstFactors.stream().reduce(1.0, (left, right) -> left * right);
    arrivalsByPool.values().forEach(arrivals -> arrivals.restartArrivals(nanos, factor));
  }

  public void startBurst(long nanos, double factor) {
    burstFactors.add(factor);
    startArrivals(nanos);
  }

  public void endBurst(long nanos, double factor) {
    burstFactors.remove(Double.valueOf(factor));
    startArrivals(nanos);
  }

  public void shuffleRanks() {
    arrivalsByPool.values().forEach(StepArrivals::shuffleRanks);
  }

  public void finishStep(Workflow workflow, long nanos) {
    RankedStream stream = StreamPool.getStreamOf(workflow);
    StepArrivals arrivals = arrivalsByPool.get(stream.pool);
    if (arrivals != null) {
      arrivals.finishStep(stream, nanos);
    }
  }

  /** Gives the rank of {@code workflow}, which is ending, to a new one. */
  public void replaceWorkflow(Workflow workflow) {
    RankedStream stream = StreamPool.getStreamOf(workflow);
    if (stream.workflow.equals(workflow)) {
      stream.pool.replaceWorkflow(stream);
    }
  }
}
