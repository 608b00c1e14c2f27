package io.epochstream.shard.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstream.protocol.MalformedDataException;
import io.epochstream.protocol.RecordBatch;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class PrefixCodecTest {
  private static final int[] MAX_LENGTHS = {3, 40, 300, 17_000};

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void concatenatedPackedAndPlainAppendsUnpackToTheirRecords() {
    for (int round = 0; round < 2_000; round++) {
      List<RecordBatch> appends = List.of(createAppend(), createAppend(), createAppend());
      RecordBatch expected = RecordBatch.concat(appends);
      int startIndex = random.nextInt(3);
      byte[] packed = new byte[startIndex + expected.getSizeBytes()];
      int endIndex = startIndex;
      for (RecordBatch append : appends) {
        int sizeBytes = append.getSizeBytes();
        if (random.nextInt(4) == 0) {
          System.arraycopy(append.getArray(), 0, packed, endIndex, sizeBytes);
        } else {
          sizeBytes = PrefixCodec.packRecords(append, packed, endIndex);
          assertThat(sizeBytes).isBetween((append.getSizeBytes() + 1) / 2, append.getSizeBytes());
        }
        endIndex += sizeBytes;
      }

      assertThat(
              PrefixCodec.unpackRecords(
                  packed, startIndex, endIndex - startIndex, expected.getRecordCount()))
          .as("round %s", round)
          .isEqualTo(expected);
      RecordRun run =
          RecordRun.wrap(packed, startIndex, endIndex - startIndex, expected.getRecordCount());
      assertThat(RecordRun.gatherRuns(List.of(run, run)))
          .as("round %s, unpacked in place", round)
          .isEqualTo(RecordBatch.concat(List.of(expected, expected)));
    }
  }

  @Test
  void clientCannotSendTheMarkerOfAPackedRecord() {
    byte[] overlongLength = {3, (byte) 0x81, 0, 'x'};

    assertThatThrownBy(() -> RecordBatch.readFrom(Unpooled.wrappedBuffer(overlongLength)))
        .isInstanceOf(MalformedDataException.class)
        .hasMessageContaining("overlong");
  }

  /** Returns records that each share a random prefix with the previous one. */
  private RecordBatch createAppend() {
    List<byte[]> records = new ArrayList<>();
    byte[] record = {};
    for (int i = random.nextInt(8); i > 0; i--) {
      record =
          Arrays.copyOf(record, random.nextInt(MAX_LENGTHS[random.nextInt(MAX_LENGTHS.length)]));
      for (int index = random.nextInt(record.length + 1); index < record.length; index++) {
        record[index] = (byte) random.nextInt();
      }
      records.add(record);
    }
    return RecordBatch.of(records);
  }
}
