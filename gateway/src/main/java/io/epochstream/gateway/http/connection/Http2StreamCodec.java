package io.epochstream.gateway.http.connection;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.DecoderResult;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.handler.codec.http2.DefaultHttp2DataFrame;
import io.netty.handler.codec.http2.DefaultHttp2HeadersFrame;
import io.netty.handler.codec.http2.DefaultHttp2ResetFrame;
import io.netty.handler.codec.http2.DefaultHttp2WindowUpdateFrame;
import io.netty.handler.codec.http2.Http2DataFrame;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2HeadersFrame;
import io.netty.handler.codec.http2.Http2StreamChannel;
import io.netty.handler.codec.http2.Http2StreamChannelOption;
import io.netty.handler.codec.http2.HttpConversionUtil;
import io.netty.util.ReferenceCountUtil;
import org.jspecify.annotations.Nullable;

/**
 * Presents one HTTP/2 stream to an {@link HttpConnection} as a connection with a single request.
 *
 * <p>It stops a sender by withholding the stream's window. Netty would instead queue the frames,
 * and each would retain its socket read without a charge.
 */
final class Http2StreamCodec extends ChannelDuplexHandler implements RequestInput {
  /** The size up to which a part of an event stream waits for a shared write of the socket. */
  private static final int MAX_DEFERRED_BYTES = 4 << 10;

  private final Http2Session session;
  private final HttpConnection connection;
  private final HttpSettings settings;
  private final ChannelFutureListener deferredWriteListener =
      write -> {
        hasDeferredWrite = false;
        if (!write.isSuccess()) {
          write.channel().close();
        }
      };

  private @Nullable ChannelHandlerContext handlerContext;
  private int withheldWindowBytes;
  private boolean isWindowEnlarged;
  private boolean headReceived;
  private boolean requestEnded;
  private boolean responseEnded;
  private boolean discardsInput;

  /** Whether a write is reported as complete, although the socket has not accepted it. */
  private boolean hasDeferredWrite;

  private boolean defersNextFlush;

  Http2StreamCodec(Http2Session session, HttpSettings settings, HttpConnection connection) {
    this.session = session;
    this.settings = settings;
    this.connection = connection;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    handlerContext = context;
    context.channel().config().setOption(Http2StreamChannelOption.AUTO_STREAM_FLOW_CONTROL, false);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    int byteCount = 0;
    if (discardsInput) {
      ReferenceCountUtil.release(message);
    } else if (message instanceof Http2DataFrame data) {
      byteCount = data.content().readableBytes();
      withheldWindowBytes += data.initialFlowControlledBytes();
      requestEnded = data.isEndStream();
      context.fireChannelRead(
          requestEnded
              ? new DefaultLastHttpContent(data.content())
              : new DefaultHttpContent(data.content()));
    } else if (message instanceof Http2HeadersFrame frame) {
      requestEnded = frame.isEndStream();
      if (!headReceived) {
        headReceived = true;
        context.fireChannelRead(decodeHead(frame.headers()));
      }
      if (requestEnded) {
        context.fireChannelRead(LastHttpContent.EMPTY_LAST_CONTENT);
      }
    } else {
      ReferenceCountUtil.release(message);
    }
    connection.onBytesDecoded(byteCount);
  }

  private HttpRequest decodeHead(Http2Headers headers) {
    try {
      checkHeaderSize(headers);
      return HttpConversionUtil.toHttpRequest(
          getStreamId(), headers, /* validateHttpHeaders= */ true);
    } catch (Http2Exception | RuntimeException e) {
      HttpRequest request = new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/");
      request.setDecoderResult(DecoderResult.failure(e));
      return request;
    }
  }

