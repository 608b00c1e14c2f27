package io.epochstream.server.node;

import io.epochstream.runtime.EventLoop;
import io.epochstream.runtime.Network;

/** Lets a program that embeds a {@link NodeServer} wrap its clocks, network and storage. */
public interface RuntimeDecorator {
  RuntimeDecorator NONE = new RuntimeDecorator() {};

  default NodeEnvironment decorateEnvironment(NodeEnvironment environment) {
    return environment;
  }

  /** Wraps the network through which the gateway on {@code loop} reaches shard leaders. */
  default Network decorateGatewayNetwork(EventLoop loop, Network network) {
    return network;
  }
}
