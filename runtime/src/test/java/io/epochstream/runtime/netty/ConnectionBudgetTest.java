package io.epochstream.runtime.netty;

import static io.epochstream.runtime.netty.ConnectionBudget.getAccount;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.DefaultChannelId;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ConnectionBudgetTest {
  private static final int POOL_BYTES = 400 << 10;
  private static final int MAX_SILENT_COUNT = POOL_BYTES / ConnectionBudget.GRANULARITY_BYTES;

  private long nowNanos;
  private final ConnectionBudget budget =
      new ConnectionBudget(POOL_BYTES, POOL_BYTES, () -> nowNanos);

  @Test
  void silentConnectionsDisplaceOnlyOlderSilentOnes() {
    EmbeddedChannel authenticated = openChannel(true, 100_000);
    List<EmbeddedChannel> silent =
        Stream.generate(() -> openChannel(false, 0)).limit(MAX_SILENT_COUNT + 7).toList();

    assertThat(silent.subList(0, 7)).noneMatch(ConnectionBudgetTest::isOpen);
    assertThat(silent.subList(7, silent.size())).allMatch(ConnectionBudgetTest::isOpen);
    assertThat(isOpen(authenticated)).isTrue();
  }

  @Test
  void largeUnauthenticatedConnectionDisplacesNoHandshake() {
    EmbeddedChannel handshake = openChannel(false, 0);
    EmbeddedChannel large = openChannel(false, POOL_BYTES - (16 << 10));

    assertThat(getAccount(large).tryAddBytes(12 << 10)).isFalse();
    openChannel(false, 20 << 10);

    assertThat(isOpen(large)).isFalse();
    assertThat(isOpen(handshake)).isTrue();
  }

  @Test
  void fullPoolRefusesItsLargestHolderAndEvictsItForASmallOne() {
    EmbeddedChannel large = openChannel(true, POOL_BYTES);
    assertThat(getAccount(large).tryAddBytes(4096)).isFalse();
    assertThat(getAccount(openChannel(true, 0)).tryAddBytes(POOL_BYTES / 2)).isFalse();
    assertThat(isOpen(large)).isTrue();

    openChannel(true, 20_000);

    assertThat(isOpen(large)).isFalse();
  }

  @Test
  void fullPoolEndsOneStreamAndNotItsSocket() {
    EmbeddedChannel socket = openChannel(false, 0);
    EmbeddedChannel large = openStream(socket, true);
    EmbeddedChannel small = openStream(socket, true);
    assertThat(getAccount(large).tryAddBytes(POOL_BYTES)).isTrue();

    assertThat(getAccount(small).tryAddBytes(20_000)).isTrue();

    assertThat(List.of(isOpen(large), isOpen(small), isOpen(socket)))
        .containsExactly(false, true, true);
  }

  @Test
  void invalidTokenOfOneStreamLeavesASocketWithValidOnesAuthenticated() {
    EmbeddedChannel socket = openChannel(false, 0);
    EmbeddedChannel valid = openStream(socket, true);
    openStream(socket, false);
    assertThat(getAccount(socket).isAuthenticated()).isTrue();

    valid.close();
    openStream(socket, false);

    assertThat(getAccount(socket).isAuthenticated()).isFalse();
  }

  private static EmbeddedChannel openStream(EmbeddedChannel socket, boolean authenticated) {
    var stream =
        new EmbeddedChannel(
            socket,
            DefaultChannelId.newInstance(),
            /* register= */ true,
            /* hasDisconnect= */ false);
    ConnectionBudget.addStream(stream);
    assertThat(getAccount(stream).trySetAuthenticated(authenticated)).isTrue();
    return stream;
  }

  @Test
  void releaseAndCloseReturnTheMemory() {
    EmbeddedChannel first = openChannel(true, POOL_BYTES);
    getAccount(first).releaseBytes(POOL_BYTES);
    openChannel(true, POOL_BYTES).close();

    assertThat(getAccount(first).tryAddBytes(POOL_BYTES)).isTrue();
  }

  @Test
  void permitHolderIsEvictedOnlyWithoutATokenAndAfterTheGracePeriod() {
    EmbeddedChannel authenticated = openChannel(true, 0);
    EmbeddedChannel silent = openChannel(false, 0);
    EmbeddedChannel holder = openChannel(false, 0);
    List.of(authenticated, holder).forEach(ConnectionBudget::addPermitHolder);
    EmbeddedChannel newest = openChannel(false, 0);
    assertThat(ConnectionBudget.tryEvictPermitHolder(newest)).isFalse();

    nowNanos += TimeUnit.SECONDS.toNanos(1);

    assertThat(ConnectionBudget.tryEvictPermitHolder(newest)).isTrue();
    assertThat(ConnectionBudget.tryEvictPermitHolder(newest)).isFalse();
    assertThat(List.of(authenticated, silent, holder, newest))
        .filteredOn(channel -> !isOpen(channel))
        .containsExactly(holder);
  }

  @Test
  void evictionWaitsForTheEndOfAMigration() {
    EmbeddedChannel migrating = openChannel(true, POOL_BYTES);
    ConnectionBudget.setMigrating(migrating, true);
    openChannel(true, 20_000);
    assertThat(isOpen(migrating)).isTrue();

    ConnectionBudget.setMigrating(migrating, false);

    assertThat(isOpen(migrating)).isFalse();
  }

  @Test
  void incompleteFramesWithoutATokenAreBoundedAndReserveNothing() {
    ReceiveBudget receiveBudget = new ReceiveBudget(64 << 10);
    List<EmbeddedChannel> channels =
        Stream.generate(() -> openChannel(false, 0)).limit(50).toList();
    for (EmbeddedChannel channel : channels.subList(0, 49)) {
      startFrame(channel, receiveBudget);
    }
    assertThat(channels).filteredOn(ConnectionBudgetTest::isOpen).hasSizeLessThan(15);

    EmbeddedChannel authenticated = openChannel(true, 0);
    startFrame(authenticated, receiveBudget);

    assertThat(authenticated.config().isAutoRead()).isTrue();
  }

  @Test
  void evictionBypassesAHandlerThatDelaysTheClose() {
    EmbeddedChannel large = addStalledHandler(openChannel(true, POOL_BYTES));

    openChannel(true, 20_000);

    assertThat(isOpen(large)).isFalse();
  }

  @Test
  void stalledReservationBypassesAHandlerThatDelaysTheClose() {
    ReceiveBudget receiveBudget = new ReceiveBudget(64 << 10);
    EmbeddedChannel holder = addStalledHandler(openChannel(true, 0));
    assertThat(new ReceiveReservation(receiveBudget, 60_000, holder, () -> {}).isGranted())
        .isTrue();
    assertThat(
            new ReceiveReservation(receiveBudget, 60_000, openChannel(true, 0), () -> {})
                .isGranted())
        .isFalse();

    holder.advanceTimeBy(1, TimeUnit.MINUTES);
    holder.runScheduledPendingTasks();

    assertThat(isOpen(holder)).isFalse();
  }

  /** Models a TLS handler whose close_notify waits behind unsent output. */
  private static EmbeddedChannel addStalledHandler(EmbeddedChannel channel) {
    channel
        .pipeline()
        .addFirst(
            new ChannelOutboundHandlerAdapter() {
              @Override
              public void close(ChannelHandlerContext context, ChannelPromise promise) {}
            });
    return channel;
  }

  private static void startFrame(EmbeddedChannel channel, ReceiveBudget receiveBudget) {
    if (isOpen(channel)) {
      channel
          .pipeline()
          .addLast(
              new FrameDecoder(receiveBudget, frame -> {}, () -> {}),
              new ChannelInboundHandlerAdapter() {
                @Override
                public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
                  context.close();
                }
              });
      channel.writeInbound(Unpooled.buffer().writeInt(30_000).writeZero(100));
    }
  }

  private EmbeddedChannel openChannel(boolean authenticated, int retainedBytes) {
    EmbeddedChannel channel = new EmbeddedChannel();
    budget.addChannel(channel);
    assertThat(getAccount(channel).trySetAuthenticated(authenticated)).isTrue();
    assertThat(getAccount(channel).tryAddBytes(retainedBytes)).isTrue();
    return channel;
  }

  private static boolean isOpen(EmbeddedChannel channel) {
    channel.runPendingTasks();
    return channel.isOpen();
  }
}
