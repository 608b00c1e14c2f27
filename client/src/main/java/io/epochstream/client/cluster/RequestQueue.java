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
 * The requests of one {@link RequestPipeline} in call order. It explains the refusal of one by the
 * others.
 *
 * <p>Most appends create a queue, so it links the requests instead of allocating an array.
 */
final class RequestQueue implements Iterable<PendingRequest> {

  private @Nullable PendingRequest first;
  private @Nullable PendingRequest last;

  /** May wrap around, so indexes are compared by their difference. */
  private int nextIndex;

  /** The retryable refusal that ended a request, which may explain the refusals behind it. */
  private Response.@Nullable Refused predecessorFailure;

  /** The requests with a lower index may inherit {@link #predecessorFailure}. */
  private int successorEndIndex;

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
    request.queueIndex = nextIndex++;
    indexCommit(request);
  }

  private boolean hasCommit(AttemptId attempt) {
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
    successorEndIndex = nextIndex;
  }

  /** Returns the latest failure that occurred while {@code request} was queued, or null. */
  Response.@Nullable Refused findInheritedFailure(PendingRequest request) {
    return request.queueIndex - successorEndIndex < 0 ? predecessorFailure : null;
  }

  /**
   * Removes the leading requests that have a final response, and returns whether there were any.
   */
  boolean removeFinishedRequests() {
    boolean hasRemoved = false;
    while (first != null && first.finalResponse != null) {
      PendingRequest request = first;
      if (committingAttempts != null && request.getRequest() instanceof Command.Commit commit) {
        committingAttempts.remove(commit.attempt());
      }
      first = request.nextInQueue;
      request.nextInQueue = null;
      hasRemoved = true;
    }
    if (first == null) {
      last = null;
    }
    return hasRemoved;
  }

  /** Returns what to report for {@code request}, which the leader has refused permanently. */
  Response.Refused chooseRefusal(PendingRequest request, Response.Refused ownRefusal) {
    Response.Refused inherited = findInheritedFailure(request);
    if (inherited != null && indicatesMissingPredecessor(ownRefusal.code())) {
      return request.qualifyFailure(inherited);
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

  static boolean indicatesMissingPredecessor(ErrorCode code) {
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
