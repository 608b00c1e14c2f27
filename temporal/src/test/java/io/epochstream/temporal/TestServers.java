package io.epochstream.temporal;

import com.google.common.io.MoreFiles;
import io.epochstream.server.node.EmbeddedCluster;
import io.epochstream.testkit.cluster.TemporalDevServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.ParameterContext;
import org.junit.jupiter.api.extension.support.TypeBasedParameterResolver;

/**
 * One Temporal server and one three-node cluster for all tests, which use distinct workflow ids.
 */
final class TestServers implements AutoCloseable {
  private final Path directory;
  private final TemporalDevServer temporal;
  private final EmbeddedCluster cluster;

  TestServers() throws IOException {
    this(new String[0]);
  }

  TestServers(String... dynamicConfig) throws IOException {
    directory = Files.createTempDirectory("epochstream-temporal");
    temporal = TemporalDevServer.start(directory.resolve("temporal.log"), dynamicConfig);
    cluster = EmbeddedCluster.start(directory, 3);
  }

  String getTemporalTarget() {
    return temporal.getTarget();
  }

  String getClusterUrl() {
    return cluster.getUrls().get(0).toString();
  }

  @Override
  public void close() throws IOException {
    temporal.close();
    cluster.close();
    MoreFiles.deleteRecursively(directory);
  }

  static final class Extension extends TypeBasedParameterResolver<TestServers> {
    @Override
    public TestServers resolveParameter(ParameterContext parameter, ExtensionContext context) {
      return context
          .getRoot()
          .getStore(ExtensionContext.Namespace.GLOBAL)
          .getOrComputeIfAbsent(TestServers.class);
    }
  }
}
