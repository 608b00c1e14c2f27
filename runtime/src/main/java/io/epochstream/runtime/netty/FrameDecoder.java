package io.epochstream.runtime.netty;

import static java.util.Objects.requireNonNull;

import io.epochstream.runtime.MemoryAccount;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.TooLongFrameException;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Splits a channel's bytes into frames that each follow a four-byte length. A frame that one read
 * contains is delivered without a copy. Any other gets a buffer of its exact size.
 *
 * <p>Netty's {@code LengthFieldBasedFrameDecoder} cannot keep a budget: it requests reads while a
 * frame is incomplete, and keeps a large frame's buffer for the start of the next one.
 */
final class FrameDecoder extends ChannelInboundHandlerAdapter implements DirectReadHandler.Reader {
  /** In place of a length, announces a proof for the {@link SecretMonitor}. */
  static final int PROOF_MARKER = -1;

  private final @Nullable ReceiveBudget budget;
  private final Consumer<ByteBuf> frameConsumer;
  private final Runnable progressListener;
  private volatile int maxFrameBytes = FramedConnection.MAX_FRAME_BYTES;

  /** The current frame's length, of which {@link #lengthByteCount} bytes have arrived. */
  private int frameBytes;

  private int lengthByteCount;
  private boolean isProof;
  private @Nullable SecretMonitor secretMonitor;
  private @Nullable ChannelHandlerContext handlerContext;
  private @Nullable ByteBuf partialFrame;
  private @Nullable ReceiveReservation reservation;
  private MemoryAccount account = MemoryAccount.UNLIMITED;

  /** The size of {@link #partialFrame}, unless a granted reservation covers it. */
  private int chargedBytes;

  /**
   * A frame is valid only during the call to {@code frameConsumer}.
   *
   * @param progressListener runs after each read that continues a frame without completing it
   */
  FrameDecoder(
      @Nullable ReceiveBudget budget, Consumer<ByteBuf> frameConsumer, Runnable progressListener) {
    this.progressListener = progressListener;
    this.budget = budget;
    this.frameConsumer = frameConsumer;
  }

  void listWorkingSet(List<Object> objects) {
    Collections.addAll(objects, this, frameConsumer);
  }

  void setMaxFrameBytes(int byteCount) {
    maxFrameBytes = byteCount;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    handlerContext = context;
    account = ConnectionBudget.getAccount(context.channel());
    secretMonitor = context.channel().attr(SecretMonitor.KEY).get();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf input = (ByteBuf) message;
    readInput(input);
    input.release();
  }

  @Override
  public void readInput(ByteBuf input) {
    try {
      if (partialFrame != null && input.readableBytes() < partialFrame.maxWritableBytes()) {
        progressListener.run();
      }
      while (input.isReadable() && readLength(input)) {
        if (partialFrame == null && input.readableBytes() >= frameBytes) {
          deliverContainedFrame(input);
        } else {
          assembleFrame(requireNonNull(handlerContext), input);
        }
      }
    } catch (RuntimeException | Error failure) {
      requireNonNull(handlerContext).fireExceptionCaught(failure);
    }
  }

  /**
   * Narrows {@code input} to the frame, because a slice would be an allocation and another buffer
   * class.
   */
  private void deliverContainedFrame(ByteBuf input) {
    int frameEndIndex = input.readerIndex() + frameBytes;
    int inputEndIndex = input.writerIndex();
    lengthByteCount = 0;
    deliverFrame(input.writerIndex(frameEndIndex));
    input.setIndex(frameEndIndex, inputEndIndex);
  }

  private void deliverFrame(ByteBuf frame) {
    if (isProof) {
      isProof = false;
      requireNonNull(secretMonitor).addRemoteProof(frame);
    } else {
      frameConsumer.accept(frame);
    }
  }

  /** Returns whether the current frame's length is complete. */
  private boolean readLength(ByteBuf input) {
    for (; lengthByteCount < Integer.BYTES; lengthByteCount++) {
      if (!input.isReadable()) {
        return false;
      }
      frameBytes = (frameBytes << Byte.SIZE) | input.readUnsignedByte();
    }
    if (frameBytes == PROOF_MARKER && secretMonitor != null) {
      isProof = true;
      frameBytes = NodeHandshake.FIELD_BYTES;
    } else if (Integer.compareUnsigned(frameBytes, maxFrameBytes) > 0) {
      throw new TooLongFrameException(
          "the frame has %d bytes, the limit is %d"
              .formatted(Integer.toUnsignedLong(frameBytes), maxFrameBytes));
    }
    return true;
  }

  private void assembleFrame(ChannelHandlerContext context, ByteBuf input) {
    if (partialFrame == null) {
      // A caller without a token must not delay the frames of others.
      if (budget != null
          && frameBytes > ReceiveBudget.UNRESERVED_BYTES
          && account.isAuthenticated()) {
        var config = context.channel().config();
        reservation =
            new ReceiveReservation(
                budget, frameBytes, context.channel(), () -> config.setAutoRead(true));
        config.setAutoRead(reservation.isGranted());
      }
      partialFrame =
          context.alloc().ioBuffer(isPaused() ? input.readableBytes() : frameBytes, frameBytes);
    }
    ByteBuf frame = isPaused() ? partialFrame : partialFrame.capacity(frameBytes);
    int byteCount = Math.min(input.readableBytes(), frame.maxWritableBytes());
    frame.writeBytes(input, byteCount);
    if (reservation != null) {
      reservation.recordProgress(byteCount);
    }
    if (frame.readableBytes() < frameBytes) {
      setChargedBytes(reservation != null && reservation.isGranted() ? 0 : frame.capacity());
    } else {
      setChargedBytes(0);
      context.channel().config().setAutoRead(true);
      lengthByteCount = 0;
      try {
        deliverFrame(frame);
      } finally {
        releaseFrame();
      }
    }
  }

  private void setChargedBytes(int byteCount) {
    if (!account.tryAddBytes(byteCount - chargedBytes)) {
      throw new DecoderException(MemoryAccount.EXHAUSTED_DETAIL);
    }
    chargedBytes = byteCount;
  }

  private boolean isPaused() {
    return reservation != null && !reservation.isGranted();
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    releaseFrame();
  }

  private void releaseFrame() {
    if (partialFrame != null) {
      partialFrame.release();
      partialFrame = null;
    }
    if (reservation != null) {
      reservation.release();
      reservation = null;
    }
  }
}
