package io.epochstream.server.api;

import com.google.common.io.MoreFiles;
import io.epochstream.client.EpochStreamClient;
import io.epochstream.server.node.EmbeddedCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.ParameterContext;
import org.junit.jupiter.api.extension.support.TypeBasedParameterResolver;

/** One three-node cluster for all HTTP tests, which use distinct stream names. */
final class SharedCluster implements AutoCloseable {
  private final Path dataDirectory;
  private final EmbeddedCluster cluster;

  SharedCluster() throws IOException {
    dataDirectory = Files.createTempDirectory("epochstream-http");
    cluster = EmbeddedCluster.start(dataDirectory, 3);
  }

  EpochStreamClient createJavaClient() {
    return EpochStreamClient.builder().url(cluster.getUrls().get(1)).build();
  }

  ApiClient createClient(int nodeIndex) {
    return new ApiClient(cluster.getUrls().get(nodeIndex));
  }

  @Override
  public void close() throws IOException {
    cluster.close();
    MoreFiles.deleteRecursively(dataDirectory);
  }

  static final class Resolver extends TypeBasedParameterResolver<SharedCluster> {
    @Override
    public SharedCluster resolveParameter(ParameterContext parameter, ExtensionContext context) {
      return context
          .getRoot()
          .getStore(ExtensionContext.Namespace.GLOBAL)
          .getOrComputeIfAbsent(SharedCluster.class);
    }
  }
}
