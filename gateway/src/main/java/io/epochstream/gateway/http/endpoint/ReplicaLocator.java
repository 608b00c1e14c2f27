package io.epochstream.gateway.http.endpoint;

import java.util.List;
import java.util.function.Consumer;

/** Finds the nodes to which a reader may be redirected. */
@FunctionalInterface
public interface ReplicaLocator {
  /**
   * Passes to {@code callback}, on any thread, the base URLs of the replicas of {@code stream} that
   * are not known to be down. The list is empty if this node has a replica.
   */
  void findRedirectTargets(String stream, Consumer<List<String>> callback);
}
