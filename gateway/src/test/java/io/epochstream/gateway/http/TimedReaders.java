package io.epochstream.gateway.http;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.math.Quantiles;
import com.google.common.primitives.ImmutableLongArray;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * The readers of a {@link TailBenchmark}, on one thread. They check each record's sequence number.
 */
final class TimedReaders {
  private static final int TIMEOUT_SECONDS = 30;
  private static final int MAX_PENDING_CONNECTS = 500;

  private final InetSocketAddress address;
  private final Selector selector = Selector.open();
  private final List<SocketChannel> sockets = new ArrayList<>();
  private final ByteBuffer input = ByteBuffer.allocate(64 << 10);
  private final Semaphore connectPermits = new Semaphore(MAX_PENDING_CONNECTS);
  private final Semaphore receivedEvents = new Semaphore(0);
  private ImmutableLongArray.Builder delaysNanos = ImmutableLongArray.builder();
  private long readCount;

  TimedReaders(int port) throws IOException {
    address = new InetSocketAddress(InetAddress.getLoopbackAddress(), port);
    Thread thread = new Thread(this::readSockets, "readers");
    thread.setDaemon(true);
    thread.start();
  }

  /** Returns a JSON string that starts with {@code <sequence@nanoTime>}. */
  static byte[] createRecord(long sequence, int byteCount) {
    String prefix = "\"<" + sequence + "@" + System.nanoTime() + ">";
    return (prefix + "x".repeat(byteCount - prefix.length() - 1) + '"').getBytes(UTF_8);
  }

  /** Connects the readers, and waits for their responses. */
  void connectSockets(int readerCount, int streamCount) throws IOException, InterruptedException {
    for (int i = 0; i < readerCount; i++) {
      acquirePermits(connectPermits, 1);
      SocketChannel socket =
          SocketChannel.open(address).setOption(StandardSocketOptions.SO_LINGER, 0);
      sockets.add(socket);
      socket.write(
          UTF_8.encode(
              "GET /v1/events?view=provisional&keepAliveMs=5000&stream=chat/"
                  + (i % streamCount)
                  + " HTTP/1.1\r\nHost: localhost\r\nAccept: text/event-stream\r\nUser-Agent: "
                  + "x".repeat(120)
                  + "\r\n\r\n"));
      socket.configureBlocking(false).register(selector, SelectionKey.OP_READ, new RecordScanner());
      selector.wakeup();
    }
    acquirePermits(connectPermits, MAX_PENDING_CONNECTS);
    connectPermits.release(MAX_PENDING_CONNECTS);
  }

  void closeSockets() throws IOException {
    for (SocketChannel socket : sockets) {
      socket.close();
    }
    sockets.clear();
    selector.wakeup();
  }

  /** Waits for {@code eventCount} more events, and describes their delays. */
  String awaitEvents(long eventCount) throws InterruptedException {
    acquirePermits(receivedEvents, Math.toIntExact(eventCount));
    synchronized (this) {
      Map<Integer, Double> delays =
          Quantiles.percentiles().indexes(50, 99).compute(delaysNanos.build().toArray());
      String summary =
          "%.2f events per read, delay p50 %.2f ms, p99 %.2f ms"
              .formatted(
                  (double) eventCount / readCount, delays.get(50) / 1e6, delays.get(99) / 1e6);
      delaysNanos = ImmutableLongArray.builder();
      readCount = 0;
      return summary;
    }
  }

  private static void acquirePermits(Semaphore semaphore, int count) throws InterruptedException {
    checkState(
        semaphore.tryAcquire(count, TIMEOUT_SECONDS, TimeUnit.SECONDS),
        "timed out waiting for %s deliveries",
        count);
  }

  private void readSockets() {
    try {
      while (true) {
        selector.select(this::readSocket);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private synchronized void readSocket(SelectionKey key) {
    try {
      ((RecordScanner) key.attachment())
          .scanInput(((SocketChannel) key.channel()).read(input.clear()));
    } catch (IOException e) {
      key.cancel(); // If the socket was not closed on purpose, awaitEvents times out.
    }
  }

  private final class RecordScanner {
    private boolean responded;
    private long expectedSequence;
    private long number;

    void scanInput(int byteCount) {
      if (!responded) {
        responded = true;
        connectPermits.release();
      }
      readCount++;
      byte[] bytes = input.array();
      for (int i = 0; i < byteCount; i++) {
        byte value = bytes[input.arrayOffset() + i];
        if (value == '@') {
          checkState(
              number == expectedSequence, "got sequence %s, expected %s", number, expectedSequence);
          expectedSequence++;
        } else if (value == '>') {
          delaysNanos.add(System.nanoTime() - number);
          receivedEvents.release();
        }
        number = value >= '0' && value <= '9' ? number * 10 + value - '0' : 0;
      }
    }
  }
}
