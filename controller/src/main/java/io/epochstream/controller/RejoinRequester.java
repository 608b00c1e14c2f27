package io.epochstream.controller;

import static java.util.Objects.requireNonNull;

import io.epochstream.controller.metadata.Version;
import io.epochstream.controller.network.ControlMessage;
import io.epochstream.protocol.NodeInfo;
import io.epochstream.runtime.Cancellable;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks the controller to add this node again, if it joined with an empty disk after its removal.
 * Owned by the shard loop.
 */
public final class RejoinRequester {
  private static final Logger LOG = LoggerFactory.getLogger(RejoinRequester.class);
  private static final long RETRY_INTERVAL_NANOS = 500_000_000;

  private final ControlContext context;
  private final NodeInfo node;
  private final @Nullable Version removalVersion;
  private Cancellable timer = () -> {};
  private boolean refusalLogged;

  /**
   * Repeats the request while the record of {@code node} has {@code removalVersion}, so a later
   * removal stays in effect. Sends nothing if {@code removalVersion} is null.
   */
  public RejoinRequester(ControlContext context, NodeInfo node, @Nullable Version removalVersion) {
    this.context = context;
    this.node = node;
    this.removalVersion = removalVersion;
    if (removalVersion != null) {
      timer = context.loop().schedule(0, this::sendRequest);
    }
  }

  public void close() {
    timer.cancel();
  }

  private void sendRequest() {
    if (requireNonNull(context.map().findNode(node.id())).version().equals(removalVersion)) {
      timer = context.loop().schedule(RETRY_INTERVAL_NANOS, this::sendRequest);
      context.sendToController(new ControlMessage.AddNode(node), this::logRefusal);
    }
  }

  private void logRefusal(ControlMessage reply) {
    if (reply instanceof ControlMessage.Refused refused && !refusalLogged) {
      refusalLogged = true;
      LOG.error("The controller refuses to add node {} again: {}", node.id(), refused.reason());
    }
  }
}
