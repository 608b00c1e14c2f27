package io.epochstream.bench.plot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.epochstream.bench.measure.Json;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ReportPlotsTest {
  @Test
  void axesEncloseTheirValues() {
    assertThat(Axis.createLinear("", 330).ticks()).startsWith(0.0, 50.0).endsWith(350.0);
    Axis axis = Axis.createLogarithmic("", 1.5, 80);
    assertThat(axis.ticks()).containsExactly(1.0, 2.0, 5.0, 10.0, 20.0, 50.0, 100.0);
    assertThat(Stream.of(0.0, 10.0, 1e10).map(axis::getPosition)).containsExactly(0.0, 0.5, 1.0);
  }

  @Test
  void loadPlotEscapesNamesAndMarksFailedTrials() throws IOException {
    JsonNode report =
        Json.MAPPER.readTree(
            """
            {"target": "a<b", "trials": [
              {"offeredAppendsPerSecond": 100, "worstWindowP99Ms": 8, "limitedBy": []},
              {"offeredAppendsPerSecond": 200, "worstWindowP99Ms": 1e10, "limitedBy": ["x"]}]}
            """);
    assertThat(ReportPlots.plotLoad(List.of(report)))
        .contains(">a&lt;b<", ">10,000<")
        .containsOnlyOnce("stroke='#0072b2' fill='white'");
    assertThatThrownBy(() -> ReportPlots.plotTimeline(report)).hasMessageContaining("no windows");
  }

  @Test
  void timelineHasEventsAndOmitsLatenciesWithoutSamples() throws IOException {
    JsonNode report =
        Json.MAPPER.readTree(
            """
            {"durationSeconds": 5, "events": [{"kind": "server_pause", "atSeconds": 1}],
             "windows": [{"startSeconds": 0, "commitVisibilityP99Ms": 9, "provisionalP99Ms": null}]}
            """);
    assertThat(ReportPlots.plotTimeline(report))
        .contains(">server_pause<", ">commit visibility p99<")
        .doesNotContain("provisional", "NaN");
  }
}
