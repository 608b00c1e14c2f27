package io.epochstream.testkit.simulation;

import static io.epochstream.testkit.simulation.TieringFixture.OFFLOAD_AFTER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.RetentionAction;
import io.epochstream.protocol.RetentionPolicy;
import io.epochstream.protocol.ScanCursor;
import io.epochstream.protocol.SeedRange;
import io.epochstream.protocol.StreamNames;
import io.epochstream.server.backup.BackupSettings;
import io.epochstream.shard.state.ReplicaSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Policies apply to streams that are already stored, on the disks or in the object store. */
@ParameterizedClass
@ValueSource(booleans = {false, true})
class RetentionPolicyTest {
  private static final Duration PASS_TIME = Duration.ofSeconds(12);

  private final TieringFixture fixture;
  private final SimulatedCluster cluster;

  RetentionPolicyTest(boolean offloads) {
    fixture = new TieringFixture(BackupSettings.DEFAULTS, offloads ? OFFLOAD_AFTER : null);
    cluster = fixture.cluster;
  }

  @AfterEach
  void closeCluster() {
    fixture.close();
  }

  private List<RetentionAction> previewPolicies(String... policies) {
    List<RetentionAction> actions = new ArrayList<>();
    for (ScanCursor cursor = ScanCursor.START; cursor != null; ) {
      Response.RetentionPage page =
          fixture.sendRequest(
              new Query.PreviewRetention(cursor, RetentionPolicy.parsePolicies(List.of(policies))),
              Response.RetentionPage.class);
      actions.addAll(page.actions());
      cursor = page.next();
    }
    return actions;
  }

  private void setPolicies(String... policies) {
    ReplicaSettings settings =
        cluster
            .settings
            .node()
            .replica()
            .withRetentionPolicies(RetentionPolicy.parsePolicies(List.of(policies)));
    cluster.nodes.forEach(node -> node.setReplicaSettings(settings));
    fixture.restartNodes();
    cluster.runFor(PASS_TIME);
  }

  @Test
  void ageDeletesExactlyThePreviewedStreamsOfTheLongestPrefix() {
    List<String> old = IntStream.range(0, 150).mapToObj(index -> "chat/" + index).toList();
    List<String> kept = List.of("chat/legal/1", "other", "chat/recent");
    old.forEach(stream -> fixture.createStream(stream, 2, /* close= */ true));
    kept.subList(0, 2).forEach(stream -> fixture.createStream(stream, 2, /* close= */ true));
    cluster.runFor(Duration.ofSeconds(61));
    fixture.createStream("chat/recent", 2, /* close= */ true);
    String[] policies = {"age=1m:prefix=chat/", "prefix=chat/legal/"};

    assertThat(previewPolicies(policies))
        .allMatch(RetentionAction::deletesStream)
        .extracting(RetentionAction::stream)
        .containsExactlyInAnyOrderElementsOf(old);
    assertThat(fixture.listStreams("", 1000)).hasSize(153);

    setPolicies(policies);

    assertThat(fixture.listStreams("", 1000)).containsExactlyInAnyOrderElementsOf(kept);
    kept.forEach(stream -> fixture.assertRecords(stream, 0));
    cluster.runFor(Duration.ofSeconds(60));
    assertThat(fixture.listStreams("chat/r", 1000)).isEmpty();
  }

  @Test
  void ageTrimsOnlyTheOldCommitsOfAnOpenStream() {
    fixture.createStream("log", 3, /* close= */ false);
    fixture.createStream("idle", 3, /* close= */ false);
    for (int i = 0; i < 20; i++) {
      fixture.appendRecords("log", 5);
    }
    cluster.runFor(Duration.ofSeconds(40));
    for (int i = 0; i < 20; i++) {
      fixture.appendRecords("log", 5);
    }
    cluster.runFor(Duration.ofSeconds(21));

    assertThat(previewPolicies("age=1m:prefix="))
        .extracting(
            RetentionAction::stream, RetentionAction::deletesStream, RetentionAction::toOffset)
        .containsExactlyInAnyOrder(tuple("log", false, 103L), tuple("idle", false, 3L));
    setPolicies("age=1m:prefix=");

    fixture.assertRecords("log", 103);
    fixture.assertRecords("idle", 3);
  }

