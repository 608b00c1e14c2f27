package io.epochstream.gateway.http.connection;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;

import io.epochstream.gateway.http.request.IncomingRequest;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.util.AsciiString;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Netty's decoder, which also reports the memory that it holds, limits the number of fields, and
 * lets reads and decoding pause.
 */
public final class RequestDecoder extends HttpRequestDecoder implements RequestInput {
  /** The limit on a request's header and trailer fields together. */
  static final int MAX_FIELD_COUNT = 256;

  private static final String EVENTS_PREFIX = "GET /v1/events";

  private final HttpConnection connection;
  private @Nullable ChannelHandlerContext handlerContext;
  private int fieldCount;

  /** The size of the lines that are decoded, but not yet part of a message. */
  private int pendingHeadBytes;

  /** Estimates the superclass's line buffer, which never shrinks. */
  private int lineBufferBytes;

  private int inputBufferBytes;
  private boolean hasPartialEventsHead;
  private boolean decoding;
  private boolean paused;

  public RequestDecoder(HttpSettings settings, HttpConnection connection) {
    super(
        new HttpDecoderConfig()
            .setMaxInitialLineLength(settings.getMaxRequestLineBytes())
            .setMaxHeaderSize(settings.getMaxHeaderBytes())
            .setMaxChunkSize(64 << 10));
    this.connection = connection;
  }

  @Override
  public long getRetainedBytes() {
    return isRemoved() ? 0 : (long) pendingHeadBytes + lineBufferBytes + inputBufferBytes;
  }

  @Override
  public boolean isReadingEventsHead() {
    ByteBuf input = internalBuffer();
    int length = Math.min(EVENTS_PREFIX.length(), input.readableBytes());
    return hasPartialEventsHead
        || input.toString(input.readerIndex(), length, US_ASCII).equals(EVENTS_PREFIX);
  }

  @Override
  public void resumeDecoding() {
    if (paused && !decoding && !isRemoved()) {
      paused = false;
      try {
        channelRead(requireNonNull(handlerContext), Unpooled.EMPTY_BUFFER);
      } catch (Exception e) {
        requireNonNull(handlerContext).fireExceptionCaught(e);
      }
    }
  }

  @Override
  public void setReading(boolean enabled, int reservedBytes) {
    requireNonNull(handlerContext).channel().config().setAutoRead(enabled);
  }

  @Override
  public void discardInput() {
    if (!isRemoved()) {
      requireNonNull(handlerContext).pipeline().remove(this);
    }
  }

  private boolean isRemoved() {
    return handlerContext == null || handlerContext.isRemoved();
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    handlerContext = context;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) throws Exception {
    int byteCount = ((ByteBuf) message).readableBytes();
    decoding = true;
    try {
      super.channelRead(context, message);
    } finally {
      decoding = false;
    }
    inputBufferBytes = internalBuffer().capacity();
    connection.onBytesDecoded(byteCount);
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output)
      throws Exception {
    // A decoded request is many times as large as its bytes.
    paused = connection.hasQueuedRequest();
    if (paused) {
      return;
    }
    int startIndex = input.readerIndex();
    super.decode(context, input, output);
    int lineBytes = input.readerIndex() - startIndex;
    for (int i = 0; i < output.size(); i++) {
      if (output.get(i) instanceof HttpContent content) {
        lineBytes -= content.content().readableBytes();
      }
    }
    lineBufferBytes = Math.max(lineBufferBytes, lineBytes);
    pendingHeadBytes = output.isEmpty() ? pendingHeadBytes + lineBytes : 0;
    hasPartialEventsHead &= output.isEmpty();
  }

  @Override
  protected HttpMessage createMessage(String[] initialLine) throws Exception {
    fieldCount = 0;
    hasPartialEventsHead = initialLine[0].equals("GET") && initialLine[1].startsWith("/v1/events");
    return super.createMessage(initialLine);
  }

  @Override
  protected AsciiString splitHeaderName(byte[] line, int start, int length) {
    if (++fieldCount > MAX_FIELD_COUNT) {
      throw new TooLongHttpHeaderException(
          "it has more than " + MAX_FIELD_COUNT + " header and trailer fields");
    }
    pendingHeadBytes += IncomingRequest.FIELD_OVERHEAD_BYTES;
    return super.splitHeaderName(line, start, length);
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) throws Exception {
    // The superclass would request another read for an incomplete line.
    if (context.channel().config().isAutoRead()) {
      super.channelReadComplete(context);
    }
  }
}
