package io.epochstream.bench.backend.epochstream;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.net.HostAndPort;
import io.epochstream.bench.backend.DeliveryListener;
import io.epochstream.bench.backend.ReaderTransport;
import io.epochstream.bench.backend.ReaderTransport.Subscription;
import io.epochstream.bench.measure.Timeline;
import io.epochstream.runtime.netty.TransportSecurity;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.LineBasedFrameDecoder;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One server-sent events response, with the timeouts that detect a silent server. */
final class SseConnection implements ReaderTransport.ReaderConnection {
  private static final long RESPONSE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final double SILENT_KEEP_ALIVE_INTERVALS = 1.4;
  private static final long DEFAULT_RETRY_MS = 250;
  private static final int MAX_LINE_BYTES = 64 << 20;
  private static final Set<String> POSITION_GONE_CODES =
      Set.of("STREAM_NOT_FOUND", "STREAM_REPLACED", "OFFSET_TRIMMED");
  private static final ByteBuf DATA_PREFIX = Unpooled.copiedBuffer("data: ", UTF_8);
  private static final ByteBuf EVENT_PREFIX = Unpooled.copiedBuffer("event: ", UTF_8);
  private static final ByteBuf ID_PREFIX = Unpooled.copiedBuffer("id: ", UTF_8);
  private static final ByteBuf RETRY_PREFIX = Unpooled.copiedBuffer("retry: ", UTF_8);

  private final Subscription subscription;
  private final long silenceTimeoutNanos;
  private final DeliveryListener listener;
  private final Channel channel;
  private Future<?> timeout;
  private long lastReadNanos;
  private long retryMs = DEFAULT_RETRY_MS;
  private boolean responded;
  private boolean detached;
  private @Nullable String lastEventId;
  private @Nullable String blockId;
  private String blockEventName = "";
  private byte @Nullable [] blockData;

  SseConnection(
      Bootstrap bootstrap, Subscription subscription, long keepAliveMs, DeliveryListener listener) {
    this.subscription = subscription;
    this.listener = listener;
    silenceTimeoutNanos = Timeline.millisToNanos(keepAliveMs * SILENT_KEEP_ALIVE_INTERVALS);
    lastEventId = subscription.resumeToken();
    blockId = lastEventId;
    ChannelFuture registration = bootstrap.clone().handler(new HttpClientCodec()).register();
    if (registration.cause() != null) {
      throw new IllegalStateException("cannot open a reader socket", registration.cause());
    }
    channel = registration.channel();
    if (subscription.readBytesPerSecond() > 0) {
      channel.pipeline().addFirst(new ReadThrottle(subscription.readBytesPerSecond()));
    }
    channel
        .pipeline()
        .addFirst(new SocketHandler())
        .addLast(
            new ResponseHandler(), new LineBasedFrameDecoder(MAX_LINE_BYTES), new LineHandler());
    lastReadNanos = System.nanoTime();
    timeout =
        channel
            .eventLoop()
            .schedule(this::checkSilence, RESPONSE_TIMEOUT_NANOS, TimeUnit.NANOSECONDS);
  }

  void sendRequest(InetSocketAddress address, TransportSecurity security, HttpRequest request) {
    security.addClientTls(
        channel, HostAndPort.fromParts(address.getHostString(), address.getPort()));
    channel
        .closeFuture()
        .addListener(closed -> channel.eventLoop().execute(this::reportDisconnect));
    channel
        .connect(address)
        .addListener(
            connected -> {
              if (connected.isSuccess()) {
                channel.writeAndFlush(request);
              } else {
                channel.close();
              }
            });
  }

  @Override
  public @Nullable String getResumeToken() {
    return lastEventId;
  }

  @Override
  public void close() {
    detach();
    channel.close();
  }

  @Override
  public void leaveHalfOpen() {
    detach();
    channel.config().setAutoRead(false);
  }

  private void detach() {
    detached = true;
    timeout.cancel(false);
  }

