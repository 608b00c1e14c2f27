package io.epochstream.bench.backend.epochstream;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.epochstream.bench.measure.Json;
import java.net.URI;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class MajorityTrackerTest {
  private static final URI A = URI.create("http://a");
  private static final URI B = URI.create("http://b");

  private final MajorityTracker tracker = new MajorityTracker();

  @BeforeEach
  void readTwoOfThreeVoters() {
    var statuses = Map.of(A, createStatus(1, "LEADER"), B, createStatus(2, "FOLLOWER"));
    assertThat(tracker.addReading(statuses, Map.of(A, 10L, B, 20L))).isTrue();
  }

  @Test
  void silentVoterCountsUnlessItHasAnOutage() {
    assertThat(tracker.addReading(Map.of(), Map.of(A, 10L, B, 20L))).isTrue();
    assertThat(tracker.addReading(Map.of(), Map.of(A, 10L))).isFalse();
  }

  @Test
  void restartedVoterCountsOnceItHasRecovered() {
    Map<URI, Long> pids = Map.of(A, 10L, B, 21L);

    assertThat(tracker.addReading(Map.of(), pids)).isFalse();
    assertThat(tracker.addReading(Map.of(B, createStatus(2, "RECOVERING")), pids)).isFalse();
    assertThat(tracker.addReading(Map.of(B, createStatus(2, "CANDIDATE")), pids)).isTrue();
  }

  @Test
  void learnerDoesNotCount() {
    assertThat(tracker.addReading(Map.of(B, createStatus(4, "LEARNER")), Map.of(A, 10L, B, 40L)))
        .isFalse();
  }

  private static JsonNode createStatus(int nodeId, String role) {
    var membership = Map.of("voters", List.of(1, 2, 3));
    var replica = Map.of("shardId", 1, "role", role, "commitIndex", 5, "membership", membership);
    return Json.MAPPER.valueToTree(Map.of("nodeId", nodeId, "replicas", List.of(replica)));
  }
}
