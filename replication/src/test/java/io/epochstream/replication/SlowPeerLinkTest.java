package io.epochstream.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.replication.group.ReplicationSettings;
import io.epochstream.testsupport.KnownIssues;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Entries occupy the links from their leader for longer than the timeouts. */
class SlowPeerLinkTest {
  private static final int BYTES_PER_MS = 100;

  private final TestCluster cluster = new TestCluster(1, 3, 4);

  @ParameterizedTest
  @ValueSource(ints = {650, 950})
  void largeEntryCommitsWithoutElectionInAnyGroup(int transferMs) {
    startCluster();
    int electionCount = countElections();
    long appliedIndex = cluster.getChecker(0).getHighestAppliedIndex();

    proposeEntry(transferMs);
    cluster.runMillis(transferMs + 1000);

    assertThat(countElections()).isEqualTo(electionCount);
    assertThat(cluster.getChecker(0).getHighestAppliedIndex()).isEqualTo(appliedIndex + 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {4000, 8000})
  void entryAboveCongestionLimitCommitsWithoutElection(int transferMs) throws Exception {
    startCluster();
    int electionCount = countElections();
    long appliedIndex = cluster.getChecker(0).getHighestAppliedIndex();

    proposeEntry(transferMs);
    cluster.runMillis(transferMs + 1000);

    KnownIssues.expectFailure(
        "A transfer of over 1 s between nodes causes elections",
        "expected: 4 but was",
        () -> {
          assertThat(countElections()).isEqualTo(electionCount);
          assertThat(cluster.getChecker(0).getHighestAppliedIndex()).isEqualTo(appliedIndex + 1);
        });
  }

  @Test
  void largeEntriesBetweenIdlePeriodsCauseNoElection() {
    startCluster();
    int electionCount = countElections();

    for (int entryIndex = 0; entryIndex < 10; entryIndex++) {
      proposeEntry(650);
      cluster.runMillis(1500);
    }

    assertThat(countElections()).isEqualTo(electionCount);
  }

  @ParameterizedTest
  @ValueSource(ints = {900, 8000})
  void leaderWithSaturatedLinksIsReplaced(int transferMs) {
    startCluster();

    for (int entryIndex = 0; entryIndex < 5; entryIndex++) {
      proposeEntry(transferMs);
      cluster.runMillis(500);
    }

    assertThat(cluster.isLeading(2, 0) || cluster.isLeading(3, 0))
        .as("node 2 or 3 leads group 0 after 2.5 s of saturation")
        .isTrue();
  }

  @Test
  void leaderThatFailsAfterLargeEntryIsReplacedPromptly() {
    startCluster();
    proposeEntry(650);
    cluster.runMillis(700);
    cluster.isolateNode(1);

    assertThat(
            cluster.waitUntil(
                "a successor", () -> cluster.isLeading(2, 0) || cluster.isLeading(3, 0)))
        .isLessThan(400);
  }

  private void startCluster() {
    cluster.network.bytesPerSecond = BYTES_PER_MS * 1000;
    cluster.settings = ReplicationSettings.DEFAULTS;
    cluster.proposing = false;
    cluster.start().runMillis(3000);
  }

  private void proposeEntry(int transferMs) {
    TestNode leader = cluster.getNode(1);
    leader.loop.execute(
        () -> leader.stateMachines.get(0).proposeIfLeading(transferMs * BYTES_PER_MS));
  }

  private int countElections() {
    int electionCount = 0;
    for (int groupId = 0; groupId < cluster.groupCount; groupId++) {
      electionCount += cluster.getChecker(groupId).getElectionCount();
    }
    return electionCount;
  }
}
