package io.epochstream.gateway.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.runtime.EventLoop;
import io.epochstream.testsupport.simulation.Scheduler;
import io.epochstream.testsupport.simulation.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RequestDelayProbeTest {
  @Test
  void idleLoopSamplesRarelyUntilItsNextRequest() {
    Scheduler scheduler = new Scheduler(1);
    EventLoop loop = new SimulatedProcess(scheduler, "node", 0).createLoop();
    List<Runnable> samples = new ArrayList<>();
    RequestDelayProbe probe = new RequestDelayProbe(loop, samples::add);
    loop.execute(probe::sendSample);
    scheduler.runFor(Duration.ofSeconds(31));

    samples.clear();
    scheduler.runFor(Duration.ofSeconds(10));
    assertThat(samples).hasSize(5);
    samples.forEach(Runnable::run);
    assertThat(probe.getDelayNanos()).isZero();

    samples.clear();
    loop.execute(probe::recordActivity);
    scheduler.runFor(Duration.ofMillis(2_950));
    assertThat(samples).hasSize(30);
  }
}
