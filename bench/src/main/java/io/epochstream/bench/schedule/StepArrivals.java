package io.epochstream.bench.schedule;

import io.epochstream.bench.measure.Counter;
import io.epochstream.bench.measure.Recorder;
import io.epochstream.bench.measure.Timeline;
import io.epochstream.bench.workload.ProducerGroup;
import io.epochstream.testkit.engine.Workflow;
import java.util.Arrays;
import java.util.function.ObjLongConsumer;
import java.util.random.RandomGenerator;

/**
 * The Poisson step arrivals of one producer group in one partition. It is driven only by scheduled
 * times, so the seed fixes the schedule whatever the store does.
 */
final class StepArrivals {
  private final ProducerGroup group;
  private final StreamPool pool;
  private final StreamPool idlePool;
  private final RandomGenerator random;
  private final Timer timer;
  private final Recorder recorder;
  private final ObjLongConsumer<Workflow> stepRunner;
  private final double[] weights;
  private final WeightedSampler freeSlots;
  private final double activeStepsPerSecond;
  private final double idleStepsPerSecond;
  private double burstFactor = 1;
  private long arrivalGeneration;
  private long postponedStepCount;

  StepArrivals(
      ProducerGroup group,
      StreamPool pool,
      StreamPool idlePool,
      RandomGenerator random,
      Timer timer,
      Recorder recorder,
      ObjLongConsumer<Workflow> stepRunner) {
    this.group = group;
    this.pool = pool;
    this.idlePool = idlePool;
    this.random = random;
    this.timer = timer;
    this.recorder = recorder;
    this.stepRunner = stepRunner;
    weights = new double[pool.getSize()];
    Arrays.setAll(weights, rank -> pool.getZipfWeight(rank, group.zipfExponent()));
    freeSlots = new WeightedSampler(weights.length, this::getFreeWeight);
    double stepsPerSecond = group.getStepsPerSecond();
    double wakeRate = idlePool.getGlobalSize() == 0 ? 0 : group.idleWakeRate();
    activeStepsPerSecond =
        stepsPerSecond * (1 - wakeRate) * StepRates.getPartitionShare(group, pool.getPartition());
    idleStepsPerSecond =
        stepsPerSecond * wakeRate * idlePool.getSize() / Math.max(1, idlePool.getGlobalSize());
  }

  /** Draws arrivals from {@code nanos} on, at {@code factor} times the group's rate. */
  void restartArrivals(long nanos, double factor) {
    burstFactor = factor;
    scheduleArrival(nanos, ++arrivalGeneration);
  }

  /** Frees a slot of {@code stream} after the think time. */
  void finishStep(RankedStream stream, long nanos) {
    long freeNanos = nanos + Timeline.millisToNanos(group.thinkMs().sample(random));
    timer.scheduleAt(
        freeNanos,
        () -> {
          addBusySlots(stream, -1);
          if (postponedStepCount > 0 && freeNanos < recorder.getTimeline().getEndNanos()) {
            postponedStepCount--;
            occupySlot(freeNanos);
          }
        });
  }

  void shuffleRanks() {
    pool.shuffleRanks(random);
    for (int rank = 0; rank < weights.length; rank++) {
      freeSlots.setWeight(rank, getFreeWeight(rank));
    }
  }

  private void scheduleArrival(long afterNanos, long generation) {
    double gapSeconds =
        random.nextExponential() / (burstFactor * (activeStepsPerSecond + idleStepsPerSecond));
    long gapNanos = Timeline.secondsToNanos(gapSeconds);
    if (gapNanos >= recorder.getTimeline().getEndNanos() - afterNanos) {
      return;
    }
    long nanos = afterNanos + gapNanos;
    timer.scheduleAt(
        nanos,
        () -> {
          if (generation == arrivalGeneration) {
            handleArrival(nanos);
            scheduleArrival(nanos, generation);
          }
        });
  }

  private void handleArrival(long nanos) {
    recorder.addCount(Counter.SCHEDULED_STEPS, nanos, 1);
    if (random.nextDouble(activeStepsPerSecond + idleStepsPerSecond) < idleStepsPerSecond) {
      stepRunner.accept(idlePool.getStream(random.nextInt(idlePool.getSize())).workflow, nanos);
    } else if (freeSlots.getTotalWeight() > 0) {
      occupySlot(nanos);
    } else {
      postponedStepCount++;
      recorder.addCount(Counter.POSTPONED_STEPS, nanos, 1);
    }
  }

  private void occupySlot(long nanos) {
    RankedStream stream = pool.getStream(freeSlots.drawIndex(random));
    addBusySlots(stream, 1);
    stepRunner.accept(stream.workflow, nanos);
  }

  private void addBusySlots(RankedStream stream, int slotCount) {
    stream.busySlotCount += slotCount;
    freeSlots.setWeight(stream.rank, getFreeWeight(stream.rank));
  }

  private double getFreeWeight(int rank) {
    return weights[rank] * (group.parallelSteps() - pool.getStream(rank).busySlotCount);
  }
}
