package io.epochstream.core;

import static io.epochstream.core.Commands.STREAM;
import static io.epochstream.core.Commands.createId;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.Limits;
import io.epochstream.protocol.MalformedDataException;
import io.epochstream.protocol.Response;
import java.util.Arrays;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RowCodecTest {
  @Test
  void decodersRejectOtherVersionsTruncationAndTrailingBytes() {
    TestReplica replica = new TestReplica();
    replica.writeCommitted(createId(1, 1, 1), "a");
    replica.writePrepared(createId(1, 2, 1), "b");
    replica.closeStream();

    assertCorruptionRejected(
        RowCodec.encodeStream(replica.stream), row -> RowCodec.decodeStream(STREAM, row));
    assertCorruptionRejected(
        replica.producerRows.get(AttemptId.DEFAULT_PRODUCER), RowCodec::decodeProducer);
    assertCorruptionRejected(RowCodec.encodeShard(replica.shard), 10, RowCodec::decodeShard);
    replica.shard.raiseFeatureLevel(2);
    assertCorruptionRejected(RowCodec.encodeShard(replica.shard), 10, RowCodec::decodeShard);
    replica.deleteStream();
    assertCorruptionRejected(
        RowCodec.encodeStream(replica.stream), row -> RowCodec.decodeStream(STREAM, row));
  }

  @ParameterizedTest
  @CsvSource({"1,7", "2,8", "3,10"})
  void shardRowKeepsEveryFieldInTheFormatOfItsLevel(int featureLevel, byte expectedVersion) {
    ShardState shard =
        new ShardState(
            new ShardSettings(new Limits(1, 2, 3, 4, 5, 6, 7, 8), 9, Expiry.UNSET, 11, 12, 13, 26),
            14,
            15,
            16,
            new StartThreshold(17, 18, 19),
            20,
            new WallClockEstimate(-21, 22, 23, 24, -25, -27));
    shard.raiseFeatureLevel(featureLevel);

    assertThat(RowCodec.encodeShard(shard)).startsWith(expectedVersion);
    assertThat(RowCodec.decodeShard(RowCodec.encodeShard(shard)))
        .usingRecursiveComparison()
        .isEqualTo(shard);
  }

  @Test
  void extremeEpochsSurviveARestart() {
    TestReplica replica = new TestReplica();
    AttemptId highest = createId(Epoch.MAX_COMPONENT, Epoch.MAX_COMPONENT, Epoch.MAX_COMPONENT);
    replica.writeCommitted(createId(0, 0, 0), "a");
    replica.writePrepared(highest, "b");
    replica.restart();

    assertThat(replica.commitAttempt(createId(0, 0, 0))).isEqualTo(new Response.Committed(0, 1));
    assertThat(replica.commitAttempt(highest)).isEqualTo(new Response.Committed(1, 1));
  }

  private static void assertCorruptionRejected(byte[] row, Consumer<byte[]> decoder) {
    assertCorruptionRejected(row, 7, decoder);
  }

  private static void assertCorruptionRejected(
      byte[] row, int latestVersion, Consumer<byte[]> decoder) {
    decoder.accept(row);
    for (int length = 0; length <= row.length + 1; length++) {
      byte[] resized = Arrays.copyOf(row, length);
      if (length != row.length) {
        assertThatThrownBy(() -> decoder.accept(resized))
            .isInstanceOf(MalformedDataException.class);
      }
    }
    byte[] newerRow = row.clone();
    newerRow[0] = (byte) (latestVersion + 1);
    assertThatThrownBy(() -> decoder.accept(newerRow))
        .hasMessageEndingWith(
            "format version is %s, expected 3 to %s", latestVersion + 1, latestVersion);
  }
}
