package io.epochstream.testkit.simulation;

import io.epochstream.client.cluster.ChannelOptions;
import io.epochstream.client.cluster.ClusterChannel;
import io.epochstream.client.cluster.RoutingChannel;
import io.epochstream.runtime.EventLoop;
import io.epochstream.runtime.Network;
import io.epochstream.testsupport.simulation.SimulatedProcess;
import java.time.Duration;

/** A client machine with one event loop. Its monotonic clock is the scheduler's. */
final class SimulatedClient {
  final EventLoop loop;
  final Network network;
  private final SimulatedCluster cluster;
  private final String host;
  private final SimulatedProcess process;

  SimulatedClient(SimulatedCluster cluster, String host) {
    this.cluster = cluster;
    this.host = host;
    process = new SimulatedProcess(cluster.scheduler, host, 0);
    loop = process.createLoop();
    network = cluster.network.createEndpoint(process, loop);
  }

  /** Ends the process, which closes its connections. */
  void kill() {
    process.kill();
    cluster.network.resetConnections(host, 1);
  }

  /** Opens a production channel. Some get timeouts that are shorter than a fault. */
  ClusterChannel openChannel() {
    ChannelOptions options =
        ChannelOptions.DEFAULT.withSoftConnectionLimit(loop.getRandom().nextInt(1, 6));
    if (loop.getRandom().nextBoolean()) {
      options = options.withLinger(Duration.ZERO);
    }
    if (loop.getRandom().nextInt(4) == 0) {
      options =
          options
              .withRequestTimeout(Duration.ofSeconds(1))
              .withSubscriptionTimeout(Duration.ofSeconds(1));
    }
    return openChannel(options);
  }

  ClusterChannel openChannel(ChannelOptions options) {
    return new TimedChannel(
        cluster, process, new RoutingChannel(loop, network, cluster.seeds, options));
  }
}
