package io.epochstream.server.node;

import com.google.common.net.HostAndPort;
import io.epochstream.protocol.NodeInfo;
import java.util.List;
import java.util.stream.IntStream;

/** Assigns addresses and machine names to nodes that all run on this host. */
public final class LoopbackNodes {

  private LoopbackNodes() {}

  /**
   * Returns nodes on consecutive ports from {@code firstPort}, or on newly reserved ports if that
   * is 0.
   */
  public static List<NodeInfo> createNodes(int nodeCount, int machineCount, int firstPort) {
    int[] ports =
        (firstPort == 0
                ? IntStream.generate(LoopbackPorts::reserveFreePort)
                : IntStream.iterate(firstPort, port -> port + 1))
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
}
