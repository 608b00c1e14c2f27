package io.epochstream.runtime.netty;

import static java.util.Objects.requireNonNull;

import io.epochstream.runtime.MemoryAccount;
import io.epochstream.runtime.Service;
import io.epochstream.runtime.netty.PortListener.Endpoint;
import io.epochstream.runtime.netty.PortListener.EndpointSelector;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.AttributeKey;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Reads an accepted channel's first bytes, completes its handshakes, and then moves it from the
 * accepting loop to its endpoint's loop.
 */
final class ProtocolDetector extends ChannelInboundHandlerAdapter {
  private static final long FIRST_BYTES_TIMEOUT_SECONDS = 30;

  /** The estimated size of a TLS handshake's state, and later of the first decrypted record. */
  static final int TLS_HANDSHAKE_BYTES = 16 << 10;

  /** The size of Netty's first read. Further input waits in the kernel for the endpoint's loop. */
  private static final int FIRST_READ_BYTES = 2 << 10;

  private static final byte TLS_HANDSHAKE_BYTE = 0x16;
  static final String SOCKET_LIMIT_DETAIL = "the node is near its limit on open files (ulimit -n)";
  static final AttributeKey<Boolean> AUTHENTICATED_NODE =
      AttributeKey.valueOf(ProtocolDetector.class, "authenticatedNode");

  static final AttributeKey<Boolean> HTTP_2 = AttributeKey.valueOf(ProtocolDetector.class, "http2");

  /** "PRI ", which starts HTTP/2 both in cleartext and after ALPN, and no request of HTTP/1.1. */
  private static final int HTTP_2_PREFACE_START = 0x50524920;

  /** "GET " and "HEAD", the requests that are answered after the client's shutdown. */
  private static final Set<Integer> READ_REQUEST_STARTS = Set.of(0x47455420, 0x48454144);

  private final TransportSecurity security;
  private final SocketLimit socketLimit;
  private final EndpointSelector selector;
  private final Map<HttpQueue, Executor> httpExecutors;
  private final ByteBuf received = Unpooled.buffer(0);
  private @Nullable Future<?> timeout;
  private @Nullable Service service;
  private boolean isUnverifiedGateway;
  private boolean isInputForwarded;
  private boolean inputEnded;

  /** What the connection's account holds for this handler. */
  private int chargedBytes;

  /** A writer's new connection does not wait behind a burst of readers. */
  record HttpQueue(NettyEventLoop loop, boolean isRead) {}

