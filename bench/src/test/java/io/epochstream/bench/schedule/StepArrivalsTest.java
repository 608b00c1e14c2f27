package io.epochstream.bench.schedule;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.epochstream.bench.backend.SilentChannel;
import io.epochstream.bench.measure.Recorder;
import io.epochstream.bench.measure.Timeline;
import io.epochstream.bench.workload.Distribution;
import io.epochstream.bench.workload.ProducerGroup;
import io.epochstream.bench.workload.Workload;
import io.epochstream.bench.workload.WorkloadOverrides;
import io.epochstream.bench.workload.WorkloadParser;
import io.epochstream.runtime.netty.NettyEventLoop;
import io.epochstream.testkit.engine.EngineListener;
import io.epochstream.testkit.engine.EngineOptions;
import io.epochstream.testkit.engine.FaultRates;
import io.epochstream.testkit.engine.WorkflowEngine;
import io.epochstream.testkit.history.History;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class StepArrivalsTest {
  private static final int DURATION_SECONDS = 4000;
  private static final int STREAM_COUNT = 40;
  private static final long STEP_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final Workload WORKLOAD =
      WorkloadParser.parseFile(
          Path.of("src/test/resources/small.toml"),
          new WorkloadOverrides(null, 0.0, (double) DURATION_SECONDS, 1));

  @AutoClose private final NettyEventLoop loop = new NettyEventLoop("test");

  private int streamCount = STREAM_COUNT;

  private record Task(long nanos, Runnable action) {}

  @Test
  void partitionsKeepTheTotalRateAndTheSkewOfOneGlobalScheduler() {
    int[] global = countStepsByRank(8, 1, 1);
    int[] partitioned = countStepsByRank(8, 4, 1);
    assertThat(IntStream.of(global).sum()).isCloseTo(8 * DURATION_SECONDS, withinPercentage(2));
    assertThat(IntStream.of(partitioned).sum())
        .isCloseTo(8 * DURATION_SECONDS, withinPercentage(2));
    assertThat(global[0]).isGreaterThan(5 * global[STREAM_COUNT - 1]).isLessThan(DURATION_SECONDS);

    for (int rank = 0; rank < 8; rank++) {
      assertThat(partitioned[rank]).isCloseTo(global[rank], withinPercentage(5));
    }
  }

  @Test
  void groupThatSpansPartitionsKeepsTheSkewOfOneGlobalScheduler() {
    streamCount = 2000;
    int[] global = countStepsByRank(400, 1, 1);
    int[] partitioned = countStepsByRank(400, 4, 1);
    for (int rank = 0; rank < 8; rank++) {
      assertThat(partitioned[rank]).isCloseTo(global[rank], withinPercentage(1.5));
    }
  }

  @Test
  void stepsWithoutAFreeSlotTakeTheNextOne() {
    assertThat(IntStream.of(countStepsByRank(2 * STREAM_COUNT, 1, 1)))
        .allSatisfy(count -> assertThat(count).isBetween(DURATION_SECONDS - 2, DURATION_SECONDS));
  }

  @Test
  void burstFactorMultipliesArrivals() {
    assertThat(IntStream.of(countStepsByRank(2, 1, 3)).sum())
        .isCloseTo(6 * DURATION_SECONDS, withinPercentage(2));
    assertThat(countStepsByRank(2, 1, 0)).containsOnly(0);
  }

  @Test
  void partitionsWithoutStreamsGetNoSteps() {
    assertThat(IntStream.of(countStepsByRank(1, 50, 1)).sum())
        .isCloseTo(DURATION_SECONDS, withinPercentage(5));
  }

  @Test
  void seedFixesTheSchedule() {
    assertThat(countStepsByRank(3, 2, 1)).isEqualTo(countStepsByRank(3, 2, 1));
  }

  /** Runs one-second steps on a simulated clock. The engine only supplies workflow objects. */
  private int[] countStepsByRank(double stepsPerSecond, int partitionCount, double burstFactor) {
    ProducerGroup group =
        new ProducerGroup(
            "tokens",
            false,
            streamCount,
            10 * stepsPerSecond,
            1,
            0,
            1,
            createConstant(10),
            createConstant(100),
            createConstant(60),
            createConstant(0),
            createConstant(0),
            0,
            0,
            createConstant(0));
    int[] counts = new int[streamCount];
    CompletableFuture.runAsync(
            () -> {
              try (WorkflowEngine engine =
                  new WorkflowEngine(
                      loop,
                      SilentChannel::new,
                      new EngineOptions(1, 1, 1, 1, 1, FaultRates.NONE),
                      History.create(loop::nanoTime),
                      EngineListener.NONE)) {
                for (int index = 0; index < partitionCount; index++) {
                  runPartition(
                      group, new PartitionId(index, partitionCount), burstFactor, engine, counts);
                }
              }
            },
            loop)
        .join();
    return counts;
  }

  private static void runPartition(
      ProducerGroup group,
      PartitionId id,
      double burstFactor,
      WorkflowEngine engine,
      int[] counts) {
    StreamPool.WorkflowFactory factory =
        (number, generation) -> engine.startWorkflow("stream-" + number);
    Recorder recorder = new Recorder();
    recorder.setTimeline(new Timeline(WORKLOAD, 0));
    PriorityQueue<Task> tasks = new PriorityQueue<>(Comparator.comparingLong(Task::nanos));
    StepArrivals[] arrivals = new StepArrivals[1];
    arrivals[0] =
        new StepArrivals(
            group,
            new StreamPool(
                LoadPlacement.getGroupPartition(WORKLOAD, group, id),
                0,
                group.activeStreams(),
                factory),
            new StreamPool(id, group.activeStreams(), 0, factory),
            new SplittableRandom(id.index()),
            (nanos, action) -> tasks.add(new Task(nanos, action)),
            recorder,
            (workflow, nanos) -> {
              RankedStream stream = StreamPool.getStreamOf(workflow);
              counts[stream.number]++;
              tasks.add(
                  new Task(
                      nanos + STEP_NANOS,
                      () -> arrivals[0].finishStep(stream, nanos + STEP_NANOS)));
            });
    arrivals[0].restartArrivals(0, burstFactor);
    while (!tasks.isEmpty()) {
      tasks.remove().action().run();
    }
  }

  private static Distribution createConstant(double value) {
    return new Distribution(value, value, value, value, value);
  }
}
