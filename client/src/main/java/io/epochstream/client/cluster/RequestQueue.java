package io.epochstream.client.cluster;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.AbstractSequentialIterator;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Response;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/**
 * The requests of one {@link RequestPipeline} in call order. It decides when a refusal is final.
 *
 * <p>A leader may reject an {@code open} and accept the pipelined append behind it, which it then
 * refuses as {@code NOT_OPEN}. So a success is final at once, but a refusal is final only when
 * every earlier request has its final response.
 *
 * <p>Most appends create a queue, so it links the requests instead of allocating an array.
 */
final class RequestQueue implements Iterable<PendingRequest> {
  /** Receives each held refusal when it becomes final. */
  interface Listener {
    void completeRequest(PendingRequest request, Response response);
  }

  private @Nullable PendingRequest first;
  private @Nullable PendingRequest last;
  private int requestCount;

  /** The retryable refusal that ended a request, which may explain the refusals behind it. */
  private Response.@Nullable Refused predecessorFailure;

  /** The number of requests, from the first, that may inherit {@link #predecessorFailure}. */
  private int successorCount;

  /** The attempts of the queued commits. Null until {@link #hasCommit} first needs it. */
  private @Nullable Multiset<AttemptId> committingAttempts;

  boolean isEmpty() {
    return first == null;
  }

  PendingRequest getFirst() {
    return requireNonNull(first);
  }

  @Nullable PendingRequest peekLast() {
    return last;
  }

  void addRequest(PendingRequest request) {
    if (last == null) {
      first = request;
    } else {
      last.nextInQueue = request;
    }
    last = request;
    requestCount++;
    indexCommit(request);
  }

  boolean hasCommit(AttemptId attempt) {
    if (committingAttempts == null) {
      committingAttempts = HashMultiset.create();
      forEach(this::indexCommit);
    }
    return committingAttempts.contains(attempt);
  }

  private void indexCommit(PendingRequest request) {
    if (committingAttempts != null && request.getRequest() instanceof Command.Commit commit) {
      committingAttempts.add(commit.attempt());
    }
  }

  /**
   * Records that a request ended with {@code failure}. A request that is queued now reports the
   * same failure if the leader refuses it because a predecessor is missing.
   */
  void recordFailure(Response.Refused failure) {
    predecessorFailure = failure;
    successorCount = requestCount;
  }

  /**
   * Removes the leading requests that have a final response or a held refusal, and returns whether
   * there were any.
   */
  boolean removeFinishedRequests(Listener listener) {
    int initialCount = requestCount;
    while (first != null) {
      PendingRequest request = first;
      if (request.finalResponse == null) {
        if (request.heldRefusal == null) {
          break;
        }
        listener.completeRequest(request, chooseRefusal(request, request.heldRefusal));
      }
      if (committingAttempts != null && request.getRequest() instanceof Command.Commit commit) {
        committingAttempts.remove(commit.attempt());
      }
      first = request.nextInQueue;
      request.nextInQueue = null;
      requestCount--;
      successorCount = Math.max(0, successorCount - 1);
    }
    if (first == null) {
      last = null;
    }
    return requestCount < initialCount;
  }

  private Response.Refused chooseRefusal(PendingRequest request, Response.Refused ownRefusal) {
    if (successorCount > 0 && indicatesMissingPredecessor(ownRefusal.code())) {
      return request.qualifyFailure(requireNonNull(predecessorFailure));
    }
    return request.mayTakeEffectDespite(ownRefusal.code()) || mayHaveCommitted(request)
        ? request.qualifyFailure(ownRefusal)
        : ownRefusal;
  }

  /**
   * Returns whether {@code request} is an open, append or prepare whose unanswered copy may have
   * applied together with its attempt's commit. The leader then refuses the resent copy.
   */
  private boolean mayHaveCommitted(PendingRequest request) {
    return request.maybeApplied
        && request.getRequest() instanceof Command.AttemptCommand command
        && !(command instanceof Command.Commit || command instanceof Command.Abort)
        && hasCommit(command.attempt());
  }

  private static boolean indicatesMissingPredecessor(ErrorCode code) {
    return switch (code) {
      case NOT_OPEN, STREAM_NOT_FOUND, SEQUENCE_GAP, NOT_PREPARED -> true;
      default -> false;
    };
  }

  @Override
  public Iterator<PendingRequest> iterator() {
    return new AbstractSequentialIterator<>(first) {
      @Override
      protected @Nullable PendingRequest computeNext(PendingRequest previous) {
        return previous.nextInQueue;
      }
    };
  }
}