  ProtocolDetector(
      TransportSecurity security,
      SocketLimit socketLimit,
      EndpointSelector selector,
      Map<HttpQueue, Executor> httpExecutors) {
    this.httpExecutors = httpExecutors;
    this.security = security;
    this.socketLimit = socketLimit;
    this.selector = selector;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    if (security.serverTls() != null) {
      // TLS yields no input until a record is complete, and Netty's reads would grow meanwhile.
      LimitedReadHandle.install(
          context.channel(), () -> isInputForwarded ? Integer.MAX_VALUE : FIRST_READ_BYTES);
    }
    timeout =
        context
            .executor()
            .schedule(() -> context.close(), FIRST_BYTES_TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    requireNonNull(timeout).cancel(false);
    if (!isInputForwarded) {
      // Netty reads all input of a disconnected client, whose channel may still wait for its loop.
      received.clear().capacity(0);
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf bytes = (ByteBuf) message;
    int sizeBytes = received.writerIndex() + bytes.readableBytes();
    if (sizeBytes > received.capacity() && sizeBytes < TLS_HANDSHAKE_BYTES + 2 * FIRST_READ_BYTES) {
      // Netty would double the capacity for a full TLS record with a small one beside it.
      received.capacity(sizeBytes);
    }
    received.writeBytes(bytes);
    bytes.release();
    if (tryRaiseCharge(context.channel(), received.capacity())
        && received.readableBytes() >= FIRST_READ_BYTES) {
      // Ends the read loop, which could otherwise add a megabyte.
      channelReadComplete(context);
    }
  }

  /** Raises the charge to at least {@code totalBytes}, or closes {@code channel}. */
  private boolean tryRaiseCharge(Channel channel, int totalBytes) {
    int byteCount = Math.max(0, totalBytes - chargedBytes);
    if (ConnectionBudget.getAccount(channel).tryAddBytes(byteCount)) {
      chargedBytes += byteCount;
      return true;
    }
    ConnectionLog.logFailure(channel.remoteAddress(), MemoryAccount.EXHAUSTED_DETAIL);
    channel.close();
    return false;
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    Channel channel = context.channel();
    if (!channel.isOpen() || !channel.config().isAutoRead() || !advanceHandshake(context)) {
      return;
    }
    if (service == null && received.getInt(0) == HTTP_2_PREFACE_START) {
      channel.attr(HTTP_2).set(true);
    }
    if (!socketLimit.admitsService(service) && !PortListener.isAuthenticatedNode(channel)) {
      refuseNearSocketLimit(channel);
      return;
    }
    if (PortListener.isAuthenticatedNode(channel)
        || isUnverifiedGateway
        || (service != null && service != Service.CLIENT)) {
      ConnectionBudget.removeChannel(channel);
    } else if (security.clusterSecrets() == null) {
      // A node without a cluster secret has no token keys either.
      boolean unused = ConnectionBudget.getAccount(channel).trySetAuthenticated(true);
    }
    Endpoint endpoint = selector.selectEndpoint(service);
    requireNonNull(timeout).cancel(false);
    channel.config().setAutoRead(false);
    boolean isRead = service == null && READ_REQUEST_STARTS.contains(received.getInt(0));
    if (isRead) {
      channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
    }
    Executor executor =
        service == null
            ? httpExecutors.computeIfAbsent(
                new HttpQueue(endpoint.loop(), isRead), queue -> new PacedExecutor(queue.loop()))
            : endpoint.loop();
    // Only registerChannel ends the migration, so the calls that can throw precede it.
    ConnectionBudget.setMigrating(channel, true);
    channel
        .deregister()
        .addListener(future -> executor.execute(() -> registerChannel(channel, endpoint)));
  }

  private void refuseNearSocketLimit(Channel channel) {
    ConnectionLog.logFailure(channel.remoteAddress(), SOCKET_LIMIT_DETAIL);
    channel.config().setAutoRead(false);
    if (service == null) {
      selector.onHttpRefusal();
    }
    if (service == null && !PortListener.isHttp2(channel)) {
      UnavailableResponder.sendResponse(channel, received, SOCKET_LIMIT_DETAIL);
    } else {
      channel.close();
    }
  }

  /** Returns whether the service is known and the other end may use it. */
  private boolean advanceHandshake(ChannelHandlerContext context) {
    if (service != null) {
      return PortListener.isAuthenticatedNode(context.channel());
    }
    if (received.readableBytes() < Preamble.SIZE_BYTES) {
      return false;
    }
    SslContext tls = security.serverTls();
    if (tls != null && context.pipeline().get(SslHandler.class) == null) {
      startTls(context.channel(), tls);
      return false;
    }
    return received.getByte(0) != Preamble.FIRST_BYTE
        || acceptPreamble(context, received.readInt());
  }

  private void startTls(Channel channel, SslContext tls) {
    if (received.getByte(0) != TLS_HANDSHAKE_BYTE) {
      channel.config().setAutoRead(false);
      if (received.getByte(0) == Preamble.FIRST_BYTE) {
        ConnectionLog.logFailure(
            channel.remoteAddress(),
            "this port requires TLS; a client needs an https:// URL, and a node --tls-certificate");
        channel.close();
      } else {
        PortListener.refuseHttpConnection(
            channel, received, "400 Bad Request", "this port requires TLS; use https://");
      }
      return;
    }
    if (!tryRaiseCharge(channel, TLS_HANDSHAKE_BYTES)) {
      return;
    }
    ByteBuf clientHello = received.copy();
    received.clear();
    channel
        .pipeline()
        .addFirst(tls.newHandler(channel.alloc()))
        .fireChannelRead(clientHello)
        .fireChannelReadComplete();
  }

  private boolean acceptPreamble(ChannelHandlerContext context, int preamble) {
    service = Preamble.decode(preamble & ~(Preamble.NODE_HANDSHAKE_FLAG | Preamble.GATEWAY_FLAG));
    boolean offersHandshake = (preamble & Preamble.NODE_HANDSHAKE_FLAG) != 0;
    var secrets = security.clusterSecrets();
    if (service == null) {
      context.close();
    } else if (offersHandshake && secrets != null) {
      context
          .pipeline()
          .addBefore(
              context.name(),
              null,
              new NodeHandshake(
                  NodeHandshake.Role.ACCEPTOR,
                  secrets,
                  () -> context.channel().attr(AUTHENTICATED_NODE).set(true)));
    } else if (offersHandshake || (secrets != null && service != Service.CLIENT)) {
      ConnectionLog.logFailure(
          context.channel().remoteAddress(), "only one of the two nodes has --cluster-secret-file");
      context.close();
    } else {
      // Without a cluster secret, the port cannot verify the claim of a peer either.
      isUnverifiedGateway = secrets == null && (preamble & Preamble.GATEWAY_FLAG) != 0;
      return true;
    }
    return false;
  }

  private void registerChannel(Channel channel, Endpoint endpoint) {
    if (!channel.isOpen()) {
      ConnectionBudget.setMigrating(channel, false);
      return;
    }
    endpoint
        .loop()
        .getDelegate()
        .register(channel)
        .addListener(
            registration -> {
              // The context is null if the channel closed before this listener ran.
              ChannelHandlerContext context = channel.pipeline().context(this);
              ConnectionBudget.setMigrating(channel, false);
              if (registration.isSuccess() && context != null && channel.isOpen()) {
                ConnectionBudget.getAccount(channel).releaseBytes(chargedBytes);
                channel.config().setAutoRead(true);
                channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, false);
                endpoint.initializer().accept(channel);
                isInputForwarded = true;
                // The received bytes are already decrypted, so they enter after any TLS handler.
                context.fireChannelRead(received).fireChannelReadComplete();
                if (inputEnded) {
                  forwardInputEnd(context);
                }
                if (!context.isRemoved()) {
                  channel.pipeline().remove(this);
                }
              }
            });
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent && !isInputForwarded) {
      inputEnded = true;
    } else {
      context.fireUserEventTriggered(event);
    }
  }

  /** An endpoint that handles the end of the input has allowed half closure again. */
  private static void forwardInputEnd(ChannelHandlerContext context) {
    if (Boolean.TRUE.equals(
        context.channel().config().getOption(ChannelOption.ALLOW_HALF_CLOSURE))) {
      context.fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);
    } else {
      context.close();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    context.close();
  }
}
