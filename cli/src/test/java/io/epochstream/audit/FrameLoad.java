package io.epochstream.audit;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * Sends each node up to 4,000 pings per second. A node with one I/O loop then advises a linger, so
 * that Java clients batch and use a relay under a light load.
 */
final class FrameLoad implements AutoCloseable {
  private static final int PING = 7;
  private static final int PONG = 73;
  private static final int PINGS_PER_ROUND = 100;
  private static final Duration ROUND_INTERVAL = Duration.ofMillis(25);

  private final ExecutorService executor = Executors.newCachedThreadPool();

  void addNode(URI url) {
    executor.execute(
        () -> {
          while (!executor.isShutdown()) {
            try (WireConnection connection = new WireConnection(url, "", Duration.ofSeconds(1))) {
              while (!executor.isShutdown()) {
                sendPings(connection);
                Uninterruptibles.sleepUninterruptibly(ROUND_INTERVAL);
              }
            } catch (IOException e) {
              Uninterruptibles.sleepUninterruptibly(ROUND_INTERVAL); // The node is dead or paused.
            }
          }
        });
  }

  private static void sendPings(WireConnection connection) throws IOException {
    for (int index = 0; index < PINGS_PER_ROUND; index++) {
      connection.sendFrame(List.of(PING));
    }
    // A byte of another message may be counted too, which only ends the round early.
    for (int pongCount = 0; pongCount < PINGS_PER_ROUND; ) {
      for (byte type : connection.readFrame()) {
        pongCount += type == PONG ? 1 : 0;
      }
    }
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }
}
