package io.epochstream.bench.run;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochstream.bench.backend.Deployment;
import io.epochstream.bench.backend.DescriptorLimit;
import io.epochstream.bench.generator.GeneratorPlan;
import io.epochstream.bench.reader.Readers;
import io.epochstream.bench.schedule.LoadPlacement;
import io.epochstream.bench.schedule.PartitionId;
import io.epochstream.bench.workload.Workload;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Divides one machine's part of the load into threads and processes. */
final class GeneratorLayout {
  private static final int MAX_THREADS_FOR_CPU = 20;

  private final Workload workload;
  private final int partCount;
  private final int serverCount;
  private final int maxSocketCount;

  GeneratorLayout(Workload workload, int partCount, int serverCount, int maxSocketCount) {
    this.workload = workload;
    this.partCount = partCount;
    this.serverCount = serverCount;
    this.maxSocketCount = maxSocketCount;
  }

  static List<GeneratorPlan> createPlans(
      Workload workload, RunOptions options, Deployment deployment, String runId) {
    List<URI> urls = deployment.getUrls();
    PartitionId part = options.part();
    GeneratorLayout layout =
        new GeneratorLayout(
            workload, part.count(), urls.size(), DescriptorLimit.getMaxSocketCount());
    int threadCount =
        options.threadCount() > 0 ? options.threadCount() : layout.computeThreadCount();
    return layout.assignPartitions(part, threadCount).stream()
        .map(
            indexes ->
                new GeneratorPlan(
                    workload,
                    options.target(),
                    urls,
                    deployment.getUrlsByMachine(),
                    options.credentials(),
                    runId,
                    indexes,
                    threadCount * part.count(),
                    options.historyDirectory(),
                    options.steerReaders()))
        .toList();
  }

  /**
   * Returns the threads of each part. The result does not depend on the machine's cores, because it
   * is an input of the schedule.
   */
  int computeThreadCount() {
    int maxThreadCount = Math.max(1, workload.engine().workers() / partCount);
    double forCpu =
        Math.min(MAX_THREADS_FOR_CPU, LoadPlacement.estimateThreadCount(workload) / partCount);
    int minProcessCount =
        (int) Math.ceil((double) countSockets(PartitionId.WHOLE) / partCount / maxSocketCount);
    // Rounds to equally many threads in each process.
    int threadCount =
        minProcessCount * (int) Math.max(1, Math.round(Math.ceil(forCpu) / minProcessCount));
    // Readers of hot streams can exceed their partition's equal share.
    int searchLimit = Math.min(maxThreadCount, 4 * threadCount);
    while (threadCount < searchLimit && !fitsSocketLimit(threadCount * partCount)) {
      threadCount++;
    }
    return Math.min(maxThreadCount, threadCount);
  }

  /** Returns the partition indexes of each process of {@code part}. */
  List<List<Integer>> assignPartitions(PartitionId part, int threadCount) {
    int workerCount = workload.engine().workers();
    checkArgument(
        (long) threadCount * partCount <= workerCount,
        "%s threads in each of %s parts need more than the workload's %s workers",
        threadCount,
        partCount,
        workerCount);
    List<List<Integer>> processes = new ArrayList<>();
    long freeSocketCount = 0;
    for (int thread = 0; thread < threadCount; thread++) {
      int index = part.getGlobalRank(thread);
      long socketCount = countSockets(new PartitionId(index, threadCount * partCount));
      checkArgument(
          socketCount <= maxSocketCount,
          "with %s threads, one thread needs %s sockets, but a process can hold %s; raise --threads or the limit on open files",
          threadCount,
          socketCount,
          maxSocketCount);
      if (socketCount > freeSocketCount) {
        processes.add(new ArrayList<>());
        freeSocketCount = maxSocketCount;
      }
      processes.get(processes.size() - 1).add(index);
      freeSocketCount -= socketCount;
    }
    return processes;
  }

  private boolean fitsSocketLimit(int partitionCount) {
    return IntStream.range(0, partitionCount)
        .allMatch(index -> countSockets(new PartitionId(index, partitionCount)) <= maxSocketCount);
  }

  private long countSockets(PartitionId partition) {
    return (long) partition.getItemCount(workload.engine().workers()) * serverCount
        + Readers.countSockets(workload, partition);
  }
}
