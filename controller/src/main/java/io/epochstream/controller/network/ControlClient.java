package io.epochstream.controller.network;

import com.google.common.net.HostAndPort;
import io.epochstream.controller.metadata.ClusterMap;
import io.epochstream.controller.metadata.NodeRecord;
import io.epochstream.controller.metadata.ShardDescriptor;
import io.epochstream.controller.network.ControlMessage.Envelope;
import io.epochstream.controller.network.ControlMessage.Unavailable;
import io.epochstream.protocol.NodeInfo;
import io.epochstream.runtime.Cancellable;
import io.epochstream.runtime.Connection;
import io.epochstream.runtime.ConnectionHandler;
import io.epochstream.runtime.EventLoop;
import io.epochstream.runtime.Network;
import io.epochstream.runtime.Service;
import io.netty.buffer.ByteBuf;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Sends control requests. They are rare, so each has its own connection and none stays idle. Owned
 * by one loop.
 */
public final class ControlClient {
  private static final long TIMEOUT_NANOS = 2_000_000_000L;

  /** The reply to a join holds the whole map, and its sender may be answering many joins. */
  private static final long JOIN_TIMEOUT_NANOS = 10_000_000_000L;

  private static final long HEDGE_DELAY_NANOS = 500_000_000;

  /**
   * Bounds the requests of one {@link #sendToAll}. A request's timeout, and the transport's for its
   * connection, include the time that this node spends on the handshakes of the concurrent ones.
   */
  public record BroadcastLimits(int concurrency, long timeoutNanos) {
    static final BroadcastLimits DEFAULT = new BroadcastLimits(64, TIMEOUT_NANOS);
  }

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
    boolean carriesMap =
        request instanceof ControlMessage.Join || request instanceof ControlMessage.RestoreState;
    sendRequest(address, request, carriesMap ? JOIN_TIMEOUT_NANOS : TIMEOUT_NANOS, callback);
  }

  public void sendRequest(
      HostAndPort address,
      ControlMessage request,
      long timeoutNanos,
      Consumer<ControlMessage> callback) {
    new Call(address, callback).start(request, timeoutNanos);
  }

  /**
   * Sends a request to each of {@code nodes}, whose ids must be distinct, and passes the replies by
   * node id to {@code callback}, inline if {@code nodes} is empty.
   */
  public void sendToAll(
      List<NodeInfo> nodes,
      Function<NodeInfo, ControlMessage> requestFactory,
      Consumer<Map<Integer, ControlMessage>> callback) {
    sendToAll(nodes, requestFactory, BroadcastLimits.DEFAULT, callback);
  }

  public void sendToAll(
      List<NodeInfo> nodes,
      Function<NodeInfo, ControlMessage> requestFactory,
      BroadcastLimits limits,
      Consumer<Map<Integer, ControlMessage>> callback) {
    new Broadcast(nodes, requestFactory, limits, callback).startRequests();
  }

  /**
   * Tries the voters of {@code groupId} in order, until one gives a reply other than {@link
   * Unavailable}.
   */
  public void sendToLeader(
      ClusterMap map, int groupId, ControlMessage request, Consumer<ControlMessage> callback) {
    sendToFirstAvailable(listVoterAddresses(map, groupId), 0, request, callback);
  }

  /**
   * Like {@link #sendToLeader}, but also tries the next voter while one is silent, so that their
   * timeouts overlap.
   */
  public void sendHedgedToLeader(
      ClusterMap map, int groupId, ControlMessage request, Consumer<ControlMessage> callback) {
    List<HostAndPort> addresses = listVoterAddresses(map, groupId);
    if (addresses.size() <= 1) {
      sendToFirstAvailable(addresses, 0, request, callback);
    } else {
      new HedgedCall(addresses, request, callback).sendOnce(0);
    }
  }

  private static Unavailable createNoLeaderReply(List<HostAndPort> addresses) {
    return new Unavailable("no leader answered among " + addresses);
  }

  private static List<HostAndPort> listVoterAddresses(ClusterMap map, int groupId) {
    ShardDescriptor group = map.findShard(groupId);
    return group == null
        ? List.of()
        : group.membership().voters().stream()
            .map(map::findNode)
            .filter(Objects::nonNull)
            .sorted(Comparator.comparing(NodeRecord::down))
            .map(node -> node.info().address())
            .toList();
  }

  private void sendToFirstAvailable(
      List<HostAndPort> addresses,
      int index,
      ControlMessage request,
      Consumer<ControlMessage> callback) {
    if (index == addresses.size()) {
      loop.execute(() -> callback.accept(createNoLeaderReply(addresses)));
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

  private final class Broadcast {
    private final List<NodeInfo> nodes;
    private final Function<NodeInfo, ControlMessage> requestFactory;
    private final BroadcastLimits limits;
    private final Consumer<Map<Integer, ControlMessage>> callback;
    private final Map<Integer, ControlMessage> replies = new TreeMap<>();
    private int sentCount;

    Broadcast(
        List<NodeInfo> nodes,
        Function<NodeInfo, ControlMessage> requestFactory,
        BroadcastLimits limits,
        Consumer<Map<Integer, ControlMessage>> callback) {
      this.nodes = nodes;
      this.requestFactory = requestFactory;
      this.limits = limits;
      this.callback = callback;
    }

    /** Starts the broadcast, and continues it after each reply. */
    void startRequests() {
      if (replies.size() == nodes.size()) {
        callback.accept(replies);
      }
      while (sentCount < nodes.size() && sentCount - replies.size() < limits.concurrency()) {
        NodeInfo node = nodes.get(sentCount++);
        sendRequest(
            node.address(),
            requestFactory.apply(node),
            limits.timeoutNanos(),
            reply -> {
              replies.put(node.id(), reply);
              startRequests();
            });
      }
    }
  }

  private final class HedgedCall {
    private final List<HostAndPort> addresses;
    private final ControlMessage request;
    private final Consumer<ControlMessage> callback;
    private int sentCount;
    private int unavailableCount;
    private boolean finished;

    HedgedCall(
        List<HostAndPort> addresses, ControlMessage request, Consumer<ControlMessage> callback) {
      this.addresses = addresses;
      this.request = request;
      this.callback = callback;
    }

    void sendOnce(int index) {
      if (finished || index < sentCount || index == addresses.size()) {
        return;
      }
      sentCount++;
      Cancellable timer = loop.schedule(HEDGE_DELAY_NANOS, () -> sendOnce(index + 1));
      sendRequest(
          addresses.get(index),
          request,
          reply -> {
            timer.cancel();
            if (!(reply instanceof Unavailable)) {
              finishCall(reply);
            } else if (++unavailableCount == addresses.size()) {
              finishCall(createNoLeaderReply(addresses));
            } else {
              sendOnce(index + 1);
            }
          });
    }

    private void finishCall(ControlMessage reply) {
      if (!finished) {
        finished = true;
        callback.accept(reply);
      }
    }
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

    void start(ControlMessage request, long timeoutNanos) {
      Connection connection = network.connect(address, Service.CONTROL, this);
      Cancellable timer = loop.schedule(timeoutNanos, this::onClose);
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
