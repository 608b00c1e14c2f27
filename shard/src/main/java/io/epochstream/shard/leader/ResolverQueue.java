package io.epochstream.shard.leader;

import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.AttemptInfo;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.ResolverRequest;
import io.epochstream.protocol.ResolverRequest.Reason;
import io.epochstream.protocol.Response;
import io.epochstream.runtime.Cancellable;
import io.epochstream.runtime.EventLoop;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One leader's {@link ResolverRequest}s, and the resolvers that wait for them. Nothing here is
 * replicated: a waiting writer repeats its request, and so fills the queue of the next leader.
 * Every resolver gets every request, because the server cannot tell whose engine it concerns.
 */
final class ResolverQueue {
  private static final int MAX_PAGE_REQUESTS = 256;
  private static final long MAX_BYTES = 4 << 20;
  private static final int ENTRY_OVERHEAD_BYTES = 384;
  private static final int MAX_WAITERS = 1024;
  private static final long FIRST_REPEAT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final int MAX_REPEAT_DOUBLINGS = 4;

  /** Exceeds the longest interval between two announcements, and the timeout of a wait. */
  private static final long LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final EventLoop loop;
  private final long endHash;
  private final Map<Key, Entry> entriesByKey = new LinkedHashMap<>();
  private final NavigableMap<Long, Entry> entriesBySequence = new TreeMap<>();
  private final Map<Waiter, Cancellable> waiterTimers = new LinkedHashMap<>();
  private long sizeBytes;
  private long lastSequence;
  private boolean isDeliveryScheduled;

  /** Differs from that of the shard's other leaders. It is 0 until a resolver has connected. */
  private long queueId;

  private long lastWaitNanos;

  /** The number of calls of {@link #allocateMessageNumber}. */
  private long messageCount;

  /** {@code subject} is an {@link AttemptId} or the name of a stream. */
  private record Key(Reason reason, Object subject) {}

  private record Waiter(long sequence, Consumer<Response> callback) {}

  private static final class Entry {
    final Key key;
    final ResolverRequest request;
    final long announcedNanos;

    /** The attempt was still running after the open of this number. */
    long runningAfterNumber;

    /** The highest {@link ResolverRequest#lastAttemptNumber} that a report has answered. */
    long answeredNumber;

    /** What {@link #request} has added to the shard's attempt number. */
    long messageCount;

    long sequence;

    Entry(Key key, ResolverRequest request, long announcedNanos) {
      this.key = key;
      this.request = request;
      this.announcedNanos = announcedNanos;
    }

    long estimateBytes() {
      AttemptInfo attempt = request.attempt();
      return (long) ENTRY_OVERHEAD_BYTES
          + request.stream().length()
          + request.reference().length()
          + (attempt == null
              ? 0
              : attempt.id().producer().length() + attempt.id().writer().length());
    }

    boolean hasBeenAnswered() {
      return request.reason() == Reason.PRECEDING && answeredNumber >= request.lastAttemptNumber();
    }

    boolean isRepeatDue(long nowNanos) {
      return nowNanos - announcedNanos
          >= FIRST_REPEAT_NANOS << Math.min(request.repeatCount(), MAX_REPEAT_DOUBLINGS);
    }
  }

  ResolverQueue(EventLoop loop, long endHash) {
    this.loop = loop;
    this.endHash = endHash;
  }

  boolean isResolverConnected() {
    return queueId != 0 && loop.nanoTime() - lastWaitNanos < LIFETIME_NANOS;
  }

  void announceAttempt(Reason reason, AttemptInfo attempt, long lastAttemptNumber) {
    announce(
        new Key(reason, attempt.id()),
        attempt.id().stream(),
        attempt.reference(),
        attempt,
        lastAttemptNumber + messageCount);
  }

  void announceStream(Reason reason, String stream, String reference) {
    announce(new Key(reason, stream), stream, reference, null, /* lastAttemptNumber= */ 0);
  }

  private void announce(
      Key key,
      String stream,
      String reference,
      @Nullable AttemptInfo attempt,
      long lastAttemptNumber) {
    long nowNanos = loop.nanoTime();
    Entry previous = entriesByKey.get(key);
    boolean isRepeat =
        previous != null && !previous.hasBeenAnswered() && key.reason() != Reason.RUN_ENDED;
    if (previous != null && isRepeat && !previous.isRepeatDue(nowNanos)) {
      return;
    }
    int repeatCount = previous != null && isRepeat ? previous.request.repeatCount() + 1 : 0;
    Entry entry =
        new Entry(
            key,
            new ResolverRequest(
                key.reason(), stream, reference, attempt, lastAttemptNumber, repeatCount),
            nowNanos);
    if (previous != null) {
      entry.runningAfterNumber = previous.runningAfterNumber;
      entry.answeredNumber = previous.answeredNumber;
      removeEntry(previous);
    }
    entry.messageCount = messageCount;
    entry.sequence = ++lastSequence;
    entriesByKey.put(key, entry);
    entriesBySequence.put(entry.sequence, entry);
    sizeBytes += entry.estimateBytes();
    removeOldEntries();
    if (!waiterTimers.isEmpty() && !isDeliveryScheduled) {
      isDeliveryScheduled = true;
      loop.execute(this::answerWaiters);
    }
  }

