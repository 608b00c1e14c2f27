package io.epochstream.controller.network;

/**
 * The id that a founder has proposed to this node, for a cluster that did not exist yet. It
 * outlasts the process, so a node that restarts during a founding remains a founding member.
 */
public interface Enlistment {
  /** Returns the latest stored id, or an empty string. */
  String getClusterId();

  /** Durably replaces the id. Blocks. */
  void storeClusterId(String clusterId);
}
