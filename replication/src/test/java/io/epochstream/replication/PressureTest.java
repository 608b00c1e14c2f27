package io.epochstream.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.replication.group.Pressure;
import io.epochstream.testsupport.simulation.Scheduler;
import org.junit.jupiter.api.Test;

class PressureTest {
  private final TestCluster cluster = new TestCluster(1, 3, 1).start();

  @Test
  void fullDiskCountsOnlyWithoutAMajorityThatHasSpace() {
    assertThat(reportPressure(3, Pressure.DISK_FULL)).isEqualTo(Pressure.NONE);
    assertThat(getPressureAfter(31_000)).isEqualTo(Pressure.NONE);
    assertThat(reportPressure(2, Pressure.DISK_FULL)).isEqualTo(Pressure.DISK_FULL);
    assertThat(reportPressure(2, Pressure.NONE)).isEqualTo(Pressure.NONE);

    cluster.isolateNode(2);
    assertThat(getPressureAfter(1500)).isEqualTo(Pressure.DISK_FULL);
  }

  @Test
  void reportOfAFullDiskExpiresWhenItsNodeFails() {
    reportPressure(2, Pressure.BUSY);
    assertThat(reportPressure(3, Pressure.DISK_FULL)).isEqualTo(Pressure.BUSY);
    cluster.isolateNode(3);
    assertThat(getPressureAfter(1500)).isEqualTo(Pressure.NONE);
  }

  @Test
  void busyFollowersCountAtOnceIfEveryQuorumHasOne() {
    assertThat(reportPressure(2, Pressure.BUSY)).isEqualTo(Pressure.NONE);
    assertThat(reportPressure(3, Pressure.BUSY)).isEqualTo(Pressure.BUSY);
    assertThat(reportPressure(3, Pressure.NONE)).isEqualTo(Pressure.NONE);
  }

  @Test
  void busyMinorityCountsAfterADelayUnlessItsDiskStalls() {
    reportPressure(3, Pressure.BUSY);
    assertThat(getPressureAfter(29_000)).isEqualTo(Pressure.NONE);
    assertThat(getPressureAfter(2000)).isEqualTo(Pressure.BUSY);
    cluster.getNode(3).diskResumeNanos = 60_000 * Scheduler.MILLISECOND;
    assertThat(getPressureAfter(1500)).isEqualTo(Pressure.NONE);
  }

  private Pressure reportPressure(int nodeId, Pressure pressure) {
    cluster.getNode(nodeId).service.setPressureSource(() -> pressure);
    return getPressureAfter(300);
  }

  private Pressure getPressureAfter(long millis) {
    cluster.runMillis(millis);
    return cluster.getNode(1).stateMachines.get(0).group.getFollowerPressure();
  }
}
