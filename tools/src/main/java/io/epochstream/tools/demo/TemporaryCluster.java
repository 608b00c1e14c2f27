package io.epochstream.tools.demo;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.epochstream.testkit.cluster.LocalCluster;
import io.epochstream.testkit.cluster.LocalClusterSettings;
import io.epochstream.testkit.cluster.NodeProcess;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A local cluster whose processes and data are removed on close, and also after Ctrl-C. */
final class TemporaryCluster implements AutoCloseable {
  private final Path directory;
  private @Nullable LocalCluster cluster;

  TemporaryCluster() throws IOException {
    directory = Files.createTempDirectory("epochstream-demo-");
  }

  /**
   * Starts the nodes. If that fails, the directory remains, because the error names a log in it.
   */
  synchronized LocalCluster start() throws IOException {
    Runtime.getRuntime().addShutdownHook(new Thread(this::close, "remove-demo-cluster"));
    // The quick compiler alone starts faster, and leaves more CPU to four JVMs on a small machine.
    List<String> jvmOptions = List.of("-Xmx512m", "-XX:TieredStopAtLevel=1");
    cluster =
        LocalCluster.start(LocalClusterSettings.of(directory).withOptions(jvmOptions, List.of()));
    return cluster;
  }

  @Override
  public synchronized void close() {
    if (cluster == null) {
      return;
    }
    cluster.getNodes().forEach(NodeProcess::kill);
    cluster = null;
    try {
      MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot delete " + directory, e);
    }
  }
}
