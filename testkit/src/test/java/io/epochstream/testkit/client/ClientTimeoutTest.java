package io.epochstream.testkit.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.client.AttemptListener;
import io.epochstream.client.AttemptSpec;
import io.epochstream.client.cluster.ChannelOptions;
import io.epochstream.client.tail.TailEvent;
import io.epochstream.client.tail.TailPosition;
import io.epochstream.client.tail.TailView;
import io.epochstream.protocol.AttemptInfo;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Response;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Flow;
import org.junit.jupiter.api.Test;

/** A writer and a reader fail at their own deadlines, whatever they wait for. */
class ClientTimeoutTest extends ChannelFixture {
  private static final List<AttemptInfo> PREDECESSORS =
      List.of(new AttemptInfo(ATTEMPT, true, "run", 1, 1, 0));

  @Test
  void prepareFailsWhileQueryForListedPredecessorBlocks() {
    cluster.script =
        request -> request instanceof Command.Open ? new Response.Opened(PREDECESSORS) : null;
    assertPrepareFailsAfter30Seconds("the OutcomeSource did not return within 30000 ms");
  }

  @Test
  void prepareFailsWhileQueryForInDoubtTaskBlocks() {
    cluster.script =
        request ->
            request instanceof Command.Prepare
                ? new Response.Refused(ErrorCode.IN_DOUBT, "scripted", PREDECESSORS, null, null)
                : null;
    assertPrepareFailsAfter30Seconds("IN_DOUBT");
  }

  @Test
  void prepareFailsWhileSlowQueriesForPredecessorsAddUp() {
    List<AttemptInfo> predecessors = Collections.nCopies(4, PREDECESSORS.get(0));
    cluster.script =
        request -> request instanceof Command.Open ? new Response.Opened(predecessors) : null;
    cluster.outcomeExecutor =
        call -> cluster.scheduler.schedule(Duration.ofSeconds(20).toNanos(), call);
    CompletableFuture<Void> prepared =
        cluster
            .createClient(ChannelOptions.DEFAULT)
            .openAttempt(
                AttemptSpec.builder("s", new Epoch(1, 2, 1), 5).build(), new AttemptListener() {})
            .prepare(false);
    cluster.runForMillis(29_900);
    assertThat(prepared).isNotDone();
    cluster.runForMillis(1200);
    assertThat(prepared)
        .failsWithin(Duration.ZERO)
        .withThrowableThat()
        .withMessageContaining("predecessors were not settled");
  }

  @Test
  void prepareWaitsForPredecessorsUntilLongerRequestTimeout() {
    List<AttemptInfo> predecessors = Collections.nCopies(7, PREDECESSORS.get(0));
    cluster.script =
        request -> request instanceof Command.Open ? new Response.Opened(predecessors) : null;
    cluster.outcomeExecutor =
        call -> cluster.scheduler.schedule(Duration.ofSeconds(20).toNanos(), call);
    CompletableFuture<Void> prepared =
        cluster
            .createClient(ChannelOptions.DEFAULT.withRequestTimeout(Duration.ofMinutes(2)))
            .openAttempt(
                AttemptSpec.builder("s", new Epoch(1, 2, 1), 5).build(), new AttemptListener() {})
            .prepare(false);
    cluster.runForMillis(119_900);
    assertThat(prepared).isNotDone();
    cluster.runForMillis(1200);
    assertThat(prepared)
        .failsWithin(Duration.ZERO)
        .withThrowableThat()
        .withMessageContaining("not settled within 121000 ms");
  }

  @Test
  void prepareOutlastsManyFastQueriesForPredecessors() {
    List<AttemptInfo> predecessors = Collections.nCopies(400, PREDECESSORS.get(0));
    cluster.script =
        request -> request instanceof Command.Open ? new Response.Opened(predecessors) : null;
    cluster.outcomeExecutor =
        call -> cluster.scheduler.schedule(Duration.ofMillis(150).toNanos(), call);
    CompletableFuture<Void> prepared =
        cluster
            .createClient(ChannelOptions.DEFAULT)
            .openAttempt(
                AttemptSpec.builder("s", new Epoch(1, 2, 1), 5).build(), new AttemptListener() {})
            .prepare(false);
    cluster.runForMillis(59_000);
    assertThat(prepared).isNotDone();
    cluster.runForMillis(3000);
    // The scripted open never reached the store, so this is its answer to the prepare.
    assertThat(prepared)
        .failsWithin(Duration.ZERO)
        .withThrowableThat()
        .withMessageContaining("NOT_OPEN");
  }

  private void assertPrepareFailsAfter30Seconds(String expectedMessage) {
    cluster.outcomeExecutor = blockedCall -> {};
    CompletableFuture<Void> prepared =
        cluster
            .createClient(ChannelOptions.DEFAULT)
            .openAttempt(
                AttemptSpec.builder("s", new Epoch(1, 2, 1), 5).build(), new AttemptListener() {})
            .prepare(false);
    cluster.runForMillis(29_900);
    assertThat(prepared).isNotDone();
    cluster.runForMillis(200);
    assertThat(prepared)
        .failsWithin(Duration.ZERO)
        .withThrowableThat()
        .withMessageContaining(expectedMessage);
  }

  @Test
  void readerDoesNotInheritTimeoutOfEarlierReader() {
    cluster.nodes.forEach(node -> node.process.setPaused(true));
    CompletableFuture<Void> earlier = startReader();
    cluster.runForMillis(4500);
    CompletableFuture<Void> later = startReader();
    cluster.runForMillis(4900);
    assertThat(earlier).isCompletedExceptionally();
    assertThat(later).isNotDone();
    cluster.runForMillis(200);
    assertThat(later).isCompletedExceptionally();
  }

  private CompletableFuture<Void> startReader() {
    CompletableFuture<Void> result = new CompletableFuture<>();
    client
        .createPublisher("s", TailView.COMMITTED, TailPosition.START)
        .subscribe(
            new Flow.Subscriber<TailEvent>() {
              @Override
              public void onSubscribe(Flow.Subscription subscription) {}

              @Override
              public void onNext(TailEvent event) {}

              @Override
              public void onError(Throwable error) {
                result.completeExceptionally(error);
              }

              @Override
              public void onComplete() {
                result.complete(null);
              }
            });
    return result;
  }
}
