package io.epochstream.controller.network;

import io.epochstream.controller.network.ControlMessage.Envelope;
import io.epochstream.protocol.MalformedDataException;
import io.epochstream.runtime.Cancellable;
import io.epochstream.runtime.Connection;
import io.epochstream.runtime.ConnectionHandler;
import io.epochstream.runtime.EventLoop;
import io.netty.buffer.ByteBuf;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The accepting end of one control connection. It refuses nodes of other clusters. */
public final class ControlSession implements ConnectionHandler {
  private static final long REQUEST_TIMEOUT_NANOS = 15_000_000_000L;

  private final EventLoop loop;
  private final Connection connection;
  private final String clusterId;
  private final RequestHandler requestHandler;
  private final @Nullable MetadataRelay relay;
  private final Cancellable timer;
  private @Nullable RelayLink link;
  private boolean requestReceived;

  /** Serves control requests. */
  public interface RequestHandler {
    /** Passes at most one reply to {@code callback}. */
    void handleRequest(ControlMessage request, Consumer<ControlMessage> callback);
  }

  /** {@code relay} is null on a node that has no cluster yet. */
  public ControlSession(
      EventLoop loop,
      Connection connection,
      String clusterId,
      RequestHandler requestHandler,
      @Nullable MetadataRelay relay) {
    this.loop = loop;
    this.connection = connection;
    this.clusterId = clusterId;
    this.requestHandler = requestHandler;
    this.relay = relay;
    timer = loop.schedule(REQUEST_TIMEOUT_NANOS, connection::close);
  }

  @Override
  public void onFrame(ByteBuf frame) {
    if (link != null) {
      link.onFrame(frame);
      return;
    }
    if (requestReceived) {
      throw new MalformedDataException("a control connection carries only one request");
    }
    requestReceived = true;
    Envelope envelope = Envelope.decodeFrame(frame);
    ControlMessage message = envelope.message();
    if (message instanceof ControlMessage.Identify) {
      sendReply(new ControlMessage.Identified(clusterId));
    } else if (!envelope.clusterId().equals(clusterId)) {
      sendReply(new ControlMessage.Unavailable("the node belongs to another cluster"));
    } else if (message instanceof ControlMessage.Synchronize && relay != null) {
      timer.cancel();
      link = relay.acceptLink(connection);
      link.handleMessage(message);
    } else {
      loop.execute(() -> requestHandler.handleRequest(message, this::sendReply));
    }
  }

  @Override
  public void onClose() {
    timer.cancel();
    if (link != null) {
      link.onClose();
    }
  }

  private void sendReply(ControlMessage reply) {
    new Envelope(clusterId, reply).sendTo(connection);
  }
}