  @Test
  void sizeKeepsTheLatestWholeCommitsThatFitAndAtLeastOne() {
    fixture.createStream("log", 10, /* close= */ false);
    for (int i = 0; i < 99; i++) {
      fixture.appendRecords("log", 10);
    }
    fixture.createStream("single", 100, /* close= */ true);
    fixture.createStream("ended", 100, /* close= */ false);
    fixture.appendRecords("ended", 1);
    fixture.sendRequest(new Command.Close("ended", 0, "done"), Response.Described.class);
    cluster.runFor(TieringFixture.OFFLOAD_TIME);

    // A record takes 202 bytes.
    assertThat(previewPolicies("size=10100B:prefix="))
        .extracting(RetentionAction::stream, RetentionAction::toOffset)
        .containsExactlyInAnyOrder(tuple("log", 950L), tuple("ended", 100L));
    setPolicies("size=10100B:prefix=");

    fixture.assertRecords("log", 950);
    fixture.assertRecords("single", 0);
    fixture.assertRecords("ended", 100);
    fixture.appendRecords("log", 11);
    cluster.runFor(PASS_TIME);
    fixture.assertRecords("log", 970);
  }

  @Test
  void sizeKeepsOrTrimsAllPartsOfAForkedAttempt() {
    String first = StreamNames.pinGeneration("chat", "first");
    String second = StreamNames.pinGeneration("chat", "second");
    for (int task = 1; task <= 2; task++) {
      AttemptId id =
          new AttemptId(first, AttemptId.DEFAULT_PRODUCER, new Epoch(0, task, 1), "writer");
      fixture.sendRequest(
          new Command.Open(
              id, cluster.getWallClockMs(), List.of(), 0, TieringFixture.CONTENT_TYPE, ""),
          Response.Opened.class);
      for (int sequence = 0; sequence < 10_000; sequence += 1_000) {
        fixture.sendRequest(
            new Command.Append(id, sequence, fixture.drawRecords(first, 1_000)),
            Response.Appended.class);
      }
      fixture.sendRequest(new Command.Prepare(id, 10_000, false), Response.Done.class);
      fixture.sendRequest(new Command.Commit(id), Response.Committed.class);
    }
    SeedRange range = new SeedRange(first, fixture.describeStream(first).incarnation(), 0, 20_000);
    fixture.sendRequest(new Command.Supersede(first, second), Response.Superseded.class);
    fixture.sendRequest(
        new Command.Seed(
            second,
            first,
            List.of(range),
            List.of(),
            TieringFixture.CONTENT_TYPE,
            "",
            cluster.getWallClockMs()),
        Response.Done.class);
    cluster.runFor(TieringFixture.OFFLOAD_TIME);

    // Each attempt takes 2,020,000 bytes.
    for (int sizeKib = 100; sizeKib < 3_900; sizeKib += 300) {
      assertThat(previewPolicies("size=" + sizeKib + "KiB:prefix="))
          .extracting(RetentionAction::stream, RetentionAction::toOffset)
          .containsExactlyInAnyOrder(tuple(first, 10_000L), tuple(second, 10_000L));
    }
  }

  @Test
  void supersededGenerationOutlivesItsSuccessor() {
    String first = StreamNames.pinGeneration("chat", "first");
    String second = StreamNames.pinGeneration("chat", "second");
    fixture.createStream(first, 2, /* close= */ false);
    fixture.sendRequest(new Command.Supersede(first, second), Response.Superseded.class);
    cluster.runFor(Duration.ofSeconds(20));
    assertThat(previewPolicies("age=10s:prefix=")).isEmpty();
    fixture.sendRequest(
        new Command.Seed(
            second,
            first,
            List.of(),
            List.of(),
            TieringFixture.CONTENT_TYPE,
            "",
            cluster.getWallClockMs()),
        Response.Done.class);
    cluster.runFor(Duration.ofSeconds(20));
    assertThat(previewPolicies("age=10s:prefix=")).isEmpty();

    fixture.sendRequest(new Command.Close(second, 0, "done"), Response.Described.class);
    setPolicies("age=10s:prefix=");

    assertThat(fixture.listStreams("", 10)).isEmpty();
  }
}
