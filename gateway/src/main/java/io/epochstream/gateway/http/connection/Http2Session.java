package io.epochstream.gateway.http.connection;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.runtime.Cancellable;
import io.epochstream.runtime.MemoryAccount;
import io.epochstream.runtime.netty.ConnectionBudget;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.http2.DefaultHttp2GoAwayFrame;
import io.netty.handler.codec.http2.DefaultHttp2ResetFrame;
import io.netty.handler.codec.http2.DefaultHttp2WindowUpdateFrame;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameCodec;
import io.netty.handler.codec.http2.Http2FrameCodecBuilder;
import io.netty.handler.codec.http2.Http2FrameStream;
import io.netty.handler.codec.http2.Http2HeadersEncoder;
import io.netty.handler.codec.http2.Http2HeadersFrame;
import io.netty.handler.codec.http2.Http2MultiplexHandler;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.codec.http2.Http2Stream;
import io.netty.handler.codec.http2.Http2StreamChannel;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One HTTP/2 socket. Each of its streams is a channel with its own {@link HttpConnection}, memory
 * account and connection permit, so every limit and timeout of HTTP/1.1 applies per stream. See
 * journal/http2.md.
 */
public final class Http2Session extends ChannelInboundHandlerAdapter {
  private static final Logger LOG = LoggerFactory.getLogger(Http2Session.class);

  static final int MAX_STREAM_COUNT = 1000;

  /** Far above the windows that streams can withhold, so that a waiting upload stops no other. */
  private static final int CONNECTION_WINDOW_BYTES = 1 << 30;

  /** The window of an upload with reserved memory. The initial 64 KiB would limit a long link. */
  private static final int MAX_STREAM_WINDOW_BYTES = 2 << 20;

  /** A proxy resets a stream for each reader that leaves. Netty's default is 200 in 30 s. */
  private static final int MAX_RESETS_PER_WINDOW = 10 * MAX_STREAM_COUNT;

  private static final int RESET_WINDOW_SECONDS = 10;

  /** The charge for a stream to a socket without a token, which a full pool then closes first. */
  private static final int UNAUTHENTICATED_STREAM_BYTES = 4 << 10;

  /** The estimated size of a new codec. */
  private static final int CODEC_BYTES = 4 << 10;

  /** The codec's maps and queues keep this much for each stream of the largest burst. */
  private static final int BYTES_PER_PEAK_STREAM = 96;

  /** The objects of an entry in the HPACK decoder's table, without its text. */
  private static final int TABLE_ENTRY_BYTES = 128;

  /** HPACK's default table of 4 KiB holds up to 128 entries. */
  private static final int MAX_TABLE_BYTES = 128 * TABLE_ENTRY_BYTES;

  private final GatewayContext gateway;
  private final Predicate<Channel> streamAdmission;
  private final Http2FrameCodec codec;
  private final int maxHeadBytes;
  private final Runnable flushTask = this::flushSocket;
  private @Nullable Channel socket;
  private MemoryAccount account = MemoryAccount.UNLIMITED;
  private Cancellable idleTimer = () -> {};
  private int streamCount;
  private int peakStreamCount;

  private long receivedBytes;
  private long receivedFieldCount;

  /** An upper bound on the input that the codec holds for an incomplete frame or head. */
  private long undecodedBytes;

  private long chargedBytes;
  private boolean flushScheduled;

  public Http2Session(GatewayContext gateway, Predicate<Channel> streamAdmission) {
    this.gateway = gateway;
    this.streamAdmission = streamAdmission;
    HttpSettings settings = gateway.getSettings();
    maxHeadBytes =
        Ints.saturatedCast((long) settings.getMaxRequestLineBytes() + settings.getMaxHeaderBytes());
    codec =
        Http2FrameCodecBuilder.forServer()
            .initialSettings(
                new Http2Settings()
                    .maxConcurrentStreams(MAX_STREAM_COUNT)
                    .maxHeaderListSize(maxHeadBytes))
            // The encoder then keeps no table, whose size the client would choose.
            .headerSensitivityDetector(Http2HeadersEncoder.ALWAYS_SENSITIVE)
            .decoderEnforceMaxRstFramesPerWindow(MAX_RESETS_PER_WINDOW, RESET_WINDOW_SECONDS)
            .build();
  }

  public void installHandlers(ChannelPipeline pipeline) {
    socket = pipeline.channel();
    account = ConnectionBudget.getAccount(socket);
    var streamInitializer =
        new ChannelInitializer<Http2StreamChannel>() {
          @Override
          protected void initChannel(Http2StreamChannel stream) {
            openStream(stream);
          }
        };
    pipeline.addLast(
        new InputMeter(),
        codec,
        new FrameObserver(),
        new Http2MultiplexHandler(streamInitializer),
        this);
    socket.writeAndFlush(new DefaultHttp2WindowUpdateFrame(CONNECTION_WINDOW_BYTES));
    startIdleTimer();
    gateway.addSession(this);
  }

