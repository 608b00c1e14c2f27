package io.epochstream.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Iterables;
import io.epochstream.testkit.cluster.NodeProcess;
import io.epochstream.testkit.fault.FaultInjector.Fault;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Zombies, lost commits, end markers and trims across the death of node processes, beside a checked
 * load.
 */
class AttemptFaultsTest {
  private static final int TOMBSTONE_GRACE_MS = 1000;
  private static final int CLOCK_SKEW_MS = 100;
  private static final long ZOMBIE_PAUSE_MS = Long.getLong("audit.zombiePauseMs", 0);

  private static AuditCluster cluster;
  private static HttpApi api;
  private static CheckedLoad load;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    cluster =
        new AuditCluster(
            directory,
            3,
            "--tombstone-grace-ms=" + TOMBSTONE_GRACE_MS,
            "--clock-skew-ms=" + CLOCK_SKEW_MS);
    api = cluster.getApi();
    load = new CheckedLoad(cluster);
  }

  @AfterAll
  static void stopCluster() throws InterruptedException {
    try {
      load.stopAndVerify();
    } finally {
      cluster.close();
    }
  }

  @BeforeEach
  void startDeadNodes() {
    cluster.startDeadNodes();
  }

  @Test
  void refusesAZombieAcrossFailoverRestartCloseDeleteAndPurge() throws Exception {
    String stream = "zombie";
    AttemptClient zombie = cluster.createAttempt(stream, 1, 1).stageRecords("withdrawn");
    AttemptClient retry = cluster.createAttempt(stream, 1, 2).stageRecords("accepted-payload");
    Thread.sleep(ZOMBIE_PAUSE_MS);
    assertRefused(zombie, "409 FENCED", "409 FENCED");

    cluster.findLeader(stream).kill();
    assertRefused(zombie, "409 FENCED", "409 FENCED");

    restartCluster();
    assertRefused(zombie, "409 FENCED", "409 FENCED");

    retry.send("prepare", Map.of("recordCount", 1, "close", true)).requireSuccess();
    retry.commit().requireSuccess();
    assertRefused(zombie, "409 STREAM_CLOSED", "409 STREAM_CLOSED");
    assertThat(api.readRecords(stream)).containsExactly("accepted-payload");

    api.deleteStream(stream);
    assertRefused(zombie, "409 FENCED", "404 STREAM_NOT_FOUND");

    // The API does not show a purge, so the test waits for twice its deadline.
    Thread.sleep(2L * (TOMBSTONE_GRACE_MS + CLOCK_SKEW_MS));
    restartCluster();
    assertRefused(zombie, "409 FENCED", "404 STREAM_NOT_FOUND");
    assertThat(api.describeStream(stream).getResult()).isEqualTo("404 STREAM_NOT_FOUND");

    // The new incarnation's fence is below the zombie's epoch, so only its start time refuses it.
    cluster.createAttempt(stream, 0, 1).prepareRecords("reused").commit().requireSuccess();
    assertRefused(zombie, "409 FENCED", "409 NOT_OPEN");
    assertThat(api.readRecords(stream)).containsExactly("reused");

    assertThat(cluster.searchDisks(Pattern.compile("accepted-payload"))).hasSize(3);
    assertThat(cluster.searchDisks(AuditCluster.REFUSED_PAYLOAD)).isEmpty();
  }

  @Test
  void ordersALostCommitBeforeItsSuccessor() {
    String stream = "lost-commit/successor";
    AttemptClient completed = cluster.createAttempt(stream, 1, 1).prepareRecords("a", "b");
    cluster.findLeader(stream).kill();

    AttemptClient successor = cluster.createAttempt(stream, 2, 1).stageRecords("c");
    Reply refusal = successor.prepare(1);
    assertThat(refusal.getResult()).isEqualTo("409 IN_DOUBT");
    assertThat(refusal.getField("prepared").findValuesAsText("writer"))
        .containsExactly(completed.attempt().writer());
    assertThat(successor.commit().getResult()).isEqualTo("409 NOT_PREPARED");
    assertThat(api.readRecords(stream)).isEmpty();

    completed.commit().requireSuccess();
    successor.prepare(1).requireSuccess();
    successor.commit().requireSuccess();
    assertThat(completed.commit().getField("offset").asInt(-1)).isZero();
    assertThat(api.readRecords(stream)).containsExactly("a", "b", "c");
  }

  @Test
  void keepsALostCommitWithoutASuccessorPastItsTimeoutAndAClose() throws Exception {
    String stream = "lost-commit/last";
    int timeoutMs = 3000;
    AttemptClient completed = cluster.createAttempt(stream, 1, 1);
    completed
        .send("open", Map.of("startedAtMs", completed.startedAtMs(), "timeoutMs", timeoutMs))
        .requireSuccess();
    completed.prepareRecords("a", "b");
    api.closeStream(stream);
    AuditCluster.eraseDisk(cluster.findLeader(stream));
    cluster.startDeadNodes();

    try (EventReader reader = EventReader.start(api, stream, "committed")) {
      await()
          .atMost(HttpApi.TIMEOUT)
          .until(
              () ->
                  api.get("/v1/attempts?state=prepared&minIdleMs=" + (timeoutMs + 500))
                      .body()
                      .contains(completed.attempt().writer()));
      assertThat(reader.getEvents()).allMatch(event -> event.type().equals("failure"));

      completed.commit().requireSuccess();
      assertRecordsThenEnd(reader, "a", "b");
    }
  }

  @Test
  void isolatedNodeEndsItsTailsWithAFailureAndResumesThemAfterwards() throws Exception {
    String stream = "isolation";
    cluster.createAttempt(stream, 1, 1).prepareRecords("a").commit().requireSuccess();
    NodeProcess node = cluster.findLeader(stream);
    HttpApi majority =
        new HttpApi(cluster.getUrls().stream().filter(url -> !url.equals(node.getUrl())).toList());
    try (EventReader reader =
        EventReader.start(new HttpApi(List.of(node.getUrl())), stream, "committed")) {
      reader.awaitEvent("records");
      Fault partition = cluster.isolateNodes(List.of(node));
      try (partition) {
        new AttemptClient(
                majority, new Transcript(), new Attempt(stream, "workflow", 0, 2, 1, "writer"))
            .prepareRecords("b")
            .commit()
            .requireSuccess();
        majority.closeStream(stream);
        reader.awaitEvent("failure");
      }
      assertRecordsThenEnd(reader, "a", "b");
    }
  }

  @Test
  void deliversTheEndMarkerAcrossTheDeathOfTheLeader() throws Exception {
    String stream = "end-marker";
    cluster.createAttempt(stream, 1, 1).prepareRecords("a").commit().requireSuccess();
    AttemptClient last = cluster.createAttempt(stream, 2, 1).stageRecords("b");
    last.send("prepare", Map.of("recordCount", 1, "close", true)).requireSuccess();
    NodeProcess leader = cluster.findLeader(stream);

    try (EventReader connected = EventReader.start(api, stream, "committed");
        EventReader disconnected = EventReader.start(api, stream, "committed")) {
      connected.awaitEvent("records");
      disconnected.awaitEvent("records");
      disconnected.setDroppingEvents(true);
      last.commit().requireSuccess();
      leader.kill();
      disconnected.setDroppingEvents(false);

      assertRecordsThenEnd(connected, "a", "b");
      assertRecordsThenEnd(disconnected, "a", "b");
    }
  }

  @Test
  void refusesAResumeBelowTheTrimPointOrInADeletedIncarnation() {
    String stream = "trim";
    cluster.createAttempt(stream, 2, 1).prepareRecords("a", "b", "c").commit().requireSuccess();
    String trimmedToken = api.createOffsetToken(stream, 1);
    String earliestToken = api.createOffsetToken(stream, 2);
    api.send("POST", "/v1/streams/trim", "{\"stream\": \"trim\", \"offset\": 2}").requireSuccess();
    cluster.findLeader(stream).kill();

    List<String> paths =
        List.of(
            "/v1/stream/trim?offset=",
            "/v1/stream/trim?live=long-poll&offset=",
            "/v1/stream/trim?live=sse&offset=",
            "/v1/events?stream=trim&offset=");
    for (String path : paths) {
      Reply refusal = api.get(path + trimmedToken);
      assertThat(refusal.getResult()).as(path).isEqualTo("410 OFFSET_TRIMMED");
      assertThat(refusal.getField("earliestOffset").asText()).as(path).isEqualTo(earliestToken);
    }
    assertThat(api.readRecords(stream, earliestToken)).containsExactly("c");
    assertThat(cluster.createAttempt(stream, 1, 1).open().getResult()).isEqualTo("409 FENCED");

    api.deleteStream(stream);
    api.send("PUT", "/v1/stream/trim", "[1, 2, 3, 4]").requireSuccess();
    for (String path : paths) {
      assertThat(api.get(path + earliestToken).getResult())
          .as(path)
          .isEqualTo("410 STREAM_REPLACED");
    }
  }

  @Test
  void servesNoDamagedRecordAndRepairsItsFile() throws IOException {
    String stream = "damaged";
    cluster.createAttempt(stream, 1, 1).prepareRecords("original-text").commit().requireSuccess();
    NodeProcess node = cluster.findPreferredLeader(stream);
    node.stop();
    assertThat(AuditCluster.replaceInChunkFiles(node, "original-text", "modified-text")).isTrue();
    cluster.startDeadNodes();

    // The node finds the damage once it leads again and reads the record, or in its first scrub.
    await()
        .atMost(HttpApi.TIMEOUT.multipliedBy(2))
        .until(
            () -> {
              assertThat(api.readRecords(stream)).containsExactly("original-text");
              return cluster.searchDisks(Pattern.compile("original-text")).size() == 3
                  && cluster.searchDisks(Pattern.compile("modified-text")).isEmpty();
            });
    assertThat(node.isAlive()).isTrue();
  }

  private static void restartCluster() {
    cluster.killAllNodes();
    cluster.startDeadNodes();
  }

  private static void assertRefused(AttemptClient zombie, String openResult, String writeResult) {
    assertThat(zombie.open().getResult()).isEqualTo(openResult);
    for (int sequence = 0; sequence <= 1; sequence++) {
      assertThat(zombie.append(sequence, List.of(AuditCluster.createRefusedPayload())).getResult())
          .isEqualTo(writeResult);
    }
    assertThat(zombie.prepare(1).getResult()).isEqualTo(writeResult);
    assertThat(zombie.commit().status()).isIn(404, 409);
  }

  private static void assertRecordsThenEnd(EventReader reader, String... records) throws Exception {
    assertThat(reader.awaitFinalStatus()).isEqualTo(204);
    assertThat(reader.getEvents()).flatExtracting(Event::getRecords).containsExactly(records);
    Event lastEvent = Iterables.getLast(reader.getEvents());
    assertThat(lastEvent.type()).isEqualTo("end");
    assertThat(lastEvent.getOffset()).isEqualTo(records.length);
  }
}
