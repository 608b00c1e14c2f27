package io.epochstream.testkit.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.client.AsyncClient;
import io.epochstream.client.Outcome;
import io.epochstream.client.OutcomeSource;
import io.epochstream.client.cluster.ChannelOptions;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.AttemptInfo;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.ScanCursor;
import io.epochstream.protocol.StreamHash;
import io.epochstream.resolver.Resolver;
import io.epochstream.resolver.ResolverOptions;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ResolverTest implements OutcomeSource {
  private final ScriptedCluster cluster = new ScriptedCluster(1);
  private final AsyncClient client = cluster.createClient(ChannelOptions.DEFAULT, this, 1000);
  private int endReasonQueryCount;

  @Override
  public Outcome getOutcome(AttemptInfo attempt) {
    return Outcome.valueOf(attempt.reference());
  }

  @Override
  public Optional<String> getEndReason(String stream, String reference) {
    endReasonQueryCount++;
    return reference.startsWith("run-of-ended") ? Optional.of("terminated") : Optional.empty();
  }

  @Test
  void deliversOnlyDecidedOutcomesAndClosesOnlyEndedWorkflows() {
    List<AttemptInfo> attempts =
        List.of(
            createAttempt("a", Outcome.COMPLETED),
            createAttempt("ended", Outcome.FAILED),
            createAttempt("c", Outcome.RUNNING),
            createAttempt("d", Outcome.UNKNOWN));
    cluster.script =
        request ->
            request instanceof Query.ListAttempts list
                ? new Response.AttemptPage(list.includePrepared() ? attempts : List.of(), null)
                : null;
    try (Resolver resolver =
        Resolver.start(client, ResolverOptions.DEFAULT.withSweep(Duration.ofMinutes(1), 0))) {
      cluster.runForMillis(500);
    }
    cluster.runForMillis(5000);
    assertThat(cluster.getRequests(Command.class))
        .containsExactly(
            new Command.Commit(attempts.get(0).id()),
            new Command.Abort(attempts.get(1).id(), 0),
            new Command.Close("ended", 7, "terminated"));
  }

  @Test
  void unresponsiveHashRangeDoesNotBlockLaterRanges() {
    AttemptInfo attempt = createAttempt("a", Outcome.COMPLETED);
    cluster.script =
        request -> {
          if (request instanceof Query.ListAttempts list) {
            return list.cursor().hash() < StreamHash.END / 4
                ? ScriptedCluster.NO_RESPONSE
                : new Response.AttemptPage(List.of(attempt), null);
          }
          return null;
        };
    Resolver.start(client, ResolverOptions.DEFAULT.withSweep(Duration.ofMinutes(1), 0));
    cluster.runForMillis(10_000);
    assertThat(cluster.requests).contains(new Command.Commit(attempt.id()));
  }

  @ParameterizedTest
  @CsvSource({"UNAVAILABLE, 3", "FORBIDDEN, 1"})
  void closeOfAnUnlistedAttemptIsRepeatedOnlyAfterARetryableRefusal(
      ErrorCode code, int expectedCloseCount) {
    cluster.script =
        request -> {
          if (request instanceof Query.ListAttempts list) {
            boolean isListed =
                list.includePrepared() && cluster.getRequests(Command.Abort.class).isEmpty();
            return new Response.AttemptPage(
                isListed ? List.of(createAttempt("ended", Outcome.FAILED)) : List.of(), null);
          }
          return request instanceof Command.Close && endReasonQueryCount < 3
              ? new Response.Refused(code, "injected")
              : null;
        };
    Resolver.start(client, ResolverOptions.DEFAULT.withSweep(Duration.ofMinutes(1), 0));
    cluster.runForMillis(100_000);
    assertThat(endReasonQueryCount).isEqualTo(expectedCloseCount);
  }

  @Test
  void sweepClosesIdleStreamsAtTheConfiguredRate() {
    int streamCount = 110;
    cluster.script =
        request -> {
          if (request instanceof Query.ListStreams list) {
            long end = Math.min(streamCount, list.cursor().hash() + list.limit());
            return new Response.StreamPage(
                LongStream.range(list.cursor().hash(), end)
                    .mapToObj(
                        i -> ScriptedCluster.createStreamInfo((i % 2 == 0 ? "ended" : "live") + i))
                    .toList(),
                end < streamCount ? new ScanCursor(end, "") : null);
          }
          return request instanceof Query.ListAttempts
              ? new Response.AttemptPage(List.of(), null)
              : null;
        };
    Resolver.start(client, ResolverOptions.DEFAULT.withSweep(Duration.ofMinutes(1), 20));
    cluster.runForMillis(3000);
    assertThat(endReasonQueryCount).isBetween(50, 63);
    cluster.runForMillis(10_000);
    assertThat(endReasonQueryCount).isEqualTo(streamCount);
    assertThat(cluster.getRequests(Command.Close.class))
        .hasSize(streamCount / 2)
        .allMatch(close -> close.stream().startsWith("ended"));
  }

  private static AttemptInfo createAttempt(String stream, Outcome outcome) {
    return new AttemptInfo(
        new AttemptId(stream, "workflow", new Epoch(1, 1, 1), "w"),
        true,
        outcome.name(),
        1,
        1,
        5000);
  }
}
