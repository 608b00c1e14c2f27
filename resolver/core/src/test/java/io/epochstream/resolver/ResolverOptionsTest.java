package io.epochstream.resolver;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.temporal.ChronoUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ResolverOptionsTest {
  @ParameterizedTest
  @EnumSource(names = {"CENTURIES", "FOREVER"})
  void derivedTimersDoNotOverflow(ChronoUnit unit) {
    Duration duration = unit.getDuration();
    ResolverOptions options = new ResolverOptions(duration, duration, duration, 1);

    assertThat(options.pollInterval().multipliedBy(10).plusSeconds(1).toNanos()).isPositive();
    assertThat(options.idleThreshold().multipliedBy(5).toMillis()).isPositive();
  }
}
