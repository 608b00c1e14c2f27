package io.epochstream.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class AlertRulesTest {
  /** PromQL's {@code changes} counts all elections between two scrapes as one. */
  @Test
  void electionRuleCountsTermsInsteadOfChangedSamples() throws Exception {
    String rules = Files.readString(Path.of("../packaging/alerts.yml"));

    assertThat(rules).contains("EpochstreamFrequentElections");
    assertThat(rules).doesNotContain("changes(epochstream_shard_term");
  }
}
