package io.epochstream.runtime.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.TooLongFrameException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class FrameDecoderTest {
  private static final int MEBIBYTE = 1 << 20;

  private final ReceiveBudget budget = new ReceiveBudget(2 * MEBIBYTE);
  private final List<byte[]> frames = new ArrayList<>();
  private int progressCount;

  @Test
  void reportsEachReadThatLeavesAFrameIncomplete() {
    EmbeddedChannel channel = createChannel();
    channel.writeInbound(Unpooled.buffer().writeInt(400).writeZero(100));
    for (int i = 0; i < 3; i++) {
      channel.writeInbound(Unpooled.wrappedBuffer(new byte[100]));
    }
    assertThat(progressCount).isEqualTo(2);
    assertThat(frames).hasSize(1);
  }

  @Test
  void reassemblesFramesAcrossArbitraryReads() {
    Random random = new Random(1);
    List<byte[]> expectedFrames = new ArrayList<>();
    ByteBuf input = Unpooled.buffer();
    for (int i = 0; i < 500; i++) {
      byte[] frame = new byte[random.nextInt(1 << random.nextInt(17))];
      random.nextBytes(frame);
      expectedFrames.add(frame);
      input.writeInt(frame.length).writeBytes(frame);
    }
    EmbeddedChannel channel = createChannel();
    while (input.isReadable()) {
      int byteCount = 1 + random.nextInt(1 << random.nextInt(12));
      channel.writeInbound(input.readRetainedSlice(Math.min(byteCount, input.readableBytes())));
    }
    assertThat(frames).containsExactlyElementsOf(expectedFrames);
  }

  @Test
  void grantsMemoryInArrivalOrder() {
    EmbeddedChannel first = startFrame(MEBIBYTE);
    EmbeddedChannel aboveCapacity = startFrame(3 * MEBIBYTE);
    EmbeddedChannel last = startFrame(MEBIBYTE);
    assertThat(selectReading(first, aboveCapacity, last)).containsExactly(first);
    assertThat(selectReading(startFrame(ReceiveBudget.MAX_SMALL_MESSAGE_BYTES))).hasSize(1);

    first.writeInbound(Unpooled.wrappedBuffer(new byte[MEBIBYTE]));
    assertThat(selectReading(aboveCapacity, last)).containsExactly(aboveCapacity);

    aboveCapacity.close();
    assertThat(selectReading(last)).hasSize(1);
  }

  @Test
  void tokensTakeTurns() {
    ConnectionBudget accounts = new ConnectionBudget(MEBIBYTE, MEBIBYTE, () -> 0);
    List<ReceiveReservation> reservations = new ArrayList<>();
    List<EmbeddedChannel> channels = new ArrayList<>();
    List<Long> grantedTokens = new ArrayList<>();
    for (long token : new long[] {1, 1, 1, 1, 2}) {
      EmbeddedChannel channel = new EmbeddedChannel();
      channels.add(channel);
      accounts.addChannel(channel);
      ConnectionBudget.getAccount(channel).setCredentialHash(token);
      reservations.add(
          new ReceiveReservation(budget, 2 * MEBIBYTE, channel, () -> grantedTokens.add(token)));
    }

    while (!reservations.isEmpty()) {
      ReceiveReservation granted = Iterables.find(reservations, ReceiveReservation::isGranted);
      reservations.remove(granted);
      granted.release();
      channels.forEach(EmbeddedChannel::runPendingTasks);
    }

    assertThat(grantedTokens).containsExactly(1L, 2L, 1L, 1L);
  }

  @Test
  void closedConnectionLeavesTheQueue() {
    startFrame(MEBIBYTE);
    EmbeddedChannel blocked = startFrame(2 * MEBIBYTE);
    EmbeddedChannel last = startFrame(MEBIBYTE);
    blocked.close();
    assertThat(selectReading(last)).hasSize(1);
  }

  @Test
  void refusesALengthAboveTheLimit() {
    assertThatThrownBy(() -> startFrame(-1))
        .isInstanceOf(TooLongFrameException.class)
        .hasMessageContaining("4294967295");
  }

  private static List<EmbeddedChannel> selectReading(EmbeddedChannel... channels) {
    List.of(channels).forEach(EmbeddedChannel::runPendingTasks);
    return Arrays.stream(channels).filter(channel -> channel.config().isAutoRead()).toList();
  }

  private EmbeddedChannel startFrame(int frameBytes) {
    EmbeddedChannel channel = createChannel();
    channel.writeInbound(Unpooled.copyInt(frameBytes));
    return channel;
  }

  private EmbeddedChannel createChannel() {
    EmbeddedChannel channel =
        new EmbeddedChannel(
            new FrameDecoder(
                budget, frame -> frames.add(ByteBufUtil.getBytes(frame)), () -> progressCount++));
    channel.freezeTime();
    return channel;
  }
}
