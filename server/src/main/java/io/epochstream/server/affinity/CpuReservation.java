package io.epochstream.server.affinity;

import com.google.common.collect.Maps;
import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Keeps a busy node's other threads off the CPUs of its I/O loops, as {@link ReservationPolicy}
 * decides, and lowers the priority of its collector, compiler, store, reader and send threads. A
 * loop that needs 80% of a CPU otherwise gets 50% whenever one of those runs beside it. See
 * journal/cpu-reservation.md.
 *
 * <p>Without Linux, {@code taskset} and {@code renice} it only logs that once.
 */
public final class CpuReservation {
  private static final Logger LOG = LoggerFactory.getLogger(CpuReservation.class);
  private static final String LOOP_NAME_PREFIX = "io-";

  /** Omits C1: a loop runs new or deoptimized code in the interpreter until C1 has compiled it. */
  private static final Pattern BACKGROUND_NAME =
      Pattern.compile("Shenandoah GC|ZWorker|C2 Compiler|rocksdb:|store-|bulk-read-");

  /**
   * A thread with this nice value still gets a tenth of a CPU beside a busy thread of any process.
   */
  private static final int BACKGROUND_NICE_VALUE = 10;

  /** These threads may also use a reserved CPU, whose idle time a burst of new readers needs. */
  private static final String READER_NAME_PREFIX = "bulk-read-";

  /** These threads do a loop's work, and may also use its CPU. */
  private static final String SENDER_NAME_PREFIX = "send-";

  /** Provisional events rank between commits and background work. */
  private static final int SENDER_NICE_VALUE = 5;

  /** Below this share of its CPUs, a node saves the cost of reading its threads. */
  private static final double MIN_SAMPLED_SHARE = 0.25;

  private static final long SAMPLE_MS = 2000;
  private static final long RETRY_MS = 30_000;

  interface Sampler {
    void runSample() throws IOException, InterruptedException;
  }

  private final ReservationPolicy policy = new ReservationPolicy();
  private final LoopSeparation separation =
      new LoopSeparation(LinuxScheduler::trySetThreadAffinity);
  private final Set<Long> widenedThreadIds = new HashSet<>();

  /** The previous sample by thread id, which is empty while the node is not busy. */
  private Map<Long, ThreadSample> previousThreads = Map.of();

  private List<Integer> allowedCpus = List.of();
  private boolean reserved;

  private CpuReservation() {}

  /** Starts a daemon thread that controls the whole process. */
  public static void start() {
    Sampler sampler = new CpuReservation()::runSample;
    Thread thread = new Thread(() -> runUntilInterrupted(sampler, RETRY_MS), "cpu-reservation");
    thread.setDaemon(true);
    thread.start();
  }

  /** Continues after a failure, such as a lack of descriptors, which may leave CPUs reserved. */
  static void runUntilInterrupted(Sampler sampler, long retryMs) {
    Level level = Level.INFO;
    try {
      while (true) {
        try {
          sampler.runSample();
        } catch (IOException e) {
          LOG.atLevel(level)
              .log(
                  "Cannot set the threads' CPUs and priorities (--reserve-cpus): {}", e.toString());
          level = Level.DEBUG;
          Thread.sleep(retryMs);
        }
      }
    } catch (InterruptedException e) {
      LOG.debug("The CPU reservation was interrupted", e);
    }
  }

  private void runSample() throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    long startCpuNanos = readProcessCpuNanos();
    Thread.sleep(SAMPLE_MS);
    double elapsedNanos = (double) (System.nanoTime() - startNanos);
    adaptToLoad((readProcessCpuNanos() - startCpuNanos) / elapsedNanos, elapsedNanos);
  }

  private void adaptToLoad(double nodeCores, double elapsedNanos)
      throws IOException, InterruptedException {
    if (!reserved) {
      allowedCpus = LinuxScheduler.readAllowedCpus();
    }
    List<ThreadSample> threads =
        reserved || separation.isActive() || nodeCores >= MIN_SAMPLED_SHARE * allowedCpus.size()
            ? ThreadSample.readAllThreads()
            : List.of();
    List<Long> loopIds = new ArrayList<>();
    List<Long> unrestrictedIds = new ArrayList<>();
    double loopCores = 0;
    double loopWaitCores = 0;
    for (ThreadSample thread : threads) {
      ThreadSample previous = previousThreads.get(thread.id());
      boolean isSender = thread.name().startsWith(SENDER_NAME_PREFIX);
      if (previous == null && BACKGROUND_NAME.matcher(thread.name()).lookingAt()) {
        LinuxScheduler.raiseNiceValue(thread.id(), BACKGROUND_NICE_VALUE);
      } else if (previous == null && isSender) {
        LinuxScheduler.raiseNiceValue(thread.id(), SENDER_NICE_VALUE);
      } else if (previous != null && (isSender || thread.name().startsWith(READER_NAME_PREFIX))) {
        unrestrictedIds.add(thread.id());
        double threadCores = (thread.cpuNanos() - previous.cpuNanos()) / elapsedNanos;
        // A loop that waits for such a thread does not compete with another process.
        loopWaitCores -= threadCores;
        loopCores += isSender ? threadCores : 0;
      } else if (previous != null && thread.name().startsWith(LOOP_NAME_PREFIX)) {
        loopIds.add(thread.id());
        loopCores += (thread.cpuNanos() - previous.cpuNanos()) / elapsedNanos;
        loopWaitCores += (thread.waitNanos() - previous.waitNanos()) / elapsedNanos;
      }
    }
    previousThreads = Maps.uniqueIndex(threads, ThreadSample::id);
    boolean reservationDue =
        policy.updateReservation(
            new ReservationPolicy.Load(
                allowedCpus.size(), nodeCores, loopIds.size(), loopCores, loopWaitCores));
    if (reservationDue && !reserved) {
      reserveCpus(loopIds);
    } else if (reserved && !reservationDue) {
      releaseCpus();
    }
    if (reserved) {
      separation.discardAssignments();
    } else {
      separation.adaptToLoad(nodeCores, threads, allowedCpus);
    }
    for (long threadId : unrestrictedIds) {
      if (reserved && widenedThreadIds.add(threadId)) {
        LinuxScheduler.trySetThreadAffinity(threadId, allowedCpus);
      }
    }
  }

  private void reserveCpus(List<Long> loopIds) throws IOException, InterruptedException {
    reserved = true;
    widenedThreadIds.clear();
    int otherCpuCount = allowedCpus.size() - loopIds.size();
    List<Integer> loopCpus = allowedCpus.subList(otherCpuCount, allowedCpus.size());
    LOG.debug("Reserving CPUs {} for the I/O loops", loopCpus);
    boolean succeeded = LinuxScheduler.trySetProcessAffinity(allowedCpus.subList(0, otherCpuCount));
    for (long loopId : loopIds) {
      succeeded &= LinuxScheduler.trySetThreadAffinity(loopId, loopCpus);
    }
    if (!succeeded) {
      releaseCpus();
    }
  }

  /** After a failure, the next sample tries again. */
  private void releaseCpus() throws IOException, InterruptedException {
    LOG.debug("Releasing the CPUs of the I/O loops");
    reserved = !LinuxScheduler.trySetProcessAffinity(allowedCpus);
  }

  private static long readProcessCpuNanos() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime();
  }
}