  private void closeAndNotify(Runnable notification) {
    if (!detached) {
      close();
      notification.run();
    }
  }

  private void reportDisconnect() {
    closeAndNotify(() -> listener.onDisconnect(TimeUnit.MILLISECONDS.toNanos(retryMs)));
  }

  private void checkSilence() {
    if (!channel.config().isAutoRead()) {
      lastReadNanos = System.nanoTime();
    }
    long timeoutNanos = responded ? silenceTimeoutNanos : RESPONSE_TIMEOUT_NANOS;
    long remainingNanos = lastReadNanos + timeoutNanos - System.nanoTime();
    if (remainingNanos > 0) {
      timeout =
          channel.eventLoop().schedule(this::checkSilence, remainingNanos, TimeUnit.NANOSECONDS);
    } else {
      reportDisconnect();
    }
  }

  private void handleStatus(HttpResponse response) {
    responded = true;
    int status = response.status().code();
    if (response.decoderResult().isFailure() || status == 429 || status >= 500) {
      reportDisconnect();
    } else if (status == 404 || status == 410) {
      closeAndNotify(() -> listener.onPositionGone("HTTP status " + status));
    } else if (status != 200) {
      closeAndNotify(() -> listener.onProtocolError("unexpected HTTP status " + status));
    }
  }

  private void handleLine(ByteBuf line) throws IOException {
    if (!line.isReadable()) {
      finishBlock();
    } else if (skipPrefix(line, DATA_PREFIX)) {
      blockData = ByteBufUtil.getBytes(line);
    } else if (skipPrefix(line, EVENT_PREFIX)) {
      blockEventName = line.toString(UTF_8);
    } else if (skipPrefix(line, ID_PREFIX)) {
      blockId = line.toString(UTF_8);
    } else if (skipPrefix(line, RETRY_PREFIX)) {
      retryMs = Long.parseLong(line.toString(UTF_8));
    }
  }

  private static boolean skipPrefix(ByteBuf line, ByteBuf prefix) {
    boolean matches =
        ByteBufUtil.equals(line, line.readerIndex(), prefix, 0, prefix.readableBytes());
    if (matches) {
      line.skipBytes(prefix.readableBytes());
    }
    return matches;
  }

  private void finishBlock() throws IOException {
    lastEventId = blockId;
    if (blockData == null) {
      listener.onKeepAlive();
      return;
    }
    EventParser event = new EventParser(blockData, subscription.stream());
    String name = blockEventName;
    blockData = null;
    blockEventName = "";
    if (!name.equals("failure")) {
      event.dispatchEvent(name, listener);
    } else if (POSITION_GONE_CODES.contains(event.getCode())) {
      closeAndNotify(() -> listener.onPositionGone(event.getCode()));
    } else {
      reportDisconnect();
    }
  }

  /** Notes each read, and blocks all reads of a half-open connection. */
  private final class SocketHandler extends ChannelDuplexHandler {
    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      lastReadNanos = System.nanoTime();
      context.fireChannelRead(message);
    }

    @Override
    public void read(ChannelHandlerContext context) {
      if (!detached) {
        context.read();
      }
    }
  }

  /** Checks the status, and passes on the bytes of the body. */
  private final class ResponseHandler extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      if (message instanceof HttpContent content && !detached) {
        context.fireChannelRead(content.content());
        return;
      }
      if (message instanceof HttpResponse response) {
        handleStatus(response);
      }
      ReferenceCountUtil.release(message);
    }
  }

  private final class LineHandler extends SimpleChannelInboundHandler<ByteBuf> {
    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf line) {
      try {
        if (!detached) {
          handleLine(line);
        }
      } catch (IOException e) {
        closeAndNotify(() -> listener.onProtocolError("malformed event: " + e.getMessage()));
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      if (cause instanceof IOException) {
        context.close();
      } else {
        closeAndNotify(() -> listener.onProtocolError("cannot handle a delivery: " + cause));
      }
    }
  }
}
