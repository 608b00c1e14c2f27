package io.epochstream.server.node;

import com.google.common.net.HostAndPort;
import io.epochstream.runtime.Service;
import io.epochstream.runtime.netty.NettyEventLoop;
import io.epochstream.runtime.netty.PortListener;
import io.epochstream.runtime.netty.PortListener.Endpoint;
import io.epochstream.runtime.netty.PortListener.EndpointSelector;
import io.epochstream.runtime.netty.TransportSecurity;
import io.netty.channel.Channel;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.util.concurrent.ImmediateEventExecutor;
import java.io.IOException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The node's port. It listens from the start of the process, so that {@code /healthz} is answered
 * while the node waits for its cluster or opens its data. Thread-safe.
 */
final class NodePort implements EndpointSelector, AutoCloseable {
  private final NettyEventLoop loop;
  private final PortListener listener;
  private final ChannelGroup foundingSockets =
      new DefaultChannelGroup(ImmediateEventExecutor.INSTANCE, /* stayClosed= */ true);
  private volatile Supplier<String> progress = () -> "the node is starting";
  private volatile @Nullable Endpoint foundingEndpoint;
  private volatile @Nullable EndpointSelector nodeSelector;
  private volatile Runnable httpRefusalListener = () -> {};

  NodePort(NettyEventLoop loop, HostAndPort address, TransportSecurity security)
      throws IOException {
    this.loop = loop;
    try {
      listener = PortListener.bind(loop, address, security, this);
    } catch (IOException e) {
      throw new IOException(
          e.getMessage() + "; --host must be a local address, and --port a free port", e);
    }
  }

  NettyEventLoop getLoop() {
    return loop;
  }

  /** Sets why the node does not serve yet. {@code progress} is called on {@link #getLoop}. */
  void setProgress(Supplier<String> progress) {
    this.progress = progress;
  }

  /** Passes control connections to {@code endpoint} until {@link #finishFounding} closes them. */
  void startFounding(Endpoint endpoint) {
    foundingEndpoint =
        new Endpoint(endpoint.loop(), endpoint.initializer().andThen(foundingSockets::add));
  }

  void finishFounding() {
    foundingEndpoint = null;
    foundingSockets.close();
  }

  /** Passes all further connections to the started node. */
  void startServing(EndpointSelector selector) {
    nodeSelector = selector;
  }

  void setHttpRefusalListener(Runnable refusalListener) {
    httpRefusalListener = refusalListener;
  }

  @Override
  public void onHttpRefusal() {
    httpRefusalListener.run();
  }

  @Override
  public Endpoint selectEndpoint(@Nullable Service service) {
    EndpointSelector selector = nodeSelector;
    if (selector != null) {
      return selector.selectEndpoint(service);
    }
    if (service == null) {
      return new Endpoint(
          loop, socket -> StartupHttpHandler.installHandler(socket.pipeline(), progress.get()));
    }
    Endpoint founding = foundingEndpoint;
    return service == Service.CONTROL && founding != null
        ? founding
        : new Endpoint(loop, Channel::close);
  }

  /** Stops accepting, and passes no further connection to the node. May be called repeatedly. */
  @Override
  public void close() {
    progress = () -> "the node is stopping";
    nodeSelector = null;
    listener.close();
  }
}
