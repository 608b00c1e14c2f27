package io.epochstream.client.cluster;

/** Whose requests a {@link RoutingChannel} carries. */
enum ChannelRole {
  /** One application's, in its call order. */
  CLIENT,

  /** Those of a node's HTTP clients. */
  GATEWAY,

  /** Those that other channels relay through a node. They go to the leader, so they cannot loop. */
  RELAY
}
