package io.epochstream.client.cluster;

import static io.epochstream.protocol.wire.WireProtocol.MAX_MERGED_BYTES;
import static java.util.Objects.requireNonNull;

import io.epochstream.protocol.Command;
import io.epochstream.protocol.Command.IncarnationCommand;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Request;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.wire.LogLabels;
import io.epochstream.protocol.wire.WireProtocol;
import io.epochstream.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A request that awaits its final response, with any later appends that were merged into it. */
final class PendingRequest {
  /** A younger append has only had its batching delay, and omits its issue time. */
  private static final long MIN_APPEND_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** The validity of a command, beyond the transfer of the bytes before it. */
  private static final long VALIDITY_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** The slowest transfer for which the first validity suffices: 160 KiB/s. */
  private static final long NANOS_PER_BYTE = TimeUnit.SECONDS.toNanos(1) / (160 << 10);

  private static final int MAX_DOUBLINGS = 16;

  final RequestPipeline pipeline;

  long startNanos;

  /** Whether the {@link IncarnationBinder} chooses the command's incarnation. */
  final boolean bound;

  final Caller caller;

  // Maintained by the RequestQueue.
  @Nullable PendingRequest nextInQueue;
  int queueIndex;

  // The current transmission, which NodeConnection maintains.
  @Nullable NodeConnection connection;
  long id;
  boolean sent;

  /** What the sent transmission occupies of the send window. A lookup carries no records. */
  int windowBytes;

  /** The command that the leader must accept first. It has been enqueued on the same connection. */
  long predecessorId = WireProtocol.NO_PREDECESSOR;

  /** Null for a request whose late copy changes no order. */
  @Nullable Validity validity;

  /** Whether the request is among the {@link HeldAppends} of its connection, and has no id yet. */
  boolean held;

  /** Whether the request has ever left its pipeline for a connection. */
  boolean dispatched;

  /** Whether the node of the current transmission is to forward it to the leader. */
  boolean forwarded;

  // The resend state, which RequestPipeline and ResponseHandler maintain.
  long deadlineNanos;

  /**
   * While the current transmission is on a deposed or silent node, when the request stops waiting
   * for its response. Otherwise null, so that a resend has the whole deadline.
   */
  @Nullable Long abandonmentNanos;

  boolean maybeApplied;

  /** Covers the unanswered copies that a leader may still accept. Null once there are none. */
  @Nullable Validity copyValidity;

  /** The failure to report once {@link #copyValidity} has ended. No resend follows it. */
  Response.@Nullable Refused pendingFailure;

  /** Whether the response to the last transmission was {@link #lastOverload}. */
  boolean overloaded;

  /** The transmissions that were too slow. Each doubles the validity of the next. */
  private byte expiryCount;

  /** When half of the latest transmission's validity has passed. */
  private long validityMidpointNanos;

  Response.@Nullable Refused lastOverload;
  @Nullable Response finalResponse;

  private final Consumer<Response> callback;
  private Request request;
  private @Nullable List<RecordBatch> mergedBatches;
  private int callCount = 1;
  private int costBytes;
  private long endSequence;

  PendingRequest(
      RequestPipeline pipeline,
      IncarnationBinder binder,
      Request request,
      Caller caller,
      Consumer<Response> callback,
      long startNanos,
      long timeoutNanos) {
    this.pipeline = pipeline;
    this.bound = IncarnationBinder.needsBinding(request);
    this.request = bound ? binder.bindCommand((IncarnationCommand) request) : request;
    this.caller = caller;
    this.callback = callback;
    this.startNanos = startNanos;
    this.deadlineNanos =
        startNanos
            + (caller.deadlineNanos() == Caller.UNSET
                ? timeoutNanos
                : Math.min(timeoutNanos, caller.deadlineNanos() - startNanos));
    this.costBytes = WireProtocol.getCostBytes(request);
    if (request instanceof Command.Append append) {
      endSequence = append.sequence() + append.records().getRecordCount();
    }
  }

  /**
   * Extends an append that was never sent. Both must have one callback, so that an invalid record
   * from one caller cannot get another caller's records refused.
   */
  boolean tryMergeAppend(Command.Append next, Consumer<Response> nextCallback) {
    if (sent
        || maybeApplied
        || finalResponse != null
        || callback != nextCallback
        || !(request instanceof Command.Append append)
        || next.sequence() != endSequence
        || costBytes + next.records().getSizeBytes() > MAX_MERGED_BYTES
        || !next.attempt().equals(append.attempt())) {
      return false;
    }
    if (mergedBatches == null) {
      mergedBatches = new ArrayList<>();
      mergedBatches.add(append.records());
    }
    mergedBatches.add(next.records());
    endSequence += next.records().getRecordCount();
    costBytes += next.records().getSizeBytes();
    callCount++;
    return true;
  }

