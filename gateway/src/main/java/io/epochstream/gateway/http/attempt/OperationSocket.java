package io.epochstream.gateway.http.attempt;

import static java.util.Objects.requireNonNull;

import io.epochstream.gateway.http.connection.RefusalCounts;
import io.epochstream.runtime.Cancellable;
import io.epochstream.runtime.Connection;
import io.epochstream.runtime.ConnectionHandler;
import io.epochstream.runtime.EventLoop;
import io.epochstream.runtime.MemoryAccount;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PongWebSocketFrame;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocket13FrameDecoder;
import io.netty.handler.codec.http.websocketx.WebSocketCloseStatus;
import io.netty.handler.codec.http.websocketx.WebSocketDecoderConfig;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketFrameDecoder;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The WebSocket below an {@link OperationTranscoder}. It charges incomplete input and unsent output
 * to the connection's account, and disconnects if the account refuses.
 */
final class OperationSocket extends SimpleChannelInboundHandler<WebSocketFrame>
    implements OperationTranscoder.Transport {
  private static final Logger LOG = LoggerFactory.getLogger(OperationSocket.class);

  /** A larger operation takes a request of its own, so it delays no other. */
  static final int MAX_MESSAGE_BYTES = 64 << 10;

  static final WebSocketDecoderConfig DECODER_CONFIG =
      WebSocketDecoderConfig.newBuilder().maxFramePayloadLength(MAX_MESSAGE_BYTES).build();

  /** A client that waits hears from the node within twice this time. */
  private static final long KEEP_ALIVE_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

  private static final byte[] KEEP_ALIVE = {'{', '}', '\n'};

  /** An estimate for a message's buffer objects, queue entries and promise. */
  private static final int PENDING_WRITE_OVERHEAD_BYTES = 512;

  private final EventLoop loop;
  private final MemoryAccount account;
  private final BooleanSupplier isolationCheck;
  private final OperationTranscoder transcoder;
  private @Nullable ChannelHandlerContext context;
  private @Nullable ByteBuf fragments;
  private @Nullable Cancellable keepAliveTimer;
  private long chargedInputBytes;
  private long pendingBytes;
  private boolean hasRecentInput;
  private boolean hasRecentOutput;
  private boolean draining;

  OperationSocket(
      EventLoop loop,
      MemoryAccount account,
      Function<Connection, ConnectionHandler> sessionFactory,
      LongSupplier arrivalClock,
      BooleanSupplier isolationCheck,
      RefusalCounts refusalCounts) {
    this.loop = loop;
    this.account = account;
    this.isolationCheck = isolationCheck;
    transcoder =
        new OperationTranscoder(loop, this, account, sessionFactory, arrivalClock, refusalCounts);
  }

  WebSocketFrameDecoder createDecoder() {
    return new WebSocket13FrameDecoder(DECODER_CONFIG) {
      @Override
      public void channelRead(ChannelHandlerContext context, Object message) throws Exception {
        super.channelRead(context, message);
        onBytesDecoded(internalBuffer().capacity());
      }
    };
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    this.context = context;
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    if (keepAliveTimer != null) {
      keepAliveTimer.cancel();
    }
    transcoder.onTransportClosed();
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, WebSocketFrame frame) {
    if (frame instanceof PingWebSocketFrame) {
      writeFrame(new PongWebSocketFrame(Unpooled.copiedBuffer(frame.content())));
    } else if (frame instanceof CloseWebSocketFrame) {
      close();
    } else if (!(frame instanceof PongWebSocketFrame)) {
      addFragment(frame.content(), frame.isFinalFragment());
    }
  }

  private void addFragment(ByteBuf content, boolean isLast) {
    ByteBuf message = content;
    if (fragments != null || !isLast) {
      message = fragments != null ? fragments : Unpooled.buffer(0, MAX_MESSAGE_BYTES);
      if (content.readableBytes() > message.maxWritableBytes()) {
        close(WebSocketCloseStatus.MESSAGE_TOO_BIG);
        return;
      }
      message.writeBytes(content);
      fragments = isLast ? null : message;
    }
    if (isLast && !draining) {
      transcoder.handleMessage(ByteBufUtil.getBytes(message));
    }
  }

  private void onBytesDecoded(int bufferBytes) {
    long inputBytes = bufferBytes + (fragments == null ? 0L : fragments.capacity());
    if (inputBytes != chargedInputBytes && !account.tryAddBytes(inputBytes - chargedInputBytes)) {
      abortConnection();
      return;
    }
    chargedInputBytes = inputBytes;
    hasRecentInput = true;
    if (keepAliveTimer == null && getContext().channel().isOpen()) {
      keepAliveTimer = loop.schedule(KEEP_ALIVE_NANOS, this::sendKeepAliveIfSilent);
    }
  }

  /** Lets a client tell a slow shard or a slow upload from a failed or isolated node. */
  private void sendKeepAliveIfSilent() {
    boolean isClientWaiting = hasRecentInput || transcoder.hasUnansweredOperations();
    keepAliveTimer =
        isClientWaiting ? loop.schedule(KEEP_ALIVE_NANOS, this::sendKeepAliveIfSilent) : null;
    if (isClientWaiting && !hasRecentOutput && !isolationCheck.getAsBoolean()) {
      sendMessage(KEEP_ALIVE);
    }
    hasRecentInput = false;
    hasRecentOutput = false;
  }

  @Override
  public void sendMessage(byte[] message) {
    hasRecentOutput = true;
    writeFrame(new TextWebSocketFrame(Unpooled.wrappedBuffer(message)));
  }

  private void writeFrame(WebSocketFrame frame) {
    long sizeBytes = (long) PENDING_WRITE_OVERHEAD_BYTES + frame.content().readableBytes();
    ChannelFuture write = getContext().writeAndFlush(frame);
    if (write.isDone()) {
      return;
    }
    if (!account.tryAddBytes(sizeBytes)) {
      abortConnection();
      return;
    }
    pendingBytes += sizeBytes;
    write.addListener(
        written -> {
          pendingBytes -= sizeBytes;
          account.releaseBytes(sizeBytes);
        });
  }

  /**
   * Ignores further messages, which the client resends after the close, and returns whether all
   * accepted operations have their results.
   */
  boolean drainOperations() {
    draining = true;
    return !transcoder.hasUnansweredOperations() && pendingBytes == 0;
  }

  @Override
  public long getPendingBytes() {
    return pendingBytes;
  }

  @Override
  public void close() {
    close(WebSocketCloseStatus.NORMAL_CLOSURE);
  }

  private void close(WebSocketCloseStatus status) {
    getContext().writeAndFlush(new CloseWebSocketFrame(status));
    abortConnection();
  }

  /** Bypasses a TLS handler, which would wait to send its close_notify behind the output. */
  private void abortConnection() {
    transcoder.onTransportClosed();
    ChannelHandlerContext first = getContext().pipeline().firstContext();
    if (first != null) {
      first.close();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (!(cause instanceof IOException || cause instanceof DecoderException)) {
      LOG.warn("Closing the WebSocket from {}", context.channel().remoteAddress(), cause);
    }
    abortConnection();
  }

  private ChannelHandlerContext getContext() {
    return requireNonNull(context);
  }
}
