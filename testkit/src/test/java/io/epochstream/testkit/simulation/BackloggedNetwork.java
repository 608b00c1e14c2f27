package io.epochstream.testkit.simulation;

import com.google.common.net.HostAndPort;
import io.epochstream.runtime.Connection;
import io.epochstream.runtime.ConnectionHandler;
import io.epochstream.runtime.Network;
import io.epochstream.runtime.Service;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** A client's network whose connections can get a backlog that outlasts the test. */
final class BackloggedNetwork implements Network {
  private final SimulatedClient host;
  private final List<BackloggedHandler> openHandlers = new ArrayList<>();

  private final boolean hasSmallFrames;

  /** The backlog is a sequence of frames if {@code hasSmallFrames}, and otherwise one frame. */
  BackloggedNetwork(SimulatedClient host, boolean hasSmallFrames) {
    this.hasSmallFrames = hasSmallFrames;
    this.host = host;
  }

  /** From now on, the open connections keep receiving bytes, but no later message. */
  void startBacklog() {
    host.loop.execute(() -> openHandlers.forEach(BackloggedHandler::reportProgress));
  }

  @Override
  public Connection connect(HostAndPort address, Service service, ConnectionHandler handler) {
    BackloggedHandler backloggedHandler = new BackloggedHandler(handler);
    openHandlers.add(backloggedHandler);
    return host.network.connect(address, service, backloggedHandler);
  }

  private final class BackloggedHandler implements ConnectionHandler {
    private final ConnectionHandler delegate;
    private boolean backlogged;

    BackloggedHandler(ConnectionHandler delegate) {
      this.delegate = delegate;
    }

    void reportProgress() {
      if (openHandlers.contains(this)) {
        backlogged = true;
        if (hasSmallFrames) {
          delegate.onFrame(Unpooled.EMPTY_BUFFER);
        } else {
          delegate.onFrameProgress();
        }
        host.loop.schedule(TimeUnit.MILLISECONDS.toNanos(50), this::reportProgress);
      }
    }

    @Override
    public void onFrame(ByteBuf frame) {
      if (!backlogged) {
        delegate.onFrame(frame);
      }
    }

    @Override
    public void onClose() {
      openHandlers.remove(this);
      delegate.onClose();
    }
  }
}
