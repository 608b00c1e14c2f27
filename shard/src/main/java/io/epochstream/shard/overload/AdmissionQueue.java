package io.epochstream.shard.overload;

import io.epochstream.protocol.Command;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Request;
import io.epochstream.protocol.ReservedNames;
import io.epochstream.protocol.Response;
import io.epochstream.runtime.Cancellable;
import io.epochstream.runtime.EventLoop;
import io.epochstream.shard.request.RequestContext;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Holds the writes for which a leader has no capacity yet. It starts records before opens and
 * creates, and otherwise the oldest first. The age counts from the caller's first transmission, so
 * a resent request keeps its position. Owned by the shard loop.
 */
public final class AdmissionQueue {
  /** The answer to a request that may not pass the held ones, and cannot be held itself. */
  public static final Response.Refused REFUSAL =
      new Response.Refused(ErrorCode.OVERLOADED, "earlier requests wait for the leader's capacity");

  /** Held requests are outside the leader's memory budget, which they wait for. */
  private static final long MAX_HELD_BYTES = 8 << 20;

  /**
   * The caller's later commands for the stream wait behind a held request, although they may belong
   * to admitted attempts. The refusal lets them pass, and moves a long backlog to the clients.
   */
  private static final long MAX_HOLD_NANOS = 200_000_000;

  /** Capacity also returns without an event of this leader, such as by another shard's write. */
  private static final long POLL_INTERVAL_NANOS = 5_000_000;

  private record Entry(
      Request request,
      boolean startsWork,
      long sizeBytes,
      long issuedNanos,
      long arrivalNanos,
      long arrivalIndex,
      RequestContext context,
      Runnable start,
      Consumer<Response> callback) {}

  private final EventLoop loop;
  private final Function<Request, Response.@Nullable Refused> admission;
  private final TreeSet<Entry> entriesByAge =
      new TreeSet<>(
          Comparator.comparing(Entry::startsWork)
              .thenComparingLong(Entry::issuedNanos)
              .thenComparingLong(Entry::arrivalIndex));

  /** Also has entries that have left {@link #entriesByAge}, but never as its head. */
  private final ArrayDeque<Entry> entriesByArrival = new ArrayDeque<>();

  private final Runnable refusalListener;
  private long arrivalCount;

  /** The size of {@link #entriesByArrival}. */
  private long heldBytes;

  private @Nullable Cancellable timer;

  /**
   * {@code admission} returns null to admit a request, and {@code OVERLOADED} to let it wait.
   * {@code refusalListener} runs for each request that this queue refuses.
   */
  public AdmissionQueue(
      EventLoop loop,
      Function<Request, Response.@Nullable Refused> admission,
      Runnable refusalListener) {
    this.loop = loop;
    this.admission = admission;
    this.refusalListener = refusalListener;
  }

  /**
   * Returns whether {@code request} starts an attempt or a stream. A resolver's lease does not
   * count, because its holder finishes work.
   */
  public static boolean startsWork(Request request) {
    return request instanceof Command.Open
        || (request instanceof Command.Create create
            && create.incarnation() != Command.IncarnationCommand.UNKNOWN
            && !create.stream().startsWith(ReservedNames.PREFIX));
  }

  /** Returns whether {@code request} is of a kind that this queue holds. */
  private static boolean isQueueable(Request request) {
    return request instanceof Command.Append
        || (request instanceof Command.PlainAppend append && append.records().getRecordCount() > 0)
        || startsWork(request);
  }

  /** Returns whether a held request must start before {@code request}, which has just arrived. */
  public boolean hasRequestBefore(Request request, long ageNanos) {
    if (entriesByAge.isEmpty() || !isQueueable(request)) {
      return false;
    }
    Entry first = entriesByAge.first();
    return startsWork(request)
        || (!first.startsWork && loop.nanoTime() - first.issuedNanos >= ageNanos);
  }

  /**
   * Returns false if {@code request} cannot wait. Otherwise this queue later runs {@code start}, or
   * passes a refusal to {@code callback}.
   */
  public boolean tryHoldRequest(
      Request request,
      long sizeBytes,
      RequestContext context,
      Runnable start,
      Consumer<Response> callback) {
    if (!isQueueable(request)
        || heldBytes + sizeBytes > MAX_HELD_BYTES
        || !context.tryDeferSuccessors()) {
      return false;
    }
    long nowNanos = loop.nanoTime();
    Entry entry =
        new Entry(
            request,
            startsWork(request),
            sizeBytes,
            nowNanos - context.getAgeNanos(nowNanos),
            nowNanos,
            arrivalCount++,
            context,
            start,
            callback);
    entriesByAge.add(entry);
    entriesByArrival.add(entry);
    heldBytes += sizeBytes;
    schedulePoll();
    return true;
  }

  /** Answers all held requests with {@link Response.NotLeader}. */
  public void close() {
    if (timer != null) {
      timer.cancel();
    }
    List<Entry> entries = List.copyOf(entriesByAge);
    entriesByAge.clear();
    entriesByArrival.clear();
    entries.forEach(entry -> entry.callback.accept(new Response.NotLeader(false)));
  }

  private void schedulePoll() {
    if (timer == null && !entriesByAge.isEmpty()) {
      timer = loop.schedule(POLL_INTERVAL_NANOS, this::pollCapacity);
    }
  }

  private void pollCapacity() {
    timer = null;
    Response.Refused overload = startAdmittedRequests();
    long nowNanos = loop.nanoTime();
    while (!entriesByArrival.isEmpty()
        && (nowNanos - entriesByArrival.element().arrivalNanos >= MAX_HOLD_NANOS
            || !entriesByAge.contains(entriesByArrival.element()))) {
      Entry entry = entriesByArrival.remove();
      heldBytes -= entry.sizeBytes;
      if (entriesByAge.remove(entry)) {
        refuseRequest(entry, overload);
      }
    }
    schedulePoll();
  }

  /** Returns the reason for which the remaining requests wait. */
  private Response.Refused startAdmittedRequests() {
    while (!entriesByAge.isEmpty()) {
      Entry entry = entriesByAge.first();
      Response.Refused refusal = entry.context.findOrderRefusal();
      if (refusal == null) {
        refusal = admission.apply(entry.request);
      }
      if (refusal != null && refusal.code() == ErrorCode.OVERLOADED) {
        return refusal;
      }
      entriesByAge.remove(entry);
      if (refusal == null) {
        entry.start.run();
      } else {
        refuseRequest(entry, refusal);
      }
    }
    return REFUSAL;
  }

  private void refuseRequest(Entry entry, Response.Refused refusal) {
    refusalListener.run();
    entry.callback.accept(refusal);
  }
}
