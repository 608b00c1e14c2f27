package io.epochstream.server.node;

import static io.epochstream.server.node.DirectoryFixtures.listExpectedRecords;
import static io.epochstream.server.node.DirectoryFixtures.readStreams;
import static io.epochstream.server.node.DirectoryFixtures.sendRequest;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.io.Closer;
import com.google.common.net.HostAndPort;
import io.epochstream.controller.metadata.ClusterMapFile;
import io.epochstream.storage.FileDisk;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LostMajorityTest {
  @TempDir Path directory;

  @Test
  void relocationAndForcedRecoveryRebuildAClusterFromOneNode() throws IOException {
    Path survivor = DirectoryFixtures.writeCluster(directory, 3, "record").get(0);
    ReleasedData.relocateToFreePorts(List.of(survivor));
    List<HostAndPort> addresses =
        ClusterMapFile.readMap(new FileDisk(survivor))
            .streamMembers()
            .map(node -> node.info().address())
            .toList();
    List<URI> urls = addresses.stream().map(address -> URI.create("http://" + address)).toList();

    try (Closer closer = Closer.create()) {
      List<NodeServer> servers = new ArrayList<>();
      for (int index = 0; index < 3; index++) {
        ServerOptions options =
            ServerOptions.parse(
                List.of(
                    "--data-dir=" + (index == 0 ? survivor : directory.resolve("new-" + index)),
                    "--port=" + addresses.get(index).getPort(),
                    "--io-threads=1",
                    "--machine=machine-" + (index + 1),
                    "--join=" + addresses.get(0)));
        NodeServer server = NodeServer.start(options, RuntimeDecorator.NONE, failure -> {});
        closer.register(server::close);
        servers.add(server);
      }
      for (URI url : urls.subList(1, 3)) {
        await()
            .atMost(Duration.ofMinutes(1))
            .until(
                () -> {
                  String status = sendRequest(url, "GET", "/v1/node", "").body();
                  return status.contains("RECOVERING") && !status.contains("\"lostNodeIds\":[]");
                });
      }
      for (URI url : urls.subList(1, 3)) {
        sendRequest(url, "POST", "/v1/cluster/recover?acceptDataLoss=true", "");
      }
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> servers.stream().allMatch(NodeServer::isReady));

      assertThat(readStreams(urls.get(1))).isEqualTo(listExpectedRecords("record"));
    }
  }
}
