package io.epochstream.server.affinity;

import com.google.common.collect.Maps;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Keeps a busy node's other threads off the CPUs of its I/O loops, as {@link ReservationPolicy}
 * decides, and lowers the priority of its collector, compiler, store and reader threads. A loop
 * that needs 80% of a CPU otherwise gets 50% whenever one of those runs beside it. See
 * journal/cpu-reservation.md.
 *
 * <p>Without Linux, {@code taskset} and {@code renice} it only logs that once.
 */
public final class CpuReservation {
  private static final Logger LOG = LoggerFactory.getLogger(CpuReservation.class);
  private static final String LOOP_NAME_PREFIX = "io-";
  private static final Pattern BACKGROUND_NAME =
      Pattern.compile("ZWorker|C[12] Compiler|rocksdb:|store-");

  /** Such a thread still gets a tenth of a CPU beside a busy thread of any process. */
  private static final int BACKGROUND_NICE_VALUE = 10;

  /** Readers wait for these threads, but a burst of readers must leave the shard loop its CPU. */
  private static final Pattern READER_NAME = Pattern.compile("bulk-read-|accept-");

  private static final int READER_NICE_VALUE = 5;

  private static final long SAMPLE_MS = 2000;
  private static final long RETRY_MS = 30_000;

  interface Sampler {
    void runSample() throws IOException, InterruptedException;
  }

  private final ReservationPolicy policy = new ReservationPolicy();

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
        reserved || ReservationPolicy.isBusy(allowedCpus.size(), nodeCores)
            ? ThreadSample.readAllThreads()
            : List.of();
    List<Long> loopIds = new ArrayList<>();
    double loopCores = 0;
    double loopWaitCores = 0;
    for (ThreadSample thread : threads) {
      ThreadSample previous = previousThreads.get(thread.id());
      if (previous == null && BACKGROUND_NAME.matcher(thread.name()).lookingAt()) {
        LinuxScheduler.raiseNiceValue(thread.id(), BACKGROUND_NICE_VALUE);
      } else if (previous == null && READER_NAME.matcher(thread.name()).lookingAt()) {
        LinuxScheduler.raiseNiceValue(thread.id(), READER_NICE_VALUE);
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
  }

  private void reserveCpus(List<Long> loopIds) throws IOException, InterruptedException {
    reserved = true;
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
    return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toNanos();
  }
}
