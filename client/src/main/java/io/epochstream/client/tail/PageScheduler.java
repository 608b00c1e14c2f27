package io.epochstream.client.tail;

import com.google.common.base.Suppliers;
import io.epochstream.client.cluster.Caller;
import io.epochstream.client.cluster.ClusterChannel;
import io.epochstream.protocol.InternalApi;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.wire.LogLabels;
import io.epochstream.protocol.wire.ResponseSize;
import io.epochstream.runtime.DelayLog;
import io.epochstream.runtime.EventLoop;
import io.epochstream.runtime.RoundRobinQueue;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Starts the reads of one event loop only as fast as its {@link OutputMemory} can take their pages.
 * All calls are on that loop. See journal/response-memory.md.
 *
 * <p>A page has at least one record, so its size is unknown until it arrives. A reader discards a
 * page that {@link #canDeliver cannot be delivered}, and queues its read again with the size that
 * it has learned. A queued reader thus holds no records.
 *
 * <p>Small pages never wait. Medium and large ones have a queue each, and large ones get only half
 * of the memory, so that they delay no medium one.
 */
@InternalApi
public final class PageScheduler {
  /** The size to expect of a page that was refused with {@link ResponseSize#BUFFERS_FULL}. */
  public static final int REFUSED_PAGE_BYTES = 2 << 20;

  private static final int MAX_MEDIUM_PAGE_BYTES = 2 * PageSizer.MIN_PAGE_BYTES;

  private static final long MAX_RUNNING_BYTES_PER_QUEUE = 8 << 20;
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** An older read gives up its share, so that an unavailable shard does not block the others. */
  private static final long RESERVATION_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** Small, because a poll also starts only a few new connections, among them those of writers. */
  private static final int MAX_EVENTS_PER_POLL = 512;

  /** A page with so few events never waits, because a reader at the tail may need it. */
  private static final int MAX_UNQUEUED_EVENTS = 16;

  private static final long MAX_UNDELIVERED_BYTES = 8 << 20;

  private final EventLoop loop;
  private final OutputMemory memory;
  private final ReadQueue mediumReads;
  private final ReadQueue largeReads;
  private final Set<RunningRead> runningReads = new LinkedHashSet<>();
  private final DelayLog delayLog = new DelayLog();
  private final ArrayDeque<Delivery> deliveries = new ArrayDeque<>();
  private long undeliveredBytes;
  private int deliveredEventCount;
  private boolean tickScheduled;
  private boolean startScheduled;

  public PageScheduler(EventLoop loop, OutputMemory memory) {
    this.loop = loop;
    this.memory = memory;
    mediumReads = new ReadQueue(memory.getLimitBytes());
    largeReads = new ReadQueue(memory.getLimitBytes() / 2);
  }

  /** Returns whether the memory can take a page or a live event of {@code sizeBytes} now. */
  public boolean canDeliver(long sizeBytes) {
    return sizeBytes <= ResponseSize.MAX_SMALL_BYTES
        || memory.getUsedBytes() < getQueue(sizeBytes).limitBytes;
  }

  /**
   * Like {@link #canDeliver}, for output that cannot wait, so stalled consumers are evicted now.
   */
  public boolean tryAdmitOutput(long sizeBytes) {
    if (!canDeliver(sizeBytes)) {
      getQueue(sizeBytes).evictIfFull();
    }
    return canDeliver(sizeBytes);
  }

  /** Like {@link #canDeliver}, for a consumer that has not sent its earlier output yet. */
  boolean canDeliverWhilePaused(long sizeBytes) {
    return sizeBytes <= MAX_MEDIUM_PAGE_BYTES && memory.getUsedBytes() < largeReads.limitBytes;
  }

  /**
   * Runs {@code starter}, now or later, once a page of {@code expectedBytes} may be read. It calls
   * {@link #sendQuery}, unless the page is no longer needed. The values of {@code credentialHash}
   * take turns.
   */
  public void scheduleRead(Query query, long expectedBytes, long credentialHash, Runnable starter) {
    ReadQueue queue = getQueue(expectedBytes);
    if (expectedBytes <= ResponseSize.MAX_SMALL_BYTES
        || (queue.reads.isEmpty() && queue.hasCapacity())) {
      starter.run();
    } else {
      queue.reads.add(credentialHash, new QueuedRead(query, loop.nanoTime(), starter));
      scheduleTick();
    }
  }

  /** Sends {@code query} at once, and reserves {@code expectedBytes} until its response. */
  public void sendQuery(
      ClusterChannel channel,
      Caller caller,
      Query query,
      long expectedBytes,
      Consumer<Response> callback) {
    RunningRead read = new RunningRead(query, expectedBytes);
    runningReads.add(read);
    scheduleTick();
    channel.send(
        query,
        caller,
        response -> {
          runningReads.remove(read);
          read.releaseReservation();
          onMemoryReleased();
          callback.accept(response);
        });
  }

  /**
   * Runs the consumers that {@code consumerSource} returns at the page's turn, each of which
   * handles the {@code eventCount} events of one page. Those beyond a poll's share run after later
   * polls, so that the loop serves its other streams meanwhile.
   */
  void deliverPage(int eventCount, long sizeBytes, Supplier<List<Runnable>> consumerSource) {
    if (eventCount <= MAX_UNQUEUED_EVENTS || undeliveredBytes >= MAX_UNDELIVERED_BYTES) {
      consumerSource.get().forEach(Runnable::run);
      return;
    }
    deliveries.add(
        new Delivery(
            eventCount, sizeBytes, Suppliers.memoize(() -> consumerSource.get().iterator())));
    undeliveredBytes += sizeBytes;
    runDeliveries();
  }

  private void runDeliveries() {
    while (!deliveries.isEmpty() && deliveredEventCount < MAX_EVENTS_PER_POLL) {
      if (deliveredEventCount == 0) {
        loop.executeAfterPoll(
            () -> {
              deliveredEventCount = 0;
              runDeliveries();
            });
      }
      Delivery delivery = deliveries.element();
      Runnable consumer = delivery.consumers().get().next();
      if (!delivery.consumers().get().hasNext()) {
        deliveries.remove();
        undeliveredBytes -= delivery.sizeBytes();
      }
      deliveredEventCount += delivery.eventCount();
      consumer.run();
    }
  }

  /** Starts, in a later task, the queued reads that then fit. */
  public void onMemoryReleased() {
    if (!startScheduled && hasQueuedReads()) {
      startScheduled = true;
      loop.execute(
          () -> {
            startScheduled = false;
            largeReads.startReads();
            mediumReads.startReads();
          });
    }
  }

  private ReadQueue getQueue(long pageBytes) {
    return pageBytes <= MAX_MEDIUM_PAGE_BYTES ? mediumReads : largeReads;
  }

  private boolean hasQueuedReads() {
    return !mediumReads.reads.isEmpty() || !largeReads.reads.isEmpty();
  }

  private void scheduleTick() {
    if (!tickScheduled) {
      tickScheduled = true;
      loop.schedule(TICK_NANOS, this::runTick);
    }
  }

  private void runTick() {
    tickScheduled = false;
    long nowNanos = loop.nanoTime();
    for (RunningRead read : runningReads) {
      if (nowNanos - read.startNanos < RESERVATION_TIMEOUT_NANOS) {
        break;
      }
      read.releaseReservation();
      delayLog.reportWait(
          nowNanos,
          nowNanos - read.startNanos,
          () -> LogLabels.describeRequest(read.query),
          () -> "a replica's response, among " + runningReads.size() + " unanswered reads");
    }
    mediumReads.checkProgress(nowNanos);
    largeReads.checkProgress(nowNanos);
    onMemoryReleased();
    if (hasQueuedReads() || !runningReads.isEmpty()) {
      scheduleTick();
    }
  }

  private record Delivery(int eventCount, long sizeBytes, Supplier<Iterator<Runnable>> consumers) {}

  private record QueuedRead(Query query, long startNanos, Runnable starter) {}

  private final class RunningRead {
    final Query query;
    final long startNanos = loop.nanoTime();
    private long reservedBytes;

    RunningRead(Query query, long expectedBytes) {
      this.query = query;
      reservedBytes = expectedBytes;
      getQueue(reservedBytes).runningBytes += reservedBytes;
    }

    void releaseReservation() {
      getQueue(reservedBytes).runningBytes -= reservedBytes;
      reservedBytes = 0;
    }
  }

  /** The reads of one size class. */
  private final class ReadQueue {
    final RoundRobinQueue<QueuedRead> reads = new RoundRobinQueue<>();
    final long limitBytes;
    long runningBytes;

    ReadQueue(long limitBytes) {
      this.limitBytes = limitBytes;
    }

    boolean hasCapacity() {
      return runningBytes < MAX_RUNNING_BYTES_PER_QUEUE
          && memory.getUsedBytes() + runningBytes < limitBytes;
    }

    void startReads() {
      while (!reads.isEmpty() && hasCapacity()) {
        reads.removeNext().starter().run();
      }
    }

    void checkProgress(long nowNanos) {
      if (reads.isEmpty()) {
        return;
      }
      QueuedRead oldest = reads.getNext();
      delayLog.reportWait(
          nowNanos,
          nowNanos - oldest.startNanos(),
          () -> LogLabels.describeRequest(oldest.query()),
          () ->
              "response memory: unsent output has %d and running reads %d of %d bytes, and %d reads are queued"
                  .formatted(memory.getUsedBytes(), runningBytes, limitBytes, reads.size()));
      evictIfFull();
    }

    void evictIfFull() {
      if (memory.getUsedBytes() >= limitBytes) {
        // The margin lets several reads start before the next tick.
        memory.evictStalledConsumers(limitBytes / 4 * 3);
      }
    }
  }
}
