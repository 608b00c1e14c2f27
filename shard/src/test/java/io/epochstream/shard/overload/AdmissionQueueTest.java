package io.epochstream.shard.overload;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Request;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.wire.WireProtocol;
import io.epochstream.shard.request.RequestContext;
import io.epochstream.testsupport.ManualLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class AdmissionQueueTest {
  private static final long SMALL_BYTES = 400;

  private final ManualLoop loop = new ManualLoop();
  private final List<String> startedStreams = new ArrayList<>();
  private final List<Response> responses = new ArrayList<>();
  private Response.Refused refusal = new Response.Refused(ErrorCode.OVERLOADED, "no memory");
  private Response.@Nullable Refused orderRefusal;
  private int capacity;
  private int refusalCount;
  private final AdmissionQueue queue =
      new AdmissionQueue(loop, this::checkAdmission, () -> refusalCount++);

  @Test
  void resentOpenPassesYoungerOnes() {
    holdOpen("first", /* ageMs= */ 0);
    holdOpen("second", /* ageMs= */ 0);
    runMillis(50);
    holdOpen("resent", /* ageMs= */ 500);

    capacity = 2;
    runMillis(10);

    assertThat(startedStreams).containsExactly("resent", "first");
    assertThat(responses).isEmpty();
  }

  @Test
  void openWithoutCapacityIsRefusedAfterItsOwnHoldTime() {
    holdOpen("early", /* ageMs= */ 0);
    runMillis(100);
    holdOpen("resent", /* ageMs= */ 500);

    runMillis(95);
    assertThat(responses).isEmpty();
    runMillis(10);
    assertThat(responses).containsExactly(refusal);

    capacity = 2;
    runMillis(300);
    assertThat(startedStreams).containsExactly("resent");
    assertThat(refusalCount).isEqualTo(1);
    assertThat(queue.hasRequestBefore(createOpen("new"), 0)).isFalse();
  }

  @Test
  void recordsPassOlderOpensAndOutcomesPassBoth() {
    holdOpen("open", /* ageMs= */ 500);
    assertThat(queue.hasRequestBefore(createOpen("new"), 0)).isTrue();
    assertThat(queue.hasRequestBefore(createAppend("new"), 0)).isFalse();

    assertThat(tryHoldCommand(createAppend("append"), SMALL_BYTES, createContext(0))).isTrue();
    assertThat(queue.hasRequestBefore(createAppend("new"), 0)).isTrue();
    assertThat(queue.hasRequestBefore(new Command.Commit(createAttempt("new")), 0)).isFalse();

    capacity = 2;
    runMillis(10);
    assertThat(startedStreams).containsExactly("append", "open");
  }

  @Test
  void heldBytesAreBounded() {
    assertThat(tryHoldCommand(createAppend("first"), 5 << 20, createContext(0))).isTrue();
    assertThat(tryHoldCommand(createAppend("second"), 5 << 20, createContext(0))).isFalse();

    capacity = 1;
    runMillis(10);
    assertThat(tryHoldCommand(createAppend("second"), 5 << 20, createContext(0))).isTrue();
  }

  @Test
  void commandThatItsSuccessorsCouldOvertakeIsNotHeld() {
    assertThat(tryHoldCommand(createOpen("first"), SMALL_BYTES, RequestContext.IMMEDIATE))
        .isFalse();
  }

  @Test
  void commandWhosePredecessorWasDeferredMeanwhileDoesNotStart() {
    holdOpen("first", /* ageMs= */ 0);

    orderRefusal = WireProtocol.PREDECESSOR_DEFERRED;
    capacity = 1;
    runMillis(10);

    assertThat(responses).containsExactly(WireProtocol.PREDECESSOR_DEFERRED);
    assertThat(startedStreams).isEmpty();
  }

  @Test
  void fullDiskEndsTheWait() {
    holdOpen("first", /* ageMs= */ 0);
    holdOpen("second", /* ageMs= */ 0);

    refusal = new Response.Refused(ErrorCode.STORAGE_FULL, "no space");
    runMillis(10);

    assertThat(responses).containsExactly(refusal, refusal);
  }

  @Test
  void closedQueueAnswersEachOpenOnce() {
    holdOpen("first", /* ageMs= */ 0);

    queue.close();
    capacity = 1;
    runMillis(300);

    assertThat(responses).containsExactly(new Response.NotLeader(false));
    assertThat(startedStreams).isEmpty();
  }

  private Response.@Nullable Refused checkAdmission(Request request) {
    if (capacity == 0) {
      return refusal;
    }
    capacity--;
    return null;
  }

  private static AttemptId createAttempt(String stream) {
    return new AttemptId(stream, "workflow", new Epoch(1, 1, 1), "writer");
  }

  private static Command createOpen(String stream) {
    return new Command.Open(createAttempt(stream), 1, List.of(), 0, "text/plain", "");
  }

  private static Command createAppend(String stream) {
    return new Command.Append(createAttempt(stream), 0, RecordBatch.ofStrings("a"));
  }

  private void holdOpen(String stream, long ageMs) {
    assertThat(tryHoldCommand(createOpen(stream), SMALL_BYTES, createContext(ageMs))).isTrue();
  }

  private boolean tryHoldCommand(Command command, long sizeBytes, RequestContext context) {
    return queue.tryHoldRequest(
        command, sizeBytes, context, () -> startedStreams.add(command.stream()), responses::add);
  }

  private RequestContext createContext(long ageMs) {
    return new RequestContext() {
      @Override
      public long getAgeNanos(long nowNanos) {
        return Duration.ofMillis(ageMs).toNanos();
      }

      @Override
      public Response.@Nullable Refused findOrderRefusal() {
        return orderRefusal;
      }

      @Override
      public boolean tryDeferSuccessors() {
        return true;
      }
    };
  }

  private void runMillis(int durationMs) {
    for (int i = 0; i < durationMs; i++) {
      loop.advanceTime(Duration.ofMillis(1));
    }
  }
}
