package io.epochstream.bench.run;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.epochstream.bench.backend.Deployment;
import java.io.IOException;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stops servers and deletes their temporary files if the JVM is terminated before {@link #close}.
 */
final class ShutdownCleanup implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ShutdownCleanup.class);

  private volatile boolean closed;

  ShutdownCleanup(Deployment deployment, Path directory) {
    Runtime.getRuntime()
        .addShutdownHook(new Thread(() -> deleteFiles(deployment, directory), "remove-bench-data"));
  }

  private void deleteFiles(Deployment deployment, Path directory) {
    if (closed) {
      return;
    }
    deployment.close();
    try {
      MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    } catch (IOException e) {
      LOG.warn("Cannot delete {}: {}", directory, e.toString());
    }
  }

  @Override
  public void close() {
    closed = true;
  }
}
