package io.epochstream.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.protocol.Command;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import io.epochstream.shard.state.ReplicaSettings;
import java.util.Arrays;
import java.util.HexFormat;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No attempt can start or end inside a character, so every order of commits gives valid text. */
class AttemptTextTest {
  private final TestShard shard = new TestShard(2, ReplicaSettings.DEFAULT, 1);
  private final TestAttempt attempt = new TestAttempt("chat", 1, 1);

  @ParameterizedTest
  @ValueSource(strings = {"61e9", "80", "8080", "80808062", "61c3 a9", " 8062", "ff"})
  void refusesAPartialCharacterAtAnyPosition(String hexRecords) {
    shard.execute(attempt.open());
    assertRefused(0, hexRecords);
    shard.execute(createAppend(0, "61c3a9"));
    assertRefused(1, hexRecords);
    assertRefused(0, "61c3a9 " + hexRecords);

    shard.writeCheckpoints();
    shard.crashNode(1);
    shard.electLeader(1);
    assertRefused(1, hexRecords);

    assertThat(shard.call(createAppend(0, "61c3a9 62"))).isEqualTo(new Response.Appended(2));
    shard.execute(new Command.Prepare(attempt.id(), 2, true));
    assertThat(shard.call(attempt.commit())).isEqualTo(new Response.Committed(0, 2));
  }

  private void assertRefused(long sequence, String hexRecords) {
    assertThat(shard.getErrorCode(createAppend(sequence, hexRecords)))
        .isEqualTo(ErrorCode.INVALID_REQUEST);
  }

  private Command createAppend(long sequence, String hexRecords) {
    return new Command.Append(
        attempt.id(),
        sequence,
        RecordBatch.of(
            Arrays.stream(hexRecords.split(" ")).map(HexFormat.of()::parseHex).toList()));
  }
}
