package io.epochstream.runtime;

/** The framed protocols that a node serves on its port, beside HTTP. */
public enum Service {
  /** Requests and subscriptions from clients and gateways. */
  CLIENT,
  /** Replication traffic between nodes. */
  PEER,
  /** Joins, cluster metadata and controller requests between nodes. */
  CONTROL
}
