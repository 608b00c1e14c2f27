package io.epochstream.server.affinity;

import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Keeps the shard loop of a saturated node off the CPUs of its I/O loops and log. All other threads
 * may run anywhere. Linux otherwise gives one busy collector or compaction thread a whole CPU,
 * whatever its priority, and leaves the loops to share another. See journal/saturated-node.md.
 */
final class LoopSeparation {
  /**
   * The start and end shares exceed 0.5, so two nodes that share their CPUs never choose the same
   * CPU.
   */
  private static final double START_NODE_SHARE = 0.65;

  private static final double END_NODE_SHARE = 0.55;

  interface AffinitySetter {
    void setAffinity(long threadId, List<Integer> cpus) throws IOException, InterruptedException;
  }

  private final AffinitySetter setter;

  /** The threads whose affinity is set. Empty while the loops are not separated. */
  private Set<Long> assignedIds = Set.of();

  LoopSeparation(AffinitySetter setter) {
    this.setter = setter;
  }

  boolean isActive() {
    return !assignedIds.isEmpty();
  }

  /** Declares that the caller has replaced the affinity of all threads. */
  void discardAssignments() {
    assignedIds = Set.of();
  }

  /** {@code threads} must be complete if the node is saturated, and while {@link #isActive}. */
  void adaptToLoad(double nodeCores, List<ThreadSample> threads, List<Integer> cpus)
      throws IOException, InterruptedException {
    double minShare = isActive() ? END_NODE_SHARE : START_NODE_SHARE;
    boolean separates = cpus.size() > 1 && nodeCores >= minShare * cpus.size();
    Set<Long> threadIds = new HashSet<>();
    for (ThreadSample thread : threads) {
      threadIds.add(thread.id());
      List<Integer> separatedCpus = selectCpus(thread.name(), cpus);
      boolean changes = separates != isActive() && !separatedCpus.equals(cpus);
      // A new thread has inherited the affinity of the loop that started it.
      if (changes || (isActive() && !assignedIds.contains(thread.id()))) {
        setter.setAffinity(thread.id(), separates ? separatedCpus : cpus);
      }
    }
    assignedIds = separates ? threadIds : Set.of();
  }

  private static List<Integer> selectCpus(String threadName, List<Integer> cpus) {
    if (threadName.startsWith("shard-")) {
      return cpus.subList(0, 1);
    }
    return threadName.startsWith("io-") || threadName.startsWith("log-")
        ? cpus.subList(1, cpus.size())
        : cpus;
  }
}
