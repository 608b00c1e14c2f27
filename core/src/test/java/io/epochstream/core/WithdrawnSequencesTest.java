package io.epochstream.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.protocol.SequenceRanges;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class WithdrawnSequencesTest {
  @Property(tries = 50)
  void equalsTheUnionOfAllAddedRanges(@ForAll long seed) {
    Random random = new Random(seed);
    WithdrawnSequences actual = WithdrawnSequences.EMPTY;
    SequenceRanges expected = SequenceRanges.EMPTY;
    for (int step = 0; step < 1_000; step++) {
      SequenceRanges.Builder added = new SequenceRanges.Builder();
      long offset = random.nextInt(10_000);
      for (int count = random.nextInt(20) == 0 ? 300 : random.nextInt(1, 3); count > 0; count--) {
        long length = random.nextInt(3_000) == 0 ? random.nextInt(1, 3_000) : 1;
        added.addRange(offset, offset + length);
        offset += length + random.nextInt(1, 100);
      }
      actual = actual.computeUnion(added.build());
      expected = expected.computeUnion(added.build());

      assertThat(
              List.of(
                  (long) actual.getRangeCount(),
                  actual.getSequenceCount(),
                  actual.getEndSequence()))
          .containsExactly(
              (long) expected.getRangeCount(),
              expected.getSequenceCount(),
              expected.getEndSequence());
    }
    assertThat(actual.toRanges()).isEqualTo(expected);
  }
}