  /** Returns whether waiting for more records could at least double this append. */
  boolean isSmallAppend() {
    return request instanceof Command.Append && costBytes <= MAX_MERGED_BYTES / 2;
  }

  void restartTimeouts(long nowNanos) {
    deadlineNanos += nowNanos - startNanos;
    startNanos = nowNanos;
  }

  /** A request that waits in a queue is not late while the queue advances. */
  void deferTimeouts(long queueProgressNanos) {
    if (!dispatched && queueProgressNanos - startNanos > 0) {
      restartTimeouts(queueProgressNanos);
    }
  }

  /** Returns the request, which may lack the records of merged appends. */
  Request getRequest() {
    return request;
  }

  Request buildRequest() {
    if (mergedBatches != null) {
      Command.Append first = (Command.Append) request;
      request =
          new Command.Append(first.attempt(), first.sequence(), RecordBatch.concat(mergedBatches));
      mergedBatches = null;
    }
    return isLookup() ? IncarnationBinder.stripPayload(request) : request;
  }

  long getIssuedNanos() {
    return caller.issuedNanos() == Caller.UNSET ? startNanos : caller.issuedNanos();
  }

  /**
   * Doubles the validity, unless the refusal was too prompt for a slow transfer. The end of its
   * term also expires a transmission, and a longer validity would only delay a later failure.
   */
  void recordExpiry(long nowNanos) {
    if (nowNanos - validityMidpointNanos >= 0 && expiryCount < MAX_DOUBLINGS) {
      expiryCount++;
    }
  }

  boolean sendsIssueTime(long nowNanos) {
    if (request instanceof Command.Append) {
      return nowNanos - getIssuedNanos() >= MIN_APPEND_AGE_NANOS;
    }
    return caller.issuedNanos() != Caller.UNSET || !(request instanceof Query.Describe);
  }

  String describeRequest() {
    return LogLabels.describeRequest(request);
  }

  /**
   * Returns whether this is a reader's request whose response may be arriving now, or waiting
   * behind a page. After a timeout, its repetition would wait behind that page and time out too.
   */
  boolean mayBeReceivingPage() {
    return (request instanceof Query || isTtlRenewal())
        && sent
        && connection != null
        && connection.isReceivingFrame();
  }

  boolean isTtlRenewal() {
    return request instanceof Command.RenewTtl;
  }

  boolean isAttemptCommand() {
    return request instanceof Command.AttemptCommand;
  }

  /** Returns whether the leader runs the command in steps, between which others could run. */
  boolean hasSeveralSteps() {
    return request instanceof Command.Seed || request instanceof Command.Supersede;
  }

  boolean isOpen() {
    return request instanceof Command.Open;
  }

  /** Returns whether this request cannot succeed before {@code other} has. */
  boolean dependsOn(PendingRequest other) {
    return other.request instanceof Command.Open open
        && request instanceof Command.AttemptCommand command
        && !(command instanceof Command.Abort)
        && command.attempt().equals(open.attempt());
  }

  /** Returns whether this is a prepare, and {@code other} an abort of the same attempt. */
  boolean isPrepareAbortedBy(PendingRequest other) {
    return request instanceof Command.Prepare prepare
        && other.request instanceof Command.Abort abort
        && abort.attempt().equals(prepare.attempt());
  }

  /** Returns whether the command only asks for the stream's incarnation, and so has no effect. */
  boolean isLookup() {
    return request instanceof IncarnationCommand command
        && command.incarnation() == IncarnationCommand.UNKNOWN;
  }

  /**
   * Returns the validity of a transmission at {@code nowNanos}, behind {@code queuedBytes}.
   *
   * <p>A command that fails before its timeout waits for its validity to end, so that is short.
   * Only a plain command names a term: it cannot always be resent, and must fail promptly after an
   * election.
   */
  @Nullable Validity chooseValidity(
      long nowNanos, long queuedBytes, Topology topology, ChannelRole role) {
    if (request instanceof Command.Append
        || !(request instanceof Command)
        || isTtlRenewal()
        || isLookup()) {
      return null;
    }
    if (hasSeveralSteps() || role == ChannelRole.RELAY) {
      return new Validity(deadlineNanos, caller.term());
    }
    long durationNanos =
        (VALIDITY_NANOS << expiryCount) + NANOS_PER_BYTE * (queuedBytes + costBytes);
    validityMidpointNanos = nowNanos + durationNanos / 2;
    return new Validity(
        nowNanos + Math.min(durationNanos, deadlineNanos - nowNanos),
        request instanceof IncarnationCommand
            ? topology.findTerm(pipeline.getRoutingHash())
            : null);
  }

  /** Records that the last transmission may have taken effect. */
  void markMaybeApplied() {
    maybeApplied |= !isLookup();
  }