  /** The connection limits only the sum of the path and the fields. */
  private void checkHeaderSize(Http2Headers headers) {
    int fieldCount = 0;
    long sizeBytes = 0;
    for (var field : headers) {
      if (!Http2Headers.PseudoHeaderName.isPseudoHeader(field.getKey())) {
        fieldCount++;
        sizeBytes += field.getKey().length() + field.getValue().length();
      }
    }
    if (fieldCount > RequestDecoder.MAX_FIELD_COUNT || sizeBytes > settings.getMaxHeaderBytes()) {
      throw new TooLongHttpHeaderException(
          "it has %d header fields of %d bytes, the limits are %d and %d"
              .formatted(
                  fieldCount,
                  sizeBytes,
                  RequestDecoder.MAX_FIELD_COUNT,
                  settings.getMaxHeaderBytes()));
    }
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    defersNextFlush = false;
    if (message instanceof ByteBuf bytes) {
      writeEventBytes(context, bytes, promise);
      return;
    }
    boolean isLast = message instanceof LastHttpContent;
    if (message instanceof HttpResponse response) {
      isLast &= !response.status().equals(HttpResponseStatus.CONTINUE);
      Http2Headers headers =
          HttpConversionUtil.toHttp2Headers(response, /* validateHeaders= */ true);
      if (!(message instanceof HttpContent content && content.content().isReadable())) {
        ReferenceCountUtil.release(message);
        responseEnded = isLast;
        context.write(new DefaultHttp2HeadersFrame(headers, isLast), promise);
        return;
      }
      context.write(new DefaultHttp2HeadersFrame(headers));
    }
    responseEnded = isLast;
    context.write(new DefaultHttp2DataFrame(((HttpContent) message).content(), isLast), promise);
  }

  /**
   * An {@code SseWriter} pauses its cursors during an incomplete write. One small write per stream
   * therefore completes at once, so that the events of many streams share a system call.
   */
  private void writeEventBytes(
      ChannelHandlerContext context, ByteBuf bytes, ChannelPromise promise) {
    if (!bytes.isReadable()) {
      bytes.release();
      promise.setSuccess();
    } else if (hasDeferredWrite || bytes.readableBytes() > MAX_DEFERRED_BYTES) {
      context.write(new DefaultHttp2DataFrame(bytes), promise);
    } else {
      hasDeferredWrite = true;
      defersNextFlush = true;
      context.write(new DefaultHttp2DataFrame(bytes)).addListener(deferredWriteListener);
      promise.setSuccess();
    }
  }

  @Override
  public void flush(ChannelHandlerContext context) {
    if (defersNextFlush) {
      defersNextFlush = false;
      session.scheduleFlush();
    } else {
      context.flush();
    }
  }

  /** Netty's reset has the code CANCEL, at which a client may drop a complete response. */
  @Override
  public void close(ChannelHandlerContext context, ChannelPromise promise) {
    if (responseEnded && !requestEnded && !session.hasUnsentData(getStreamId())) {
      context.writeAndFlush(new DefaultHttp2ResetFrame(Http2Error.NO_ERROR));
    }
    context.close(promise);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    // Netty resets the stream with the code of an Http2Exception.
    if (!(cause instanceof Http2Exception)) {
      context.fireExceptionCaught(cause);
    }
  }

  @Override
  public void setReading(boolean enabled, int reservedBytes) {
    ChannelHandlerContext context = requireNonNull(handlerContext);
    if (!enabled || requestEnded || withheldWindowBytes == 0 || !context.channel().isActive()) {
      return;
    }
    if (reservedBytes > 0 && !isWindowEnlarged) {
      isWindowEnlarged = true;
      session.enlargeWindow(getStreamId(), reservedBytes);
    }
    int byteCount = withheldWindowBytes;
    withheldWindowBytes = 0;
    context.writeAndFlush(new DefaultHttp2WindowUpdateFrame(byteCount));
  }

  @Override
  public void discardInput() {
    discardsInput = true;
  }

  @Override
  public long getRetainedBytes() {
    return 0;
  }

  /** The session passes on only complete heads. */
  @Override
  public boolean isReadingEventsHead() {
    return false;
  }

  /** No input waits here, because a stream has no second request. */
  @Override
  public void resumeDecoding() {}

  private int getStreamId() {
    return ((Http2StreamChannel) requireNonNull(handlerContext).channel()).stream().id();
  }
}
