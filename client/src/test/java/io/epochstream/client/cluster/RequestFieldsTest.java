package io.epochstream.client.cluster;

import static io.epochstream.client.cluster.TestMessages.OPEN;
import static io.epochstream.client.cluster.TestMessages.createOpen;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.PlainProducer;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Request;
import io.epochstream.protocol.ScanCursor;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class RequestFieldsTest {
  private static final Epoch EPOCH = new Epoch(1, 1, 1);
  private static final RecordBatch RECORDS = RecordBatch.ofStrings("1");

  private final ScriptedShard shard = new ScriptedShard(ChannelOptions.DEFAULT);

  /** Returns one request for each mandatory string field, with {@code text} in that field. */
  private static Stream<Request> createRequestsWithText(String text) {
    return Stream.of(
        createOpen(text),
        new Command.Open(OPEN.attempt(), 1, List.of(), 0, text, ""),
        new Command.Open(OPEN.attempt(), 1, List.of(), 0, "text/plain", text),
        new Command.Append(new AttemptId(text, "p", EPOCH, "w"), 0, RECORDS),
        new Command.Commit(new AttemptId("s", text, EPOCH, "w")),
        new Command.Abort(new AttemptId("s", "p", EPOCH, text), 0),
        new Command.Close("s", 1, text),
        new Command.Delete(text, 1),
        new Command.Create("s", text, Expiry.NEVER, RECORDS, false),
        new Command.PlainAppend("s", text, RecordBatch.EMPTY, true, null, null),
        new Command.PlainAppend("s", "a/b", RECORDS, false, null, new PlainProducer(text, 0, 0)),
        new Query.Describe(text),
        new Query.ReadStaged("s", 1, text, EPOCH, 0, 1),
        new Query.ListAttempts(ScanCursor.START, true, true, 0, 1, text, false),
        new Query.ListStreams(ScanCursor.START, text, true, 0, 1),
        new Query.ListStreams(new ScanCursor(0, text), "", true, 0, 1));
  }

  static Stream<Request> createInvalidRequests() {
    return Stream.of(
            createRequestsWithText("agent-\uD83D"),
            createRequestsWithText("\uDD16\uD83E"),
            createRequestsWithText(null),
            Stream.<Request>of(
                new Command.PlainAppend("s", "a/b", RECORDS, false, "\uD83Dx", null),
                new Command.PlainAppend("s", "a/b", null, false, null, null),
                new Command.Create("s", "a/b", null, RECORDS, false),
                new Command.Create("s", "a/b", Expiry.NEVER, null, false),
                new Command.Append(OPEN.attempt(), 0, null),
                new Command.Commit(null),
                new Command.Commit(new AttemptId("s", "p", null, "w")),
                new Command.Open(OPEN.attempt(), 1, null, 0, "a/b", ""),
                new Command.Open(OPEN.attempt(), 1, Arrays.asList(0L, null), 0, "a/b", ""),
                new Query.ReadStaged("s", 1, "p", null, 0, 1),
                new Query.ListStreams(null, "", true, 0, 1),
                new Query.ListTailed(ScanCursor.START, null, 0, 1)))
        .flatMap(requests -> requests);
  }

  @ParameterizedTest(name = "{index}")
  @MethodSource("createInvalidRequests")
  void refusesUnencodableRequestAndSendsTheNextOne(Request request) {
    shard.sendRequests(request, OPEN);
    assertThat(shard.results)
        .map(TestMessages::getErrorCode)
        .containsExactly(ErrorCode.INVALID_REQUEST);
    assertThat(shard.getLeader().getUnansweredRequests()).containsExactly(OPEN);
  }

  @Test
  void acceptsSurrogatePairs() {
    shard.sendRequests(createRequestsWithText("agent-\uD83E\uDD16").toArray(Request[]::new));
    assertThat(shard.results).isEmpty();
  }
}
