package io.epochstream.replication.group;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class CommitHistoryTest {
  @Test
  void samplesOfOneLogNeverContradictEachOther() {
    Random random = new Random(1);
    for (int round = 0; round < 200; round++) {
      List<LogPosition> log = new ArrayList<>();
      long term = 0;
      for (int index = 0; index < 300; index++) {
        log.add(new LogPosition(term, index));
        term += random.nextInt(10) == 0 ? random.nextInt(200) : 0;
      }
      CommitHistory first = samplePositions(log, random).truncate(random.nextInt(300));
      ByteBuf encoded = Unpooled.buffer();
      first.write(encoded);

      assertThat(CommitHistory.read(encoded)).isEqualTo(first);
      assertThat(first.contradicts(samplePositions(log, random))).isFalse();
    }
  }

  @Test
  void termJumpContradictsALogThatContinuedWithoutIt() {
    CommitHistory restored = createHistory(2, 10, 500, 11, 500, 20);

    assertThat(restored.contradicts(createHistory(2, 10))).isFalse();
    assertThat(restored.contradicts(createHistory(2, 11))).isTrue();
    assertThat(restored.contradicts(createHistory(2, 10, 900, 11, 900, 5000))).isTrue();
    assertThat(restored.contradicts(createHistory(3, 4000, 900, 4001, 900, 5000))).isTrue();
  }

  private static CommitHistory samplePositions(List<LogPosition> log, Random random) {
    return new CommitHistory(log.stream().filter(position -> random.nextBoolean()).toList());
  }

  private static CommitHistory createHistory(long... termsAndIndexes) {
    List<LogPosition> positions = new ArrayList<>();
    for (int i = 0; i < termsAndIndexes.length; i += 2) {
      positions.add(new LogPosition(termsAndIndexes[i], termsAndIndexes[i + 1]));
    }
    return new CommitHistory(positions);
  }
}
