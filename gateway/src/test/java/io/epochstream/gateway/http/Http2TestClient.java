package io.epochstream.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http2.DefaultHttp2DataFrame;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersFrame;
import io.netty.handler.codec.http2.DefaultHttp2WindowUpdateFrame;
import io.netty.handler.codec.http2.Http2DataFrame;
import io.netty.handler.codec.http2.Http2FrameCodec;
import io.netty.handler.codec.http2.Http2FrameCodecBuilder;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2HeadersFrame;
import io.netty.handler.codec.http2.Http2MultiplexHandler;
import io.netty.handler.codec.http2.Http2ResetFrame;
import io.netty.handler.codec.http2.Http2StreamChannelBootstrap;
import io.netty.handler.codec.http2.Http2StreamFrame;

/** Netty's HTTP/2 client, which exchanges its bytes with a gateway's socket when a test says so. */
final class Http2TestClient implements AutoCloseable {
  final EmbeddedChannel serverSocket;
  final Http2FrameCodec codec = Http2FrameCodecBuilder.forClient().build();
  private final EmbeddedChannel socket =
      new EmbeddedChannel(codec, new Http2MultiplexHandler(new ChannelInboundHandlerAdapter()));
  private final ScriptedCluster cluster;
  int serverFlushCount;

  /** One request, and what has arrived of its response. */
  static final class Call extends SimpleChannelInboundHandler<Http2StreamFrame> {
    final StringBuilder body = new StringBuilder();
    Channel channel;
    String status = "";
    boolean ended;
    boolean reset;

    @Override
    protected void channelRead0(ChannelHandlerContext context, Http2StreamFrame frame) {
      if (frame instanceof Http2HeadersFrame head) {
        status = head.headers().status().toString();
        ended = head.isEndStream();
      } else if (frame instanceof Http2DataFrame data) {
        body.append(data.content().toString(UTF_8));
        ended = data.isEndStream();
      }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
      reset |= event instanceof Http2ResetFrame;
    }
  }

  Http2TestClient(EmbeddedChannel serverSocket, ScriptedCluster cluster) {
    this.serverSocket = serverSocket;
    this.cluster = cluster;
    serverSocket.pipeline().addFirst(new OutputCollector());
    socket.writeAndFlush(new DefaultHttp2WindowUpdateFrame(1 << 30));
  }

  /**
   * An embedded channel would run its tasks inside a write, and so between the parts of a frame.
   */
  private final class OutputCollector extends ChannelOutboundHandlerAdapter {
    @Override
    public void write(ChannelHandlerContext context, Object bytes, ChannelPromise promise) {
      serverSocket.outboundMessages().add(bytes);
      promise.trySuccess();
    }

    @Override
    public void flush(ChannelHandlerContext context) {
      serverFlushCount++;
    }
  }

  static Http2Headers createHeaders(String method, String path) {
    return new DefaultHttp2Headers()
        .method(method)
        .path(path)
        .scheme("http")
        .authority("localhost");
  }

  Call sendGet(String path) {
    return startCall(createHeaders("GET", path), /* isComplete= */ true);
  }

  Call sendPut(String path, byte[] body) {
    Call call =
        startCall(
            createHeaders("PUT", path).setInt("content-length", body.length),
            /* isComplete= */ false);
    call.channel.writeAndFlush(
        new DefaultHttp2DataFrame(Unpooled.wrappedBuffer(body), /* endStream= */ true));
    exchangeBytes();
    return call;
  }

  Call startCall(Http2Headers headers, boolean isComplete) {
    Call call = new Call();
    var opening = new Http2StreamChannelBootstrap(socket).handler(call).open();
    socket.runPendingTasks();
    call.channel = opening.getNow();
    call.channel.writeAndFlush(new DefaultHttp2HeadersFrame(headers, isComplete));
    exchangeBytes();
    return call;
  }

  /** Runs both ends until neither has anything to send. */
  void exchangeBytes() {
    do {
      cluster.runUntilIdle();
      serverSocket.runPendingTasks();
      cluster.runUntilIdle();
    } while (moveBytes(socket, serverSocket) || moveBytes(serverSocket, socket));
  }

  private static boolean moveBytes(EmbeddedChannel source, EmbeddedChannel target) {
    source.runPendingTasks();
    Object bytes = source.readOutbound();
    if (bytes != null && target.isOpen()) {
      target.writeInbound(bytes);
    }
    return bytes != null;
  }

  @Override
  public void close() {
    serverSocket.finishAndReleaseAll();
    socket.finishAndReleaseAll();
    cluster.runUntilIdle();
  }
}
