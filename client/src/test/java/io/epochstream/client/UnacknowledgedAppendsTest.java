package io.epochstream.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class UnacknowledgedAppendsTest {
  @Test
  void eachCostIsReleasedOnceWhenItsLastRecordIsAcknowledged() {
    UnacknowledgedAppends appends = new UnacknowledgedAppends();
    appends.addAppend(2, 1);
    assertThat(appends.removeThrough(1)).isZero();
    assertThat(appends.removeThrough(2)).isEqualTo(1);

    appends.addAppend(3, 10);
    appends.addAppend(5, 100);
    appends.addAppend(6, 1000);
    assertThat(appends.removeThrough(4)).isEqualTo(10);
    assertThat(appends.removeThrough(5)).isEqualTo(100);
    appends.addAppend(7, 10_000);
    assertThat(appends.removeThrough(7)).isEqualTo(11_000);
    assertThat(appends.removeThrough(7)).isZero();
  }
}