  private void openStream(Http2StreamChannel stream) {
    peakStreamCount = Math.max(peakStreamCount, ++streamCount);
    idleTimer.cancel();
    int streamBytes = account.isAuthenticated() ? 0 : UNAUTHENTICATED_STREAM_BYTES;
    boolean isCharged = account.tryAddBytes(streamBytes);
    stream.closeFuture().addListener(closed -> onStreamClosed(stream, isCharged ? streamBytes : 0));
    if (streamCount > MAX_STREAM_COUNT || !isCharged) {
      stream.writeAndFlush(new DefaultHttp2ResetFrame(Http2Error.REFUSED_STREAM));
      stream.close();
      return;
    }
    ConnectionBudget.addStream(stream);
    if (streamAdmission.test(stream)) {
      HttpConnection connection =
          new HttpConnection(
              gateway, owner -> new Http2StreamCodec(this, gateway.getSettings(), owner));
      stream.pipeline().addLast(connection.getInput(), connection);
    } else {
      gateway.getRefusalCounts().recordRefusal(ErrorCode.UNAVAILABLE);
      stream
          .pipeline()
          .addLast(new Http2UnavailableResponder(HttpSettings.CONNECTION_LIMIT_DETAIL, null));
    }
    if (gateway.isDraining() && !codec.connection().goAwaySent()) {
      getSocket().writeAndFlush(new DefaultHttp2GoAwayFrame(Http2Error.NO_ERROR));
    }
  }

  private void onStreamClosed(Http2StreamChannel stream, int streamBytes) {
    account.releaseBytes(streamBytes);
    if (--streamCount == 0 && getSocket().isActive()) {
      startIdleTimer();
    }
    if (hasUnsentData(stream.stream().id())) {
      getSocket().eventLoop().execute(() -> discardUnsentData(stream.stream()));
    }
  }

  /**
   * Netty sends no reset for a closed channel whose last frame is queued, and keeps a stream's data
   * until the socket has accepted its reset.
   */
  private void discardUnsentData(Http2FrameStream frameStream) {
    Http2Stream stream = codec.connection().stream(frameStream.id());
    if (stream != null && hasUnsentData(stream.id())) {
      if (!stream.isResetSent()) {
        getSocket()
            .writeAndFlush(new DefaultHttp2ResetFrame(Http2Error.CANCEL).stream(frameStream));
      }
      stream.close();
    }
  }

  private void startIdleTimer() {
    idleTimer =
        gateway.getLoop().schedule(gateway.getSettings().requestTimeout().toNanos(), this::close);
  }

  /** Flushes after the loop's current task, which may write to further streams. */
  void scheduleFlush() {
    if (!flushScheduled) {
      flushScheduled = true;
      gateway.getLoop().executeAheadOfBacklog(flushTask);
    }
  }

  private void flushSocket() {
    flushScheduled = false;
    getSocket().flush();
  }

  boolean hasUnsentData(int streamId) {
    Http2Stream stream = codec.connection().stream(streamId);
    return stream != null && codec.encoder().flowController().hasFlowControlled(stream);
  }

  void enlargeWindow(int streamId, int reservedBytes) {
    Http2Stream stream = codec.connection().stream(streamId);
    try {
      if (stream != null && stream.state().remoteSideOpen()) {
        codec
            .decoder()
            .flowController()
            .incrementWindowSize(stream, Math.min(reservedBytes, MAX_STREAM_WINDOW_BYTES));
      }
    } catch (Http2Exception e) {
      getSocket().pipeline().fireExceptionCaught(e);
    }
  }

  void close() {
    getSocket().close();
  }

  /**
   * The codec does not report the size of its HPACK table. Without a token, any two bytes count as
   * an entry, because frames that the codec discards add entries too.
   */
  private long estimateTableBytes() {
    long entryCount = account.isAuthenticated() ? receivedFieldCount : receivedBytes / 2;
    return Math.min(MAX_TABLE_BYTES, entryCount * TABLE_ENTRY_BYTES);
  }

  private Channel getSocket() {
    return requireNonNull(socket);
  }

  /** Gets the frames of the connection, which the codec has already answered. */
  @Override
  public void channelRead(ChannelHandlerContext context, Object frame) {
    ReferenceCountUtil.release(frame);
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    idleTimer.cancel();
    gateway.removeSession(this);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    // The codec closes the socket itself, with the exception's code.
    if (Http2CodecUtil.getEmbeddedHttp2Exception(cause) != null) {
      return;
    }
    if (!(cause instanceof IOException || cause instanceof DecoderException)) {
      LOG.warn("Closing the HTTP/2 connection from {}", context.channel().remoteAddress(), cause);
    }
    context.close();
  }

  /**
   * Charges what belongs to no stream: the codec, undecoded input, and frames that the client does
   * not read.
   */
  private final class InputMeter extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      int byteCount = ((ByteBuf) message).readableBytes();
      context.fireChannelRead(message);
      receivedBytes += byteCount;
      undecodedBytes = Math.min(undecodedBytes + byteCount, 2L * maxHeadBytes);
      long retainedBytes =
          CODEC_BYTES
              + (long) BYTES_PER_PEAK_STREAM * peakStreamCount
              + estimateTableBytes()
              + undecodedBytes
              + context.channel().bytesBeforeWritable();
      if (!context.channel().isActive()) {
        return;
      }
      if (account.tryAddBytes(retainedBytes - chargedBytes)) {
        chargedBytes = retainedBytes;
      } else {
        // Bypasses a TLS handler, which would wait to send its close_notify behind the output.
        context.pipeline().firstContext().close();
      }
    }
  }

  /** A decoded frame shows that the codec holds nothing of the earlier socket reads. */
  private final class FrameObserver extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object frame) {
      undecodedBytes = 0;
      if (frame instanceof Http2HeadersFrame head) {
        receivedFieldCount += head.headers().size();
      }
      context.fireChannelRead(frame);
    }
  }
}
