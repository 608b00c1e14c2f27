package io.epochstream.server.affinity;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.server.affinity.ReservationPolicy.Load;
import org.junit.jupiter.api.Test;

class ReservationPolicyTest {
  private static final Load BUSY_LOOP = new Load(2, 1.6, 1, 0.8, 0.01);

  private final ReservationPolicy policy = new ReservationPolicy();

  @Test
  void reservesForABusyLoopUntilTheLoadEnds() {
    assertThat(policy.updateReservation(BUSY_LOOP)).isTrue();
    assertThat(policy.updateReservation(new Load(2, 1.6, 1, 0.6, 0))).isTrue();
    assertThat(policy.updateReservation(new Load(2, 0.7, 1, 0.3, 0))).isTrue();
    assertThat(policy.updateReservation(new Load(2, 0.5, 1, 0.3, 0))).isFalse();
    assertThat(policy.updateReservation(new Load(2, 0.7, 1, 0.3, 0))).isFalse();
  }

  @Test
  void releasesAMostlyIdleCpuThatOtherThreadsNeed() {
    assertThat(policy.updateReservation(new Load(2, 1.0, 1, 0.4, 0))).isTrue();
    assertThat(policy.updateReservation(new Load(2, 1.3, 1, 0.4, 0))).isFalse();
  }

  @Test
  void reservesNothingOnOneCpuOrOnAShareOfALargeMachine() {
    assertThat(policy.updateReservation(new Load(1, 1.0, 1, 0.7, 0))).isFalse();
    assertThat(policy.updateReservation(new Load(32, 5.0, 4, 3.5, 0))).isFalse();
  }

  @Test
  void backsOffWhenAnotherProcessUsesTheReservedCpu() {
    assertThat(policy.updateReservation(new Load(2, 1.6, 1, 0.7, 0.3))).isTrue();
    assertThat(policy.updateReservation(new Load(2, 1.6, 1, 0.7, 0.3))).isFalse();
    for (int i = 1; i < ReservationPolicy.BACKOFF_SAMPLES; i++) {
      assertThat(policy.updateReservation(BUSY_LOOP)).isFalse();
    }
    assertThat(policy.updateReservation(BUSY_LOOP)).isTrue();
  }
}
