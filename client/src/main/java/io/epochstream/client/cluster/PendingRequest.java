package io.epochstream.client.cluster;

import static io.epochstream.protocol.wire.WireProtocol.MAX_MERGED_BYTES;
import static java.util.Objects.requireNonNull;

import io.epochstream.protocol.Command;
import io.epochstream.protocol.Command.IncarnationCommand;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.PlainProducer;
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

  final RequestPipeline pipeline;
  final long issuedNanos;
  long startNanos;

  /** Whether the {@link IncarnationBinder} chooses the command's incarnation. */
  final boolean bound;

  final Caller caller;

  /** The link of the {@link RequestQueue}. */
  @Nullable PendingRequest nextInQueue;

  // The current transmission, which NodeConnection maintains.
  @Nullable NodeConnection connection;
  long id;
  boolean sent;

  /** Whether the request is among the {@link HeldAppends} of its connection, and has no id yet. */
  boolean held;

  /** Whether the request has ever left its pipeline for a connection. */
  boolean dispatched;

  /** Whether the node of the current transmission is to forward it to the leader. */
  boolean forwarded;

  // The resend state, which RequestPipeline and ResponseHandler maintain.
  long deadlineNanos;
  boolean maybeApplied;
  Response.@Nullable Refused heldRefusal;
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
    this.issuedNanos = caller.issuedNanos() == Caller.UNSET ? startNanos : caller.issuedNanos();
    this.callback = callback;
    this.startNanos = startNanos;
    this.deadlineNanos = startNanos + timeoutNanos;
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

  boolean sendsIssueTime(long nowNanos) {
    if (request instanceof Command.Append) {
      return nowNanos - issuedNanos >= MIN_APPEND_AGE_NANOS;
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

  /** Returns whether the command only asks for the stream's incarnation, and so has no effect. */
  private boolean isLookup() {
    return request instanceof IncarnationCommand command
        && command.incarnation() == IncarnationCommand.UNKNOWN;
  }

  /** Records that a transmission has no definite answer. */
  void markUnanswered() {
    maybeApplied |= !isLookup();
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

  /**
   * Returns whether this request may be sent while {@code previous} is unanswered. A leader may
   * refuse {@code previous} temporarily and accept this one, so their order needs an epoch or a
   * sequence that the leader checks.
   *
   * @param independentCallers whether plain appends have no order, because each has its own caller
   */
  boolean mayFollow(PendingRequest previous, boolean independentCallers) {
    if (previous.request instanceof Command.PlainAppend first
        && request instanceof Command.PlainAppend second) {
      return first.incarnation() == second.incarnation()
          && (independentCallers || areConsecutive(first.producer(), second.producer()));
    }
    return previous.request instanceof Command.AttemptCommand
        && request instanceof Command.AttemptCommand;
  }

  private static boolean areConsecutive(
      @Nullable PlainProducer first, @Nullable PlainProducer second) {
    return first != null
        && new PlainProducer(first.id(), first.epoch(), first.sequence() + 1).equals(second);
  }

  /** Changes the incarnation, unless the command may have taken effect in the previous one. */
  boolean tryRebind(long incarnation) {
    if (maybeApplied) {
      return false;
    }
    request = ((IncarnationCommand) request).withIncarnation(incarnation);
    return true;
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
    return request instanceof IncarnationCommand;
  }

  /** Returns whether {@code response} reports an existing stream that a lost copy may have made. */
  boolean isAmbiguousCreate(Response response) {
    return maybeApplied
        && request instanceof Command.Create
        && response instanceof Response.Written written
        && written.duplicate();
  }

  /** Only {@code UNAVAILABLE} admits that an earlier transmission may have taken effect. */
  Response.Refused qualifyFailure(Response.Refused refusal) {
    return maybeApplied && refusal.code() != ErrorCode.UNAVAILABLE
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
