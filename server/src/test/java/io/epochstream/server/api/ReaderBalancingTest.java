package io.epochstream.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.io.Closer;
import io.epochstream.server.node.EmbeddedCluster;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReaderBalancingTest {
  private static final Pattern MOVE_EVENT =
      Pattern.compile("event: move\ndata: .*\"url\":\"(.*)\"");
  private static final String REQUEST =
      "GET /v1/events?stream=chat&movable=true HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n";

  @Test
  void nodeWithAllReadersMovesSomeToEachOtherNode(@TempDir Path directory) throws IOException {
    try (EmbeddedCluster cluster = EmbeddedCluster.start(directory, 3);
        Closer closer = Closer.create()) {
      URI url = cluster.getUrls().get(0);
      List<Socket> sockets = new ArrayList<>();
      for (int i = 0; i < 700; i++) {
        Socket socket = closer.register(new Socket(url.getHost(), url.getPort()));
        socket.getOutputStream().write(REQUEST.getBytes(UTF_8));
        sockets.add(socket);
      }

      Set<URI> targets = new HashSet<>();
      await()
          .atMost(Duration.ofSeconds(60))
          .untilAsserted(
              () -> {
                for (Socket socket : sockets) {
                  var input = socket.getInputStream();
                  MOVE_EVENT
                      .matcher(new String(input.readNBytes(input.available()), UTF_8))
                      .results()
                      .forEach(move -> targets.add(URI.create(move.group(1))));
                }
                assertThat(targets)
                    .containsExactlyInAnyOrderElementsOf(cluster.getUrls().subList(1, 3));
              });
    }
  }
}
