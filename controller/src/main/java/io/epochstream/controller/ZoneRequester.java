package io.epochstream.controller;

import static java.util.Objects.requireNonNull;

import io.epochstream.controller.network.ControlMessage;
import io.epochstream.runtime.Cancellable;

/**
 * Asks the controller to put this node's machine in the configured zone. Owned by the shard loop.
 */
public final class ZoneRequester {
  private static final long RETRY_INTERVAL_NANOS = 500_000_000;

  private final ControlContext context;
  private final String zone;
  private Cancellable timer = () -> {};

  /**
   * Repeats the request until the map first shows {@code zone}, so the node of a machine that
   * started last decides. Sends nothing if {@code zone} is empty.
   */
  public ZoneRequester(ControlContext context, String zone) {
    this.context = context;
    this.zone = zone;
    sendRequest();
  }

  public void close() {
    timer.cancel();
  }

  private void sendRequest() {
    if (!zone.isEmpty()
        && !requireNonNull(context.map().findNode(context.nodeId())).info().zone().equals(zone)) {
      timer = context.loop().schedule(RETRY_INTERVAL_NANOS, this::sendRequest);
      context.sendToController(new ControlMessage.SetZone(context.nodeId(), zone), reply -> {});
    }
  }
}
