package io.epochstream.server.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.runtime.EventLoop;
import io.epochstream.testsupport.simulation.Scheduler;
import io.epochstream.testsupport.simulation.SimulatedProcess;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class WarmUpLoadTest {
  @Test
  void scratchShardAcceptsEveryRequest() {
    Scheduler scheduler = new Scheduler(1);
    EventLoop loop = new SimulatedProcess(scheduler, "node", 0).createLoop();

    CompletableFuture<Long> responseCount = WarmUpLoad.start(loop);
    scheduler.runFor(Duration.ofSeconds(3));

    assertThat(responseCount).isDone();
    assertThat(responseCount.join()).isGreaterThan(5_000);
  }
}