  /** Records that the last transmission may also take effect later. */
  void markUnanswered() {
    markMaybeApplied();
    if (validity != null) {
      copyValidity = copyValidity == null ? validity : copyValidity.mergeWith(validity);
    }
  }

  /** Returns whether a leader may still accept an unanswered copy, and otherwise forgets them. */
  boolean hasValidCopy(long nowNanos, Topology topology) {
    if (copyValidity != null
        && copyValidity.hasEnded(nowNanos, topology.findServingTerm(pipeline.getRoutingHash()))) {
      copyValidity = null;
    }
    return copyValidity != null;
  }

  /**
   * Returns whether an overload or a full disk that refused an earlier request would refuse this.
   */
  boolean addsData() {
    return isOpen() || request instanceof Command.Create || getPayloadBytes() > 0;
  }

  /** Returns the bytes of a plain append that a failover would leave without a result. */
  int getUnrepeatableBytes() {
    return request instanceof Command.PlainAppend append && append.producer() == null
        ? costBytes
        : 0;
  }

  /** Returns whether a second application has no further effect. */
  boolean isIdempotent() {
    if (isLookup()) {
      return true;
    }
    if (request instanceof Command.PlainAppend append) {
      return append.producer() != null;
    }
    // A repeated delete would report that the stream which it has deleted was not found.
    return !(bound && request instanceof Command.Delete);
  }

  /** Returns whether only the response to the current transmission can give a definite result. */
  boolean losesResultOnResend() {
    return sent && (!isIdempotent() || (request instanceof Command.Create && !isLookup()));
  }

  /** Changes the incarnation, unless the command may have taken effect in the previous one. */
  boolean tryRebind(long incarnation) {
    if (maybeApplied) {
      return false;
    }
    request = ((IncarnationCommand) request).withIncarnation(incarnation);
    return true;
  }

  /** Takes over the incarnation that the leader has named for the append before this one. */
  void rebindLike(PendingRequest previous) {
    if (bound
        && previous.bound
        && request instanceof Command.PlainAppend
        && previous.request instanceof Command.PlainAppend earlier
        && caller.guard().findRefusal() == null) {
      boolean unused = tryRebind(earlier.incarnation());
    }
  }

  /**
   * Returns whether another copy of the request may have had a lasting effect, or may yet have one,
   * although the leader refused this copy with {@code code}.
   */
  boolean mayTakeEffectDespite(ErrorCode code) {
    if (request instanceof Command.Commit || request instanceof Command.Abort) {
      // The other codes report the attempt's state, which includes the effects of all copies.
      return switch (code) {
        case STREAM_NOT_FOUND, NOT_OPEN, FORBIDDEN, UNAUTHENTICATED -> true;
        default -> false;
      };
    }
    // A refused open, append or prepare fails its attempt, unless the commit is already queued.
    // RequestQueue handles that case.
    // A producer's position only rises, so a gap shows that no copy has been applied.
    return request instanceof IncarnationCommand && code != ErrorCode.SEQUENCE_GAP;
  }

  /** Returns whether {@code response} reports an existing stream that a lost copy may have made. */
  boolean isAmbiguousCreate(Response response) {
    return maybeApplied
        && request instanceof Command.Create
        && response instanceof Response.Written written
        && written.duplicate();
  }

  /**
   * Forgets the unanswered copies of a create if {@code existing} has their incarnation or a later
   * one. They have no effect while that stream exists, and are refused after its deletion.
   */
  void forgetCopiesFencedBy(Response.Written existing) {
    if (request instanceof Command.Create create
        && create.incarnation() != IncarnationCommand.ANY
        && existing.stream().incarnation() >= create.incarnation()) {
      copyValidity = null;
    }
  }

  /** Only {@code UNAVAILABLE} admits that an earlier transmission may have taken effect. */
  Response.Refused qualifyFailure(Response.Refused refusal) {
    return maybeApplied
            && (refusal.code() != ErrorCode.UNAVAILABLE
                || WireProtocol.PREDECESSOR_DEFERRED.equals(refusal)
                || WireProtocol.TRANSMISSION_EXPIRED.equals(refusal))
        ? new Response.Refused(
            ErrorCode.UNAVAILABLE,
            "the result is unknown after " + refusal.code() + ": " + refusal.detail())
        : refusal;
  }

  int getCostBytes() {
    return costBytes;
  }

  int getPayloadBytes() {
    return request instanceof Command.Append ? costBytes : WireProtocol.getPayloadBytes(request);
  }

  long getEndSequence() {
    return endSequence;
  }

  /** Passes the final response to the callback, once for each merged call. */
  void invokeCallback(EventLoop loop) {
    for (int i = 0; i < callCount; i++) {
      RoutingChannel.invokeCallback(loop, callback, requireNonNull(finalResponse));
    }
  }
}
