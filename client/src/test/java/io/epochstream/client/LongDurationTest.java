package io.epochstream.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.epochstream.client.cluster.ChannelOptions;
import io.epochstream.protocol.Epoch;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class LongDurationTest {
  private static final Duration FOREVER = ChronoUnit.FOREVER.getDuration();

  @ParameterizedTest
  @EnumSource(names = {"CENTURIES", "FOREVER"})
  void derivedTimersDoNotOverflow(ChronoUnit unit) {
    Duration duration = unit.getDuration();
    assertThat(ChannelOptions.DEFAULT.withRequestTimeout(duration).requestTimeout().toNanos())
        .isPositive();
  }

  @Test
  void saturatesAttemptTimeout() {
    AttemptSpec spec = AttemptSpec.builder("s", new Epoch(0, 1, 1), 1).timeout(FOREVER).build();

    assertThat(spec.createOpenCommand(new Random(1)).timeoutMs()).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void namesParameterOfInvalidDuration() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> EpochStreamClient.builder().linger(FOREVER))
        .withMessageStartingWith("linger must be");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> EpochStreamClient.builder().requestTimeout(FOREVER.negated()))
        .withMessageStartingWith("requestTimeout must be");
  }
}
