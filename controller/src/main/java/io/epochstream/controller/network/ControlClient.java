package io.epochstream.controller.network;

import com.google.common.net.HostAndPort;
import io.epochstream.controller.metadata.ClusterMap;
import io.epochstream.controller.metadata.NodeRecord;
import io.epochstream.controller.metadata.ShardDescriptor;
import io.epochstream.controller.network.ControlMessage.Envelope;
import io.epochstream.controller.network.ControlMessage.Unavailable;
import io.epochstream.runtime.Cancellable;
import io.epochstream.runtime.Connection;
import io.epochstream.runtime.ConnectionHandler;
import io.epochstream.runtime.EventLoop;
import io.epochstream.runtime.Network;
import io.epochstream.runtime.Service;
import io.netty.buffer.ByteBuf;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Sends control requests. They are rare, so each has its own connection and none stays idle. Owned
 * by one loop.
 */
public final class ControlClient {
  private static final long TIMEOUT_NANOS = 2_000_000_000L;

  /** The reply to a join holds the whole map, and its sender may be answering many joins. */
  private static final long JOIN_TIMEOUT_NANOS = 10_000_000_000L;

  private final EventLoop loop;
  private final Network network;
  private final String clusterId;

  public ControlClient(EventLoop loop, Network network, String clusterId) {
    this.loop = loop;
    this.network = network;
    this.clusterId = clusterId;
  }

  /** Passes exactly one reply to {@code callback}, never inline. */
  public void sendRequest(
      HostAndPort address, ControlMessage request, Consumer<ControlMessage> callback) {
    new Call(address, callback).start(request);
  }

  /**
   * Tries the voters of {@code groupId} in order, until one gives a reply other than {@link
   * Unavailable}.
   */
  public void sendToLeader(
      ClusterMap map, int groupId, ControlMessage request, Consumer<ControlMessage> callback) {
    ShardDescriptor group = map.findShard(groupId);
    List<HostAndPort> addresses =
        group == null
            ? List.of()
            : group.membership().voters().stream()
                .map(map::findNode)
                .filter(Objects::nonNull)
                .sorted(Comparator.comparing(NodeRecord::down))
                .map(node -> node.info().address())
                .toList();
    sendToFirstAvailable(addresses, 0, request, callback);
  }

  private void sendToFirstAvailable(
      List<HostAndPort> addresses,
      int index,
      ControlMessage request,
      Consumer<ControlMessage> callback) {
    if (index == addresses.size()) {
      loop.execute(() -> callback.accept(new Unavailable("no leader answered among " + addresses)));
      return;
    }
    sendRequest(
        addresses.get(index),
        request,
        reply -> {
          if (reply instanceof Unavailable) {
            sendToFirstAvailable(addresses, index + 1, request, callback);
          } else {
            callback.accept(reply);
          }
        });
  }

  private final class Call implements ConnectionHandler {
    private final HostAndPort address;
    private final Consumer<ControlMessage> callback;
    private Runnable cleanup = () -> {};
    private boolean finished;

    Call(HostAndPort address, Consumer<ControlMessage> callback) {
      this.address = address;
      this.callback = callback;
    }

    void start(ControlMessage request) {
      Connection connection = network.connect(address, Service.CONTROL, this);
      Cancellable timer =
          loop.schedule(
              request instanceof ControlMessage.Join ? JOIN_TIMEOUT_NANOS : TIMEOUT_NANOS,
              this::onClose);
      cleanup =
          () -> {
            timer.cancel();
            connection.close();
          };
      new Envelope(clusterId, request).sendTo(connection);
    }

    @Override
    public void onFrame(ByteBuf frame) {
      finishCall(Envelope.decodeFrame(frame).message());
    }

    @Override
    public void onClose() {
      finishCall(new Unavailable(address + " did not answer"));
    }

    private void finishCall(ControlMessage reply) {
      if (!finished) {
        finished = true;
        cleanup.run();
        loop.execute(() -> callback.accept(reply));
      }
    }
  }
}
