package io.epochstream.bench.run;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochstream.bench.backend.DescriptorLimit;
import io.epochstream.bench.generator.GeneratorPlan;
import io.epochstream.bench.reader.Readers;
import io.epochstream.bench.schedule.PartitionId;
import io.epochstream.bench.workload.Workload;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Divides one machine's part of the load into threads and processes. The thread count depends only
 * on the workload, because it is an input of the schedule.
 */
final class GeneratorLayout {
  /** The planned utilization of a thread. The remainder absorbs bursts. */
  private static final double THREAD_UTILIZATION = 0.6;

  private static final double SECONDS_PER_APPEND = 2e-6;
  private static final double SECONDS_PER_STEP = 20e-6;
  private static final double SECONDS_PER_ROUND_TRIP = 15e-6;
  private static final double SECONDS_PER_DELIVERY = 8e-6;

  /** A client's linger limits how often a busy connection sends. */
  private static final double MAX_ROUND_TRIPS_PER_WORKER_SECOND = 400;

  private static final double DELIVERIES_PER_READER_SECOND = 2.5;
  private static final double SOCKETS_PER_THREAD = 8000;
  private static final int MAX_THREADS_FOR_RATE = 20;
  private static final int ASSUMED_SERVERS_PER_WORKER = 3;

  private GeneratorLayout() {}

  static List<GeneratorPlan> createPlans(
      Workload workload, RunOptions options, List<URI> urls, String runId) {
    PartitionId part = options.part();
    int workerCount = workload.engine().workers();
    int threadCount =
        options.threadCount() > 0
            ? options.threadCount()
            : computeThreadCount(workload, part.count());
    checkArgument(
        (long) threadCount * part.count() <= workerCount,
        "%s threads in each of %s parts need more than the workload's %s workers",
        threadCount,
        part.count(),
        workerCount);
    double socketsPerThread = countSockets(workload, urls.size()) / part.count() / threadCount;
    double threadsPerProcess =
        Math.max(1, Math.floor(DescriptorLimit.getMaxSocketCount() / socketsPerThread));
    int processCount = (int) Math.ceil(threadCount / threadsPerProcess);
    List<GeneratorPlan> plans = new ArrayList<>();
    for (int process = 0; process < processCount; process++) {
      List<Integer> indexes =
          IntStream.iterate(
                  process, thread -> thread < threadCount, thread -> thread + processCount)
              .map(part::getGlobalRank)
              .boxed()
              .toList();
      plans.add(
          new GeneratorPlan(
              workload,
              options.target(),
              urls,
              options.credentials(),
              runId,
              indexes,
              threadCount * part.count(),
              options.historyDirectory()));
    }
    return plans;
  }

  private static int computeThreadCount(Workload workload, int partCount) {
    double forRate =
        Math.min(MAX_THREADS_FOR_RATE, estimateCores(workload) / partCount / THREAD_UTILIZATION);
    double forSockets =
        countSockets(workload, ASSUMED_SERVERS_PER_WORKER) / partCount / SOCKETS_PER_THREAD;
    return Math.max(
        1,
        Math.min(
            workload.engine().workers() / partCount,
            (int) Math.ceil(Math.max(forRate, forSockets))));
  }

  private static double estimateCores(Workload workload) {
    double appendsPerSecond = workload.getAppendsPerSecond();
    double roundTripsPerSecond =
        Math.min(appendsPerSecond, MAX_ROUND_TRIPS_PER_WORKER_SECOND * workload.engine().workers());
    return SECONDS_PER_APPEND * appendsPerSecond
        + SECONDS_PER_STEP * workload.getStepsPerSecond()
        + SECONDS_PER_ROUND_TRIP * roundTripsPerSecond
        + SECONDS_PER_DELIVERY * DELIVERIES_PER_READER_SECOND * workload.getReaderCount();
  }

  private static double countSockets(Workload workload, int serverCount) {
    return (double) workload.engine().workers() * serverCount
        + workload.getReaderCount()
        + Readers.estimateHalfOpenCount(workload);
  }
}
