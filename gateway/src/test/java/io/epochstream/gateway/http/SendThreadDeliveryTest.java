package io.epochstream.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import io.epochstream.client.cluster.ClusterChannel;
import io.epochstream.gateway.flush.FlushPriority;
import io.epochstream.gateway.flush.FlushScheduler;
import io.epochstream.gateway.flush.FlushTarget;
import io.epochstream.gateway.http.connection.IsolationGuard;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Request;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamChange;
import io.epochstream.runtime.Cancellable;
import io.epochstream.runtime.CpuPressure;
import io.epochstream.runtime.netty.DirectSocket;
import io.epochstream.runtime.netty.NettyEventLoop;
import io.epochstream.runtime.netty.PortListener;
import io.epochstream.runtime.netty.SharedSocket;
import io.epochstream.testsupport.ManualLoop;
import io.netty.channel.Channel;
import io.netty.channel.epoll.Epoll;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * An event stream over a real socket, on a node under CPU pressure whose send thread is blocked.
 */
@Timeout(120)
class SendThreadDeliveryTest {
  private static final Epoch EPOCH = new Epoch(0, 1, 1);
  private static final int READ_TIMEOUT_MS = 60_000;

  private final NettyEventLoop loop = new NettyEventLoop("io");
  private final NettyEventLoop acceptLoop = new NettyEventLoop("accept");
  private final CompletableFuture<Channel> firstChannel = new CompletableFuture<>();
  private final CompletableFuture<ClusterChannel.Subscriber> subscriber = new CompletableFuture<>();
  private final CompletableFuture<Boolean> sendThreadRelease = new CompletableFuture<>();
  private final Socket blockingClient = new Socket();
  private final Socket reader = new Socket();
  private PortListener listener;

  @BeforeEach
  void queueProvisionalEvent() throws IOException {
    ClusterChannel cluster = new EmptyStreamChannel();
    FlushScheduler scheduler = new FlushScheduler(loop);
    HttpGateway gateway =
        new HttpGateway(
            loop,
            scheduler,
            createHighPressure(),
            cluster,
            cluster,
            HttpConnectionFixture.SETTINGS);
    listener =
        PortListener.bind(
            acceptLoop,
            HostAndPort.fromParts("127.0.0.1", 0),
            service ->
                new PortListener.Endpoint(
                    loop,
                    channel -> {
                      gateway.installHandlers(channel.pipeline());
                      firstChannel.complete(channel);
                    }));
    assumeTrue(Epoll.isAvailable());
    sendText(blockingClient, "GET ");
    blockSendThread(firstChannel.join());
    sendText(
        reader,
        """
        GET /v1/events?stream=s&view=provisional&caughtUp=true&keepAliveMs=300000 HTTP/1.1\r
        Host: localhost\r
        \r
        """);
    readUntil("event: caught-up");
    readUntil("\n\n\r\n");

    publishChange(
        new StreamChange.Staged("p", EPOCH, 0, RecordBatch.of(List.of("17".getBytes(UTF_8)))));
    CompletableFuture<Boolean> flushed = new CompletableFuture<>();
    loop.execute(
        () ->
            scheduler.scheduleFlush(
                new FlushTarget() {
                  @Override
                  protected void flushOutput(long nowNanos) {
                    flushed.complete(true);
                  }
                },
                FlushPriority.BULK));
    flushed.join();
    assertThat(reader.getInputStream().available()).isZero();
  }

  @AfterEach
  void closeResources() throws IOException {
    sendThreadRelease.complete(true);
    listener.close();
    loop.close();
    acceptLoop.close();
    blockingClient.close();
    reader.close();
  }

  @Test
  void sendThreadDeliversTheEventOnceItRuns() throws IOException {
    sendThreadRelease.complete(true);

    assertThat(readUntil("\n\n\r\n")).contains("event: provisional", "[17]");
  }

  @Test
  void commitFollowsTheEventWithoutWaitingForTheSendThread() throws IOException {
    publishChange(new StreamChange.Committed("p", EPOCH, 0, 1, null));

    assertThat(readUntil("event: commit")).containsOnlyOnce("event: provisional").contains("[17]");
  }

  @Test
  void responseEndsAfterTheEventWithoutWaitingForTheSendThread() throws IOException {
    loop.execute(() -> subscriber.join().onFailure(IsolationGuard.STOPPING));

    assertThat(readUntil("\r\n0\r\n\r\n")).containsSubsequence("[17]", "event: failure");
  }

  /** Returns a pressure whose monitored loop never runs a task again. */
  private CpuPressure createHighPressure() {
    long stepNanos = TimeUnit.SECONDS.toNanos(1);
    long startNanos = loop.nanoTime() - 10 * stepNanos;
    CpuPressure pressure = new CpuPressure(startNanos);
    ManualLoop stalledLoop = new ManualLoop();
    pressure.monitorLoop(stalledLoop);
    for (int step = 1; step <= 10; step++) {
      stalledLoop.simulateLoad(stepNanos, 1);
      pressure.getLevel(startNanos + step * stepNanos);
    }
    return pressure;
  }

  private void blockSendThread(Channel channel) {
    CompletableFuture<Boolean> sendStarted = new CompletableFuture<>();
    var blockingSocket =
        new io.netty.channel.unix.Socket(
            requireNonNull(DirectSocket.findSocket(channel)).intValue()) {
          @Override
          public int sendAddress(long address, int position, int limit) {
            sendStarted.complete(true);
            sendThreadRelease.join();
            return limit - position;
          }
        };
    loop.execute(
        () ->
            requireNonNull(SharedSocket.tryCreate(channel, blockingSocket, () -> {}))
                .tryQueueSend(UTF_8.encode("a")));
    sendStarted.join();
  }

  private void publishChange(StreamChange change) {
    loop.execute(() -> subscriber.join().onChange(change));
  }

  private void sendText(Socket socket, String text) throws IOException {
    socket.connect(new InetSocketAddress(InetAddresses.forString("127.0.0.1"), listener.getPort()));
    socket.setSoTimeout(READ_TIMEOUT_MS);
    socket.getOutputStream().write(text.getBytes(UTF_8));
  }

  private String readUntil(String suffix) throws IOException {
    StringBuilder text = new StringBuilder();
    while (!text.toString().endsWith(suffix)) {
      int nextByte = reader.getInputStream().read();
      assertThat(nextByte).as("the byte after %s", text).isNotNegative();
      text.append((char) nextByte);
    }
    return text.toString();
  }

  private final class EmptyStreamChannel implements ClusterChannel {
    @Override
    public void send(Request request, Consumer<Response> callback) {
      loop.execute(() -> callback.accept(new Response.Described(HttpConnectionFixture.STREAM)));
    }

    @Override
    public Cancellable subscribe(String stream, boolean provisional, Subscriber newSubscriber) {
      subscriber.complete(newSubscriber);
      publishChange(new StreamChange.Snapshot(HttpConnectionFixture.STREAM, List.of()));
      return () -> {};
    }

    @Override
    public void close() {}
  }
}
