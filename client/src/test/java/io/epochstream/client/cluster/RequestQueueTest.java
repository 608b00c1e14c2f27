package io.epochstream.client.cluster;

import static io.epochstream.client.cluster.TestMessages.APPEND;
import static io.epochstream.client.cluster.TestMessages.APPENDED;
import static io.epochstream.client.cluster.TestMessages.createRefusal;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Response;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class RequestQueueTest {
  private static final Response.Refused STORAGE_FULL = createRefusal(ErrorCode.STORAGE_FULL);
  private static final Response.Refused NOT_OPEN = createRefusal(ErrorCode.NOT_OPEN);

  private final RequestQueue queue = new RequestQueue();
  private final List<Response> finalRefusals = new ArrayList<>();
  private final PendingRequest first = addRequest();
  private final PendingRequest second = addRequest();

  @Test
  void holdsRefusalUntilEarlierRequestsHaveFinished() {
    second.heldRefusal = NOT_OPEN;
    assertThat(removeFinishedRequests()).isFalse();
    assertThat(finalRefusals).isEmpty();

    first.finalResponse = APPENDED;
    assertThat(removeFinishedRequests()).isTrue();
    assertThat(finalRefusals).containsExactly(NOT_OPEN);
    assertThat(queue.isEmpty()).isTrue();
    assertThat(queue.peekLast()).isNull();
  }

  @Test
  void keepsEverythingFromTheFirstUnfinishedRequestInOrder() {
    PendingRequest third = addRequest();
    first.finalResponse = APPENDED;
    third.finalResponse = APPENDED;
    removeFinishedRequests();
    PendingRequest fourth = addRequest();
    assertThat(queue).containsExactly(second, third, fourth);
  }

  @ParameterizedTest
  @EnumSource(names = {"NOT_OPEN", "STREAM_NOT_FOUND", "SEQUENCE_GAP", "NOT_PREPARED"})
  void reportsPredecessorFailureInsteadOfItsConsequence(ErrorCode code) {
    second.heldRefusal = createRefusal(code);
    failFirstRequest();
    removeFinishedRequests();
    assertThat(finalRefusals).containsExactly(STORAGE_FULL);
  }

  @Test
  void keepsRefusalThatNoMissingPredecessorExplains() {
    second.heldRefusal = createRefusal(ErrorCode.FENCED);
    failFirstRequest();
    removeFinishedRequests();
    assertThat(finalRefusals).containsExactly(second.heldRefusal);
  }

  @Test
  void requestQueuedAfterFailureDoesNotInheritIt() {
    failFirstRequest();
    second.heldRefusal = NOT_OPEN;
    addRequest().heldRefusal = NOT_OPEN;
    removeFinishedRequests();
    assertThat(finalRefusals).containsExactly(STORAGE_FULL, NOT_OPEN);
  }

  @Test
  void inheritedFailureIsUnavailableIfRequestMayHaveBeenApplied() {
    second.heldRefusal = NOT_OPEN;
    second.maybeApplied = true;
    failFirstRequest();
    removeFinishedRequests();
    assertThat(finalRefusals)
        .map(TestMessages::getErrorCode)
        .containsExactly(ErrorCode.UNAVAILABLE);
  }

  private PendingRequest addRequest() {
    PendingRequest request =
        new PendingRequest(
            /* pipeline= */ null,
            new IncarnationBinder(),
            APPEND,
            Caller.DEFAULT,
            unused -> {},
            0,
            1);
    queue.addRequest(request);
    return request;
  }

  private void failFirstRequest() {
    first.finalResponse = STORAGE_FULL;
    queue.recordFailure(STORAGE_FULL);
  }

  private boolean removeFinishedRequests() {
    return queue.removeFinishedRequests((request, refusal) -> finalRefusals.add(refusal));
  }
}
