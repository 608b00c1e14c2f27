package io.epochstream.bench.schedule;

import io.epochstream.bench.workload.ProducerGroup;
import io.epochstream.bench.workload.ReaderGroup;
import io.epochstream.bench.workload.Workload;

/** Decides how many partitions a load needs, and which of them hold a group's streams. */
public final class LoadPlacement {
  /** The planned utilization of a thread. The remainder absorbs bursts. */
  private static final double THREAD_UTILIZATION = 0.6;

  private static final double SECONDS_PER_APPEND = 6e-6;
  private static final double SECONDS_PER_STEP = 30e-6;
  private static final double SECONDS_PER_ROUND_TRIP = 25e-6;
  private static final double CORES_PER_READER = 50e-6;

  /** A client's linger limits how often its busy connections send. */
  private static final double MAX_ROUND_TRIPS_PER_WORKER_SECOND = 300;

  /**
   * A free slot waits for an arrival in its own partition, and not for any arrival. That costs the
   * hottest stream at most about one step in this many.
   */
  private static final double MIN_BUSY_SLOTS_PER_PARTITION = 100;

  private static final double MAX_GROUP_READERS_PER_PARTITION = 5000;

  private LoadPlacement() {}

  /** Returns how many threads the estimated CPU cost of {@code workload} needs. */
  public static double estimateThreadCount(Workload workload) {
    return estimateThreadCount(
        workload,
        workload.getAppendsPerSecond(),
        workload.getStepsPerSecond(),
        workload.getReaderCount());
  }

  private static double estimateThreadCount(
      Workload workload, double appendsPerSecond, double stepsPerSecond, int readerCount) {
    double roundTripsPerSecond =
        Math.min(appendsPerSecond, MAX_ROUND_TRIPS_PER_WORKER_SECOND * workload.engine().workers());
    return (SECONDS_PER_APPEND * appendsPerSecond
            + SECONDS_PER_STEP * stepsPerSecond
            + SECONDS_PER_ROUND_TRIP * roundTripsPerSecond
            + CORES_PER_READER * readerCount)
        / THREAD_UTILIZATION;
  }

  /**
   * Returns the id under which {@code partition} is dealt the streams of {@code group}. A group
   * with few running steps spans no more partitions than its load needs, because one partition
   * makes the exact Zipf choice. Rank 0 of each group has another owner.
   */
  public static PartitionId getGroupPartition(
      Workload workload, ProducerGroup group, PartitionId partition) {
    int readerCount =
        workload.readers().stream()
            .filter(readers -> readers.target().equals(group.name()))
            .mapToInt(ReaderGroup::count)
            .sum();
    double forLoad =
        Math.max(
            readerCount / MAX_GROUP_READERS_PER_PARTITION,
            estimateThreadCount(
                workload, group.appendsPerSecond(), group.getStepsPerSecond(), readerCount));
    double span =
        Math.max(
            Math.ceil(forLoad),
            StepRates.estimateBusySlotCount(group) / MIN_BUSY_SLOTS_PER_PARTITION);
    return new PartitionId(
        Math.floorMod(partition.index() - workload.producers().indexOf(group), partition.count()),
        (int) Math.max(1, Math.min(partition.count(), span)));
  }
}
