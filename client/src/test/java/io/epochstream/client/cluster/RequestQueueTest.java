package io.epochstream.client.cluster;

import static io.epochstream.client.cluster.TestMessages.APPEND;
import static io.epochstream.client.cluster.TestMessages.APPENDED;
import static io.epochstream.client.cluster.TestMessages.createRefusal;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Response;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class RequestQueueTest {
  private static final Response.Refused STORAGE_FULL = createRefusal(ErrorCode.STORAGE_FULL);
  private static final Response.Refused NOT_OPEN = createRefusal(ErrorCode.NOT_OPEN);

  private final RequestQueue queue = new RequestQueue();
  private final PendingRequest first = addRequest();
  private final PendingRequest second = addRequest();

  @Test
  void keepsEverythingFromTheFirstUnfinishedRequestInOrder() {
    PendingRequest third = addRequest();
    first.finalResponse = APPENDED;
    third.finalResponse = APPENDED;
    queue.removeFinishedRequests();
    PendingRequest fourth = addRequest();
    assertThat(queue).containsExactly(second, third, fourth);
  }

  @ParameterizedTest
  @EnumSource(names = {"NOT_OPEN", "STREAM_NOT_FOUND", "SEQUENCE_GAP", "NOT_PREPARED"})
  void reportsPredecessorFailureInsteadOfItsConsequence(ErrorCode code) {
    failFirstRequest();

    assertThat(queue.chooseRefusal(second, createRefusal(code))).isEqualTo(STORAGE_FULL);
  }

  @Test
  void keepsRefusalThatNoMissingPredecessorExplains() {
    failFirstRequest();

    assertThat(queue.chooseRefusal(second, createRefusal(ErrorCode.FENCED)).code())
        .isEqualTo(ErrorCode.FENCED);
  }

  @Test
  void requestQueuedAfterFailureDoesNotInheritIt() {
    failFirstRequest();

    assertThat(queue.chooseRefusal(addRequest(), NOT_OPEN)).isEqualTo(NOT_OPEN);
    assertThat(queue.chooseRefusal(second, NOT_OPEN)).isEqualTo(STORAGE_FULL);
  }

  @Test
  void inheritedFailureIsUnavailableIfRequestMayHaveBeenApplied() {
    second.maybeApplied = true;
    failFirstRequest();

    assertThat(queue.chooseRefusal(second, NOT_OPEN).code()).isEqualTo(ErrorCode.UNAVAILABLE);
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
}
