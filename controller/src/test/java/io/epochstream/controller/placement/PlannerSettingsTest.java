package io.epochstream.controller.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class PlannerSettingsTest {
  @ParameterizedTest
  @ValueSource(longs = {9_999_999_999L, Long.MAX_VALUE})
  void saturatesRepairDelay(long delaySeconds) {
    var settings = new PlannerSettings(2, Duration.ofSeconds(delaySeconds), Duration.ZERO);

    assertThat(settings.repairDelay().toNanos()).isEqualTo(Long.MAX_VALUE);
  }
}
