package io.epochstream.server.usage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a busy node's collector, compiler and store threads in Linux's idle scheduling class, where
 * a waking event loop takes their CPU at once. See journal/node-threads.md.
 *
 * <p>That class can starve a thread, so the threads return to the normal class while they get too
 * little CPU. The return needs {@code CAP_SYS_NICE} or an {@code RLIMIT_NICE} of 20. Without that,
 * or without {@code chrt}, the governor does nothing.
 */
public final class BackgroundThreadGovernor {
  private static final Logger LOG = LoggerFactory.getLogger(BackgroundThreadGovernor.class);
  private static final Pattern BACKGROUND_NAME =
      Pattern.compile("ZWorker|C[12] Compiler|rocksdb:|store-");

  private static final long SAMPLE_MS = 200;
  private static final long MIN_BACKGROUND_CPU_MS = SAMPLE_MS / 10;
  private static final int SAMPLES_PER_PERIOD = 25;
  private static final long PERIOD_MS = SAMPLES_PER_PERIOD * SAMPLE_MS;

  /** The share of its CPUs from which a node counts as busy. Other nodes may share them. */
  private static final double BUSY_CPU_SHARE = 0.1;

  /**
   * Slows the 100 Hz poll of ZGC's director thread while the node is not busy. Allocation still
   * wakes that thread at once. See journal/idle-cpu.md.
   */
  private static final long DIRECTOR_SLACK_NANOS = 200_000_000;

  private BackgroundThreadGovernor() {}

  /** Starts a daemon thread that governs the whole process. */
  public static void start() {
    Thread thread = new Thread(BackgroundThreadGovernor::governThreads, "thread-governor");
    thread.setDaemon(true);
    thread.start();
  }

  private static void governThreads() {
    try {
      if (ThreadSample.readAllThreads().stream().anyMatch(ThreadSample::idleClass)
          || !runCommand("chrt", "--idle", "0", "chrt", "--other", "0", "true")) {
        LOG.debug(
            "Background threads keep their scheduling class: it is idle, or cannot be restored");
        return;
      }
      try {
        runPeriods();
      } finally {
        setIdleClass(false);
      }
    } catch (IOException | InterruptedException e) {
      LOG.debug("Background threads keep their scheduling class", e);
    }
  }

  private static void runPeriods() throws IOException, InterruptedException {
    double busyCpuMs = BUSY_CPU_SHARE * Runtime.getRuntime().availableProcessors() * PERIOD_MS;
    boolean idleClass = false;
    while (true) {
      long startCpuMs = readProcessCpuMs();
      List<Long> threadIds = setIdleClass(idleClass);
      if (idleClass) {
        idleClass = !watchForStarvation(threadIds) && readProcessCpuMs() - startCpuMs >= busyCpuMs;
      } else {
        waitUntilBusy(busyCpuMs);
        idleClass = true;
      }
    }
  }

  /** Returns after the first period in which the process uses {@code busyCpuMs}. */
  private static void waitUntilBusy(double busyCpuMs) throws InterruptedException {
    if (measurePeriodCpuMs() >= busyCpuMs) {
      return;
    }
    setDirectorTimerSlack(DIRECTOR_SLACK_NANOS);
    long cpuMs;
    do {
      cpuMs = measurePeriodCpuMs();
    } while (cpuMs < busyCpuMs);
    setDirectorTimerSlack(0);
  }

  private static long measurePeriodCpuMs() throws InterruptedException {
    long startCpuMs = readProcessCpuMs();
    Thread.sleep(PERIOD_MS);
    return readProcessCpuMs() - startCpuMs;
  }

  /** Needs {@code CAP_SYS_NICE}. A {@code slackNanos} of 0 restores the default. */
  private static void setDirectorTimerSlack(long slackNanos) {
    try {
      for (ThreadSample thread : ThreadSample.readAllThreads()) {
        if (thread.name().equals("ZDirector")) {
          Files.writeString(
              Path.of("/proc/" + thread.id() + "/timerslack_ns"), Long.toString(slackNanos));
        }
      }
    } catch (IOException e) {
      LOG.debug("Cannot set the timer slack of ZDirector to {} ns", slackNanos, e);
    }
  }

  /** Returns true as soon as the threads starve, or false after one period. */
  private static boolean watchForStarvation(List<Long> threadIds)
      throws IOException, InterruptedException {
    List<ThreadSample> previous = ThreadSample.readThreads(threadIds);
    for (int i = 0; i < SAMPLES_PER_PERIOD; i++) {
      Thread.sleep(SAMPLE_MS);
      List<ThreadSample> current = ThreadSample.readThreads(threadIds);
      if (isStarved(previous, current)) {
        return true;
      }
      previous = current;
    }
    return false;
  }

  static boolean isStarved(List<ThreadSample> before, List<ThreadSample> after) {
    return before.stream().anyMatch(ThreadSample::runnable)
        && after.stream().anyMatch(ThreadSample::runnable)
        && sumCpuMs(after) - sumCpuMs(before) < MIN_BACKGROUND_CPU_MS;
  }

  private static long sumCpuMs(List<ThreadSample> threads) {
    return threads.stream().mapToLong(ThreadSample::cpuMs).sum();
  }

  /** Sets the class of the background threads, and returns their ids. */
  private static List<Long> setIdleClass(boolean idleClass)
      throws IOException, InterruptedException {
    List<Long> backgroundIds = new ArrayList<>();
    for (ThreadSample thread : ThreadSample.readAllThreads()) {
      boolean background = BACKGROUND_NAME.matcher(thread.name()).lookingAt();
      if (background) {
        backgroundIds.add(thread.id());
      }
      // Any other thread may have inherited the idle class from its creator.
      if (thread.idleClass() != (background && idleClass)) {
        runCommand(
            "chrt",
            thread.idleClass() ? "--other" : "--idle",
            "--pid",
            "0",
            Long.toString(thread.id()));
      }
    }
    return backgroundIds;
  }

  private static long readProcessCpuMs() {
    return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toMillis();
  }

  private static boolean runCommand(String... command) throws IOException, InterruptedException {
    return new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .start()
            .waitFor()
        == 0;
  }
}
