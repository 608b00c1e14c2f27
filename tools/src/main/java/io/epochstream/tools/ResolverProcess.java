package io.epochstream.tools;

import static com.google.common.base.Preconditions.checkState;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** {@code epochstream resolver} as a child process, which alone loads the Temporal SDK. */
final class ResolverProcess implements AutoCloseable {
  /** {@code bin/epochstream} sets it to its own path. */
  private static final String LAUNCHER_PROPERTY = "epochstream.launcher";

  private final Process process;
  private final Path logFile;
  private volatile boolean closed;

  ResolverProcess(List<String> options, Path logFile) throws IOException {
    String launcher = System.getProperty(LAUNCHER_PROPERTY);
    checkState(launcher != null, "a resolver needs dev to be started by bin/epochstream");
    List<String> command = new ArrayList<>(List.of(launcher, "resolver"));
    command.addAll(options);
    command.add("--exit-with-pid=" + ProcessHandle.current().pid());
    this.logFile = logFile;
    process =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(logFile.toFile())
            .start();
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
  }

  long getPid() {
    return process.pid();
  }

  /** Throws if the process exits before {@link #close}, which only a wrong option causes. */
  void awaitExit() throws IOException, InterruptedException {
    int exitCode = process.waitFor();
    // A terminal sends Ctrl-C to both processes.
    if (!closed && exitCode < 128) {
      throw new IOException(
          "the resolver exited with code %d: %s"
              .formatted(exitCode, Files.readString(logFile).strip()));
    }
  }

  @Override
  public void close() {
    closed = true;
    process.destroy();
  }
}
