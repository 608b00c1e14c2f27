package io.epochstream.bench.measure;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.testkit.engine.AttemptFault;
import org.junit.jupiter.api.Test;

class AppendLatenciesTest {
  @Test
  void appendWithoutAResponseIsInfinite() {
    Recorder recorder = AttemptSchedules.createRecorder();
    AppendLatencies latencies = new AppendLatencies(recorder);
    latencies.onAttemptEnded(AttemptSchedules.scheduleAttempt(AttemptFault.NONE));
    assertThat(latencies.hasOpenSamples()).isTrue();

    latencies.expireOpenSamples();

    assertThat(
            recorder.getMeasurements().total().getHistogram(Latency.APPEND_ACK).getInfiniteCount())
        .isEqualTo(2);
  }
}
