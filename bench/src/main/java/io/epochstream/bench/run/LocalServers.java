package io.epochstream.bench.run;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.epochstream.bench.backend.CpuAllocation;
import io.epochstream.bench.backend.Deployment;
import io.epochstream.bench.backend.SupportedWorkload;
import io.epochstream.bench.backend.Target;
import io.epochstream.bench.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A target's servers on this host, with their CPUs and files. Runs may use them in turn. */
final class LocalServers implements AutoCloseable {
  final CpuAllocation cpus;
  final Deployment deployment;

  private final Path directory;
  private final Consumer<String> progress;
  private final @Nullable ShutdownCleanup shutdownCleanup;
  private boolean keepsFiles;
  private int runCount;

  /** Starts servers that are sized and limited for {@code workload}. */
  LocalServers(Workload workload, RunOptions options, Consumer<String> progress)
      throws IOException, InterruptedException {
    this.progress = progress;
    Target target = Target.getByName(options.target());
    target.checkInstalled();
    cpus =
        CpuAllocation.allocateCores(
            workload.limits().serverCores(), options.topology().machineCount());
    keepsFiles = options.dataDirectory() != null;
    directory =
        options.dataDirectory() == null
            ? Files.createTempDirectory("epochstream-bench-")
            : options.dataDirectory();
    progress.accept("starting servers in " + directory);
    deployment =
        target.startServers(
            SupportedWorkload.of(workload, target).workload(), options.topology(), cpus, directory);
    shutdownCleanup = keepsFiles ? null : new ShutdownCleanup(deployment, directory);
  }

  /** Returns an id that separates the next run's streams from those of the earlier runs. */
  String createRunId() {
    return runCount++ == 0 ? "bench" : "bench" + runCount;
  }

  /** Makes {@link #close} leave a temporary directory for inspection. */
  void retainFiles() {
    keepsFiles = true;
  }

  @Override
  public void close() throws IOException {
    if (shutdownCleanup != null) {
      shutdownCleanup.close();
    }
    deployment.close();
    if (keepsFiles) {
      progress.accept("server data and logs are kept in " + directory);
    } else {
      MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }
}
