package io.epochstream.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.BitSet;
import java.util.Random;
import org.junit.jupiter.api.Test;

class SequenceRangesTest {
  @Test
  void unionEncodingAndIndexesMatchABitSet() {
    Random random = new Random(1);
    for (int round = 0; round < 500; round++) {
      BitSet left = BitSet.valueOf(new long[] {random.nextLong(), random.nextInt(4)});
      BitSet right = BitSet.valueOf(new long[] {random.nextLong() & 0xF0F0F0F0F0F0L});
      SequenceRanges union = toRanges(left).computeUnion(toRanges(right));
      left.or(right);
      ByteBuf buffer = Unpooled.buffer();
      union.writeTo(buffer);

      assertThat(SequenceRanges.readFrom(buffer)).isEqualTo(union).isEqualTo(toRanges(left));
      assertThat(union.getSequenceCount()).isEqualTo(left.cardinality());
      assertThat(union.getEndSequence()).isEqualTo(left.length());
      for (int index = 0, sequence = -1; index < 70; index++) {
        sequence = left.nextClearBit(sequence + 1);
        assertThat(union.findRemainingSequence(index)).isEqualTo(sequence);
      }
    }
  }

  @Test
  void emptyOverlappingAndOverflowingRangesAreRefused() {
    assertThatIllegalArgumentException().isThrownBy(() -> SequenceRanges.of(3, 3));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new SequenceRanges.Builder().addRange(0, 3).addRange(2, 4));
    ByteBuf input = Unpooled.buffer().writeByte(10).writeByte(1);
    Fields.writeVarLong(input, Long.MAX_VALUE);
    assertThatThrownBy(() -> SequenceRanges.readFrom(input))
        .isInstanceOf(MalformedDataException.class);
  }

  private static SequenceRanges toRanges(BitSet sequences) {
    SequenceRanges.Builder ranges = new SequenceRanges.Builder();
    sequences.stream().forEach(sequence -> ranges.addRange(sequence, sequence + 1));
    return ranges.build();
  }
}
