package io.epochstream.testkit.simulation;

import com.google.common.net.HostAndPort;
import io.epochstream.client.cluster.ChannelOptions;
import io.epochstream.client.cluster.ClusterChannel;
import io.epochstream.client.cluster.RoutingChannel;
import io.epochstream.runtime.EventLoop;
import io.epochstream.runtime.Network;
import io.epochstream.testkit.simulation.runtime.SimulatedProcess;
import java.time.Duration;
import java.util.List;

/** A client machine with one event loop. Its monotonic clock is the scheduler's. */
final class SimulatedClient {
  final EventLoop loop;
  final Network network;
  private final List<HostAndPort> seedAddresses;

  SimulatedClient(SimulatedCluster cluster, String host) {
    SimulatedProcess process = new SimulatedProcess(cluster.scheduler, host, 0);
    loop = process.createLoop();
    network = cluster.network.createEndpoint(process, loop);
    seedAddresses = cluster.seeds;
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
    return new RoutingChannel(loop, network, seedAddresses, options);
  }
}