  /** Returns whether a resolver found {@code attempt} running after the open of {@code number}. */
  boolean wasRunningAfter(AttemptId attempt, long number) {
    Entry entry = entriesByKey.get(new Key(Reason.PRECEDING, attempt));
    return entry != null && entry.runningAfterNumber >= number;
  }

  /** Returns a number that only later announcements reach, for a message, which has no open. */
  long allocateMessageNumber(long lastAttemptNumber) {
    return lastAttemptNumber + ++messageCount;
  }

  /** Like {@link #wasRunningAfter}, for the result of {@link #allocateMessageNumber}. */
  boolean wasRunningAfterMessage(AttemptId attempt, long messageNumber) {
    Entry entry = entriesByKey.get(new Key(Reason.PRECEDING, attempt));
    return entry != null && entry.answeredNumber >= messageNumber;
  }

  /**
   * Ignores a report about another leader's request, whose attempt numbers may have been reused.
   */
  void recordRunning(Query.ReportRunning report) {
    Entry entry = entriesByKey.get(new Key(Reason.PRECEDING, report.attempt()));
    if (entry != null && report.queueId() == queueId) {
      entry.answeredNumber = Math.max(entry.answeredNumber, report.lastAttemptNumber());
      // An earlier announcement has added at most as much as the latest one.
      entry.runningAfterNumber =
          Math.max(entry.runningAfterNumber, report.lastAttemptNumber() - entry.messageCount);
    }
  }

  void awaitRequests(Query.AwaitResolverRequests query, Consumer<Response> callback) {
    if (queueId == 0) {
      queueId = loop.getRandom().nextLong(1, Long.MAX_VALUE);
    }
    lastWaitNanos = loop.nanoTime();
    long timeoutMs =
        Query.AwaitResolverRequests.TIMEOUT.toMillis() - Math.max(0, query.elapsedMs());
    if (query.queueId() != queueId) {
      callback.accept(createPage(0));
    } else if (query.sequence() < lastSequence || timeoutMs <= 0) {
      callback.accept(createPage(query.sequence()));
    } else if (waiterTimers.size() >= MAX_WAITERS) {
      callback.accept(
          new Response.Refused(
              ErrorCode.OVERLOADED, MAX_WAITERS + " resolvers already wait at this shard"));
    } else {
      // The lambda makes the waiter distinct, even if the caller reuses its callback.
      Waiter waiter = new Waiter(query.sequence(), response -> callback.accept(response));
      waiterTimers.put(
          waiter,
          loop.schedule(TimeUnit.MILLISECONDS.toNanos(timeoutMs), () -> answerWaiter(waiter)));
    }
  }

  private void answerWaiters() {
    isDeliveryScheduled = false;
    List.copyOf(waiterTimers.keySet()).forEach(this::answerWaiter);
  }

  private void answerWaiter(Waiter waiter) {
    Cancellable timer = waiterTimers.remove(waiter);
    if (timer != null) {
      timer.cancel();
      waiter.callback().accept(createPage(waiter.sequence()));
    }
  }

  private Response createPage(long afterSequence) {
    List<ResolverRequest> requests = new ArrayList<>();
    for (Entry entry : entriesBySequence.tailMap(afterSequence, /* inclusive= */ false).values()) {
      if (requests.size() == MAX_PAGE_REQUESTS) {
        return new Response.ResolverRequests(requests, queueId, entry.sequence - 1, endHash);
      }
      requests.add(entry.request);
    }
    return new Response.ResolverRequests(requests, queueId, lastSequence, endHash);
  }

  /** A request that is dropped before a resolver has read it returns with its writer's retry. */
  void removeOldEntries() {
    while (!entriesBySequence.isEmpty()) {
      Entry oldest = entriesBySequence.firstEntry().getValue();
      if (sizeBytes <= MAX_BYTES && loop.nanoTime() - oldest.announcedNanos < LIFETIME_NANOS) {
        return;
      }
      removeEntry(oldest);
    }
  }

  private void removeEntry(Entry entry) {
    entriesByKey.remove(entry.key);
    entriesBySequence.remove(entry.sequence);
    sizeBytes -= entry.estimateBytes();
  }

  /** Sends the waiting resolvers to the next leader. */
  void close() {
    List<Waiter> waiters = List.copyOf(waiterTimers.keySet());
    waiterTimers.values().forEach(Cancellable::cancel);
    waiterTimers.clear();
    waiters.forEach(waiter -> waiter.callback().accept(new Response.NotLeader(false)));
  }
}
