package io.epochstream.server.node;

import com.google.common.net.HostAndPort;
import io.epochstream.protocol.NodeInfo;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Assigns addresses and machine names to nodes that all run on this host. */
public final class LoopbackNodes {
  // Below the ephemeral range, so that no outgoing connection takes the port of a restarting node.
  private static final int MIN_PORT = 12_000;
  private static final int MAX_PORT = 32_000;

  private LoopbackNodes() {}

  /** Returns nodes on consecutive ports from {@code firstPort}, or on free ports if that is 0. */
  public static List<NodeInfo> createNodes(int nodeCount, int machineCount, int firstPort) {
    int[] ports =
        (firstPort == 0 ? findFreePorts() : IntStream.iterate(firstPort, port -> port + 1))
            .limit(nodeCount)
            .toArray();
    return IntStream.range(0, nodeCount)
        .mapToObj(
            i ->
                new NodeInfo(
                    i + 1,
                    HostAndPort.fromParts("127.0.0.1", ports[i]),
                    "machine-" + (i % machineCount + 1),
                    ""))
        .toList();
  }

  /** Returns distinct ports that are free now, without end. */
  public static IntStream findFreePorts() {
    return ThreadLocalRandom.current()
        .ints(MIN_PORT, MAX_PORT)
        .distinct()
        .filter(LoopbackNodes::isPortFree);
  }

  public static boolean isPortFree(int port) {
    try (ServerSocket socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return socket.isBound();
    } catch (IOException e) {
      return false;
    }
  }
}
