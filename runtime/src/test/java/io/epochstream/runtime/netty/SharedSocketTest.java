package io.epochstream.runtime.netty;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import com.google.common.util.concurrent.Uninterruptibles;
import io.netty.channel.Channel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The send thread uses a socket whose sends the test observes and ends. */
@Timeout(120)
class SharedSocketTest {
  private final NettyEventLoop loop = new NettyEventLoop("connection");
  private final NettyEventLoop acceptLoop = new NettyEventLoop("accept");
  private final BlockingQueue<Channel> acceptedChannels = new LinkedBlockingQueue<>();
  private final List<java.net.Socket> clients = new ArrayList<>();
  private final BlockingQueue<Integer> startedSendSizes = new LinkedBlockingQueue<>();
  private final BlockingQueue<Integer> sendResults = new LinkedBlockingQueue<>();
  private final Semaphore reclaimRequests = new Semaphore(0);
  private final ByteBuffer reclaimed = ByteBuffer.allocate(SharedSocket.MAX_QUEUED_BYTES);
  private PortListener listener;

  @BeforeEach
  void bindListener() throws IOException {
    listener =
        PortListener.bind(
            acceptLoop,
            HostAndPort.fromParts("127.0.0.1", 0),
            service -> new PortListener.Endpoint(loop, acceptedChannels::add));
    assumeTrue(Epoll.isAvailable());
  }

  @AfterEach
  void closeResources() throws IOException {
    for (int i = 0; i <= SendThread.MAX_QUEUED_SOCKETS; i++) {
      sendResults.add(0);
    }
    listener.close();
    loop.close();
    acceptLoop.close();
    for (java.net.Socket client : clients) {
      client.close();
    }
  }

  @Test
  void loopReclaimsTheRemainderOfAnIncompleteSend() throws Exception {
    SharedSocket socket = shareSocket(acceptChannel());
    sendResults.add(2);
    assertThat(tryQueueText(socket, "abcde")).isTrue();
    reclaimRequests.acquire();

    assertThat(reclaimText(socket)).isEqualTo("cde");
    assertThat(socket.hasUnsentBytes()).isFalse();
  }

  @Test
  void reclaimDuringASendFailsWithoutBlockingAndIsRequestedAfterIt() throws Exception {
    SharedSocket socket = shareSocket(acceptChannel());
    tryQueueText(socket, "abcde");
    startedSendSizes.take();

    assertThat(callOnLoop(() -> socket.tryReclaim(reclaimed))).isFalse();
    sendResults.add(5);
    reclaimRequests.acquire();
    assertThat(reclaimText(socket)).isEmpty();
  }

  @Test
  void threadSendsNeitherReclaimedBytesNorThoseOfAClosedChannel() throws Exception {
    SharedSocket blockedSocket = shareSocket(acceptChannel());
    SharedSocket reclaimedSocket = shareSocket(acceptChannel());
    Channel closedChannel = acceptChannel();
    SharedSocket lastSocket = shareSocket(acceptChannel());
    tryQueueText(blockedSocket, "a");
    assertThat(startedSendSizes.take()).isEqualTo(1);
    tryQueueText(reclaimedSocket, "bb");
    tryQueueText(shareSocket(closedChannel), "ccc");
    tryQueueText(lastSocket, "dddd");

    assertThat(reclaimText(reclaimedSocket)).isEqualTo("bb");
    closedChannel.close().sync();
    sendResults.add(1);

    assertThat(startedSendSizes.take()).isEqualTo(4);
  }

  @Test
  void descriptorStaysOpenDuringASend() throws Exception {
    Channel channel = acceptChannel();
    Socket descriptor = requireNonNull(DirectSocket.findSocket(channel));
    Thread loopThread = callOnLoop(Thread::currentThread);
    tryQueueText(shareSocket(channel), "a");
    startedSendSizes.take();

    var closeFuture = channel.close();
    while (loopThread.getState() != Thread.State.WAITING && !closeFuture.isDone()) {
      Thread.sleep(1);
    }

    assertThat(descriptor.isOpen()).isTrue();
    sendResults.add(1);
    closeFuture.sync();
    assertThat(descriptor.isOpen()).isFalse();
  }

  @Test
  void largeSendsAndThoseBeyondAFullQueueStayWithTheLoop() throws Exception {
    SharedSocket blockedSocket = shareSocket(acceptChannel());
    SharedSocket socket = shareSocket(acceptChannel());
    assertThat(tryQueueText(socket, "a".repeat(SharedSocket.MAX_QUEUED_BYTES + 1))).isFalse();
    tryQueueText(blockedSocket, "a");
    startedSendSizes.take();
    for (int i = 0; i < SendThread.MAX_QUEUED_SOCKETS; i++) {
      assertThat(tryQueueText(socket, "b")).isTrue();
      reclaimText(socket);
    }

    assertThat(tryQueueText(socket, "c")).isFalse();
    assertThat(socket.hasUnsentBytes()).isFalse();
  }

  private Channel acceptChannel() throws IOException, InterruptedException {
    java.net.Socket client =
        new java.net.Socket(InetAddresses.forString("127.0.0.1"), listener.getPort());
    clients.add(client);
    client.getOutputStream().write("GET ".getBytes(US_ASCII));
    return acceptedChannels.take();
  }

  private SharedSocket shareSocket(Channel channel) {
    Socket scriptedSocket =
        new Socket(requireNonNull(DirectSocket.findSocket(channel)).intValue()) {
          @Override
          public int sendAddress(long address, int position, int limit) {
            startedSendSizes.add(limit - position);
            return Uninterruptibles.takeUninterruptibly(sendResults);
          }
        };
    return callOnLoop(
        () ->
            requireNonNull(
                SharedSocket.tryCreate(channel, scriptedSocket, reclaimRequests::release)));
  }

  private boolean tryQueueText(SharedSocket socket, String text) {
    return callOnLoop(() -> socket.tryQueueSend(US_ASCII.encode(text)));
  }

  private String reclaimText(SharedSocket socket) {
    assertThat(callOnLoop(() -> socket.tryReclaim(reclaimed.clear()))).isTrue();
    return US_ASCII.decode(reclaimed.flip()).toString();
  }

  private <T> T callOnLoop(Supplier<T> task) {
    return CompletableFuture.supplyAsync(task, loop).join();
  }
}
