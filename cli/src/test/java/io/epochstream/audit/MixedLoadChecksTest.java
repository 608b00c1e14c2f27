package io.epochstream.audit;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Shows that the checks of plain streams and of latency can fail. */
class MixedLoadChecksTest {
  @ParameterizedTest
  @ValueSource(strings = {"a b", "a uncertain b", "a b uncertain"})
  void acceptsAnUncertainRecordAtMostOnce(String content) {
    checkContent(content);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "b", "b a", "a b b", "a uncertain uncertain b", "a delayed b"})
  void rejectsLostReorderedRepeatedAndForeignRecords(String content) {
    assertThatThrownBy(() -> checkContent(content)).isInstanceOf(AssertionError.class);
  }

  @Test
  void rejectsMissingSamplesAndAP99AboveTheLimit() {
    VisibilitySamples samples = new VisibilitySamples();
    assertThatThrownBy(() -> samples.checkP99(500)).isInstanceOf(AssertionError.class);
    for (long dueAtMs = 0; dueAtMs < 20_000; dueAtMs += 100) {
      samples.addSample(dueAtMs, dueAtMs + 500);
    }
    samples.addSample(0, 2000);
    samples.checkP99(500);

    samples.addSample(0, 2000);
    samples.addSample(0, 2000);
    assertThatThrownBy(() -> samples.checkP99(500)).hasMessageContaining("visibility p99");
  }

  private static void checkContent(String content) {
    PlainIncarnation incarnation = new PlainIncarnation();
    incarnation.addAcknowledged("a");
    incarnation.addUncertain("uncertain");
    incarnation.addAcknowledged("b");
    incarnation.checkContent(Splitter.on(' ').splitToList(content));
  }
}
