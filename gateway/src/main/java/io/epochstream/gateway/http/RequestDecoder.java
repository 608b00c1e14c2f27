package io.epochstream.gateway.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpRequestDecoder;

/** Netty's decoder, which also reports the bytes that it buffers and lets reads pause. */
final class RequestDecoder extends HttpRequestDecoder {
  private final HttpConnection connection;

  RequestDecoder(HttpSettings settings, HttpConnection connection) {
    super(
        new HttpDecoderConfig()
            .setMaxInitialLineLength(settings.getMaxRequestLineBytes())
            .setMaxHeaderSize(settings.getMaxHeaderBytes())
            .setMaxChunkSize(64 << 10));
    this.connection = connection;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) throws Exception {
    int byteCount = ((ByteBuf) message).readableBytes();
    super.channelRead(context, message);
    connection.onBytesDecoded(byteCount, actualReadableBytes());
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) throws Exception {
    // The superclass would request another read for an incomplete line.
    if (context.channel().config().isAutoRead()) {
      super.channelReadComplete(context);
    }
  }
}
