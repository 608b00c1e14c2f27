package io.epochstream.bench.generator;

import com.google.common.base.Splitter;
import com.sun.management.OperatingSystemMXBean;
import io.epochstream.bench.backend.Target;
import io.epochstream.bench.workload.Workload;
import java.io.File;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The command line of a generator process. See journal/load-generator.md for the choices. */
final class GeneratorJvm {
  private static final double MAX_MEMORY_SHARE = 0.35;
  private static final double BASE_HEAP_BYTES = 256 << 20;
  private static final double HEAP_BYTES_PER_STREAM = 1500;
  private static final double HEAP_BYTES_PER_STEP = 150;

  /** Far above its live size: each young collection rescans the connections, so it must be rare. */
  private static final double HEAP_BYTES_PER_SOCKET = 70_000;

  private static final double HEAP_BYTES_PER_APPEND_PER_SECOND = 8000;

  private static final List<String> COMMON_OPTIONS =
      List.of(
          "-XX:+IgnoreUnrecognizedVMOptions",
          "-XX:+UnlockDiagnosticVMOptions",
          // A collector pause would count as scheduling lag.
          "-XX:+UseZGC",
          // Otherwise each young collection copies the streams and connections, up to 14 times.
          "-XX:MaxTenuringThreshold=1",
          "-XX:+UseTransparentHugePages",
          "-XX:+UseCompactObjectHeaders",
          "-XX:MetaspaceSize=256m",
          "-XX:FreqInlineSize=100",
          "-XX:InlineSmallCode=1000",
          "-XX:MaxInlineLevel=8",
          "-XX:CICompilerCount=4",
          "-XX:-UseDynamicNumberOfCompilerThreads",
          "-XX:+ExitOnOutOfMemoryError",
          "-XX:+DisplayVMOutputToStderr",
          "-Xlog:disable",
          "-Xlog:all=error:stderr",
          "--enable-native-access=ALL-UNNAMED",
          "--sun-misc-unsafe-memory-access=allow",
          "-Dio.netty.leakDetection.level=disabled");

  private GeneratorJvm() {}

  /** Returns the command for one of the {@code processCount} processes on this machine. */
  static List<String> createCommand(GeneratorPlan plan, int processCount) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(COMMON_OPTIONS);

    // The defaults follow the machine's cores, and the surplus threads only spin. The old
    // generation's threads also touch the heap at the start.
    int threadCount = Math.max(2, plan.partitionIndexes().size());
    command.add("-XX:ParallelGCThreads=" + threadCount);
    command.add("-XX:ConcGCThreads=" + threadCount);
    command.add("-XX:ZOldGCThreads=" + threadCount);
    command.add("-XX:ZYoungGCThreads=" + (threadCount + 3) / 4);
    command.addAll(createHeapOptions(plan, processCount));
    command.addAll(
        Splitter.on(' ')
            .omitEmptyStrings()
            .splitToList(System.getenv().getOrDefault("GENERATOR_JAVA_OPTS", "")));
    command.addAll(List.of("-cp", createClassPath(plan), GeneratorMain.class.getName()));
    return command;
  }

  private static String createClassPath(GeneratorPlan plan) {
    List<String> entries = new ArrayList<>(List.of(System.getProperty("java.class.path")));
    Target.getByName(plan.target()).getClientJars().forEach(jar -> entries.add(jar.toString()));
    return String.join(File.pathSeparator, entries);
  }

  /**
   * Touches the expected heap at the start and asks the collector to stay within it, because a
   * growing heap takes its page faults on the partitions' threads.
   */
  private static List<String> createHeapOptions(GeneratorPlan plan, int processCount) {
    Workload workload = plan.workload();
    double loadShare = (double) plan.partitionIndexes().size() / plan.partitionCount();
    double loadBytes =
        HEAP_BYTES_PER_STREAM * workload.openStreams()
            + HEAP_BYTES_PER_SOCKET
                * (workload.getReaderCount()
                    + (double) workload.engine().workers() * plan.urls().size())
            + HEAP_BYTES_PER_STEP
                * workload.getStepsPerSecond()
                * (workload.warmupSeconds() + workload.durationSeconds())
            + HEAP_BYTES_PER_APPEND_PER_SECOND * workload.getAppendsPerSecond();
    long memoryBytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    long maxMebibytes = (long) (MAX_MEMORY_SHARE * memoryBytes / processCount) >> 20;
    long expectedMebibytes =
        Math.min(maxMebibytes, (long) (BASE_HEAP_BYTES + loadShare * loadBytes) >> 20);
    return List.of(
        "-Xmx" + maxMebibytes + "m",
        "-Xms" + expectedMebibytes + "m",
        "-XX:SoftMaxHeapSize=" + expectedMebibytes + "m",
        "-XX:+AlwaysPreTouch");
  }
}
