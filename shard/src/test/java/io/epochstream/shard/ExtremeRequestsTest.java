package io.epochstream.shard;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.core.RequestValidator;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.Limits;
import io.epochstream.protocol.PlainProducer;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Request;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.ScanCursor;
import io.epochstream.protocol.StreamHash;
import io.epochstream.protocol.wire.RequestCodec;
import io.epochstream.shard.state.ReplicaSettings;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Sends boundary values through the codec and the validator into three replicas. */
class ExtremeRequestsTest {
  private static final int REQUEST_COUNT = 5_000;
  private static final int REQUEST_TYPE_COUNT = 16;
  private static final List<Long> EXTREME_NUMBERS =
      List.of(
          Long.MIN_VALUE,
          -2L,
          -1L,
          0L,
          1L,
          (long) Integer.MAX_VALUE,
          1L << 31,
          StreamHash.END - 1,
          StreamHash.END,
          Epoch.MAX_COMPONENT,
          1L << 62,
          Long.MAX_VALUE - TestShard.START_MS,
          Long.MAX_VALUE - 1,
          Long.MAX_VALUE);
  private static final List<String> EXTREME_STRINGS =
      List.of(
          "",
          " ",
          "\0",
          "a\0b",
          "\r\n",
          "%s%n",
          ";",
          "../",
          "-1",
          "9".repeat(30),
          "\uffff",
          "\ud800",
          "\udbff\udfff",
          "x".repeat(1024),
          "x".repeat(1025),
          "é".repeat(512),
          "[".repeat(20_000),
          "text/plain",
          "application/octet-stream");

  private final RequestValidator validator = new RequestValidator(Limits.DEFAULT);
  private TestShard shard;
  private AttemptId lastOpened = new AttemptId("a", "p", new Epoch(0, 0, 0), "w");

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("epochstream.shard.seeds", 20));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void everyValidRequestIsAnsweredAndReplicasKeepApplying(long seed) {
    shard = new TestShard(3, ReplicaSettings.DEFAULT, seed);
    Set<Class<?>> submittedTypes = new HashSet<>();
    for (int i = 0; i < REQUEST_COUNT; i++) {
      ByteBuf encoded = Unpooled.buffer();
      RequestCodec.writeRequest(encoded, createRequest());
      Request request = RequestCodec.readRequest(encoded);
      if (validator.validate(request) == null) {
        submittedTypes.add(request.getClass());
        Response response = shard.call(request);
        assertThat(response).as("%s", request).isNotInstanceOf(Response.NotLeader.class);
        if (request instanceof Command.Open open && !(response instanceof Response.Refused)) {
          lastOpened = open.attempt();
        }
      }
      if (i % 500 == 499) {
        shard.runFor(pickElement(List.of(1_000L, 100_000_000L)));
        shard.writeCheckpoints();
        shard.crashNode(shard.leaderIndex);
        shard.runUntilIdle();
      }
    }

    assertThat(submittedTypes).hasSize(REQUEST_TYPE_COUNT);
    shard.execute(
        new Command.Create("last", "text/plain", Expiry.NEVER, RecordBatch.ofStrings("1"), false));
    assertThat(shard.readStream("last", 100)).containsExactly("1");
    for (var node : shard.nodes) {
      assertThat(node.replica.getAppliedIndex()).isEqualTo(shard.log.size());
    }
  }

  private Request createRequest() {
    String stream = pickString(pickElement(List.of("a", "b")));
    String type = pickString("application/json");
    AttemptId fresh =
        new AttemptId(
            stream,
            pickString("p"),
            new Epoch(pickComponent(), pickComponent(), pickComponent()),
            pickString("w"));
    AttemptId attempt = drawRareFlag() ? fresh : lastOpened;
    ScanCursor cursor =
        new ScanCursor(drawRareFlag() ? StreamHash.hashName(stream) : pickLong(0), pickString(""));
    RecordBatch records =
        drawRareFlag()
            ? RecordBatch.EMPTY
            : RecordBatch.of(List.of(pickString("1").getBytes(UTF_8)));
    long position = pickLong(shard.random.nextInt(2));
    return switch (shard.random.nextInt(REQUEST_TYPE_COUNT)) {
      case 0 ->
          new Command.Open(
              fresh,
              pickLong(shard.nowMs + 60_000 + shard.log.size()),
              drawRareFlag() ? List.of(pickLong(0), pickLong(0)) : List.of(),
              pickLong(0),
              type,
              pickString(""));
      case 1 -> new Command.Append(attempt, position, records);
      case 2 -> new Command.Prepare(attempt, position, drawRareFlag());
      case 3 -> new Command.Commit(attempt);
      case 4 -> new Command.Abort(drawRareFlag() ? attempt : fresh, pickLong(shard.nowMs));
      case 5 -> new Command.Close(stream, position, pickString(""));
      case 6 -> new Command.Delete(stream, position);
      case 7 -> new Command.Trim(stream, pickLong(0), position);
      case 8 -> new Command.RenewTtl(stream);
      case 9 ->
          new Command.Create(
              stream,
              type,
              new Expiry(pickLong(Expiry.UNSET), pickLong(Expiry.UNSET)),
              records,
              drawRareFlag());
      case 10 ->
          new Command.PlainAppend(
              stream,
              type,
              records,
              drawRareFlag(),
              drawRareFlag() ? pickElement(EXTREME_STRINGS) : null,
              drawRareFlag() ? null : new PlainProducer(pickString("p"), pickLong(0), position));
      case 11 -> new Query.Describe(stream);
      case 12 -> new Query.Read(stream, pickLong(0), position, (int) pickLong(100));
      case 13 ->
          new Query.ReadStaged(
              attempt.stream(),
              pickLong(0),
              attempt.producer(),
              attempt.epoch(),
              position,
              (int) pickLong(100));
      case 14 ->
          new Query.ListAttempts(
              cursor, !drawRareFlag(), !drawRareFlag(), pickLong(0), (int) pickLong(2));
      default ->
          new Query.ListStreams(
              cursor, pickString(""), !drawRareFlag(), pickLong(0), (int) pickLong(2));
    };
  }

  /** Most fields are ordinary, so that an extreme one gets past the checks of the others. */
  private boolean drawRareFlag() {
    return shard.random.nextInt(5) == 0;
  }

  private long pickComponent() {
    return pickLong(shard.random.nextInt(3)) & Epoch.MAX_COMPONENT;
  }

  private long pickLong(long ordinary) {
    return drawRareFlag() ? pickElement(EXTREME_NUMBERS) : ordinary;
  }

  private String pickString(String ordinary) {
    return drawRareFlag() ? pickElement(EXTREME_STRINGS) : ordinary;
  }

  private <T> T pickElement(List<T> values) {
    return values.get(shard.random.nextInt(values.size()));
  }
}
