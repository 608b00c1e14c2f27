package io.epochstream.server.node;

import io.epochstream.runtime.EventLoop;
import io.epochstream.runtime.Network;
import io.epochstream.storage.Disk;

/** Lets a program that embeds a {@link NodeServer} wrap its clocks, network and storage. */
public interface RuntimeDecorator {
  RuntimeDecorator NONE = new RuntimeDecorator() {};

  default NodeEnvironment decorateEnvironment(NodeEnvironment environment) {
    return environment;
  }

  /** Wraps the disk of the record store's segment files, or of a {@link SpaceReserve}. */
  default Disk decorateSegmentDisk(Disk disk) {
    return disk;
  }

  /**
   * Wraps the network through which a gateway or the watchdog on {@code loop} reaches other nodes.
   */
  default Network decorateGatewayNetwork(EventLoop loop, Network network) {
    return network;
  }
}
