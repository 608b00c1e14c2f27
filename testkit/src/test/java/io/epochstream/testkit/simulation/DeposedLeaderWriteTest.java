package io.epochstream.testkit.simulation;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.client.cluster.ChannelOptions;
import io.epochstream.client.cluster.ClusterChannel;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Request;
import io.epochstream.protocol.Response;
import io.epochstream.replication.ReplicationService;
import io.epochstream.replication.group.ReplicationSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A leader is paused or cut off while its successor acknowledges the open of a higher epoch. */
class DeposedLeaderWriteTest {
  private static final String RECORD = "a record of the superseded attempt";
  private static final Command APPEND =
      new Command.Append(createId(1), 0, RecordBatch.ofStrings(RECORD));

  private final SimulatedCluster cluster =
      ClusterFixture.startFixedCluster(ReplicationSettings.DEFAULTS);
  private final SimulatedNode leader = ClusterFixture.getVoter(cluster, 1, 0);
  private final SimulatedClient client = cluster.addClient("client");
  private final ClusterChannel zombieChannel = client.openChannel(ChannelOptions.DEFAULT);

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void supersededWriteReachesNoDisk() {
    assertThat(sendRequest(client, zombieChannel, createOpen(1)))
        .hasExactlyElementsOfTypes(Response.Opened.class);
    leader.getProcess().setPaused(true);
    List<SimulatedNode> others =
        cluster.nodes.stream().filter(node -> !node.equals(leader)).toList();
    others.forEach(node -> ClusterFixture.setDisconnected(cluster, leader, node.getHost(), true));
    others.forEach(node -> cluster.network.getLink("client", node.getHost()).holdPackets());
    List<Response> appendResponses = sendRequest(client, zombieChannel, APPEND);
    SimulatedClient retryClient = cluster.addClient("retry");
    assertThat(
            sendRequest(
                retryClient, retryClient.openChannel(ChannelOptions.DEFAULT), createOpen(2)))
        .hasExactlyElementsOfTypes(Response.Opened.class);
    assertThat(isRecordOnDisk(leader)).isFalse();

    leader.getProcess().setPaused(false);
    cluster.network.releaseHeldPackets();
    cluster.runFor(Duration.ofSeconds(2));

    assertThat(appendResponses)
        .map(response -> ((Response.Refused) response).code())
        .containsExactly(ErrorCode.FENCED);
    assertThat(others).noneMatch(DeposedLeaderWriteTest::isRecordOnDisk);
    assertThat(isRecordOnDisk(leader)).isFalse();
  }

  /** The closed connections start an election at once, while the leader's lease is still valid. */
  @Test
  void cutOffLeaderLogsNoWriteThatFollowsTheFence() {
    openFirstAttempt();
    List<SimulatedNode> others =
        cluster.nodes.stream().filter(node -> !node.equals(leader)).toList();
    others.forEach(node -> cluster.network.getLink(node.getHost(), "client").holdPackets());
    leader.runOnReplication(ReplicationService::disconnectPeers);
    cluster.awaitCondition(
        "a successor", () -> others.stream().anyMatch(DeposedLeaderWriteTest::isServing));

    List<Response> openResponses = new ArrayList<>();
    others.forEach(
        node ->
            node.runOnReplica(
                createOpen(2).getRoutingHash(),
                replica -> replica.submit(createOpen(2), openResponses::add)));
    cluster.awaitCondition(
        "the fence", () -> openResponses.stream().anyMatch(Response.Opened.class::isInstance));
    assertThat(isServing(leader)).isTrue();
    List<Response> appendResponses = sendRequest(client, zombieChannel, APPEND);
    cluster.network.releaseHeldPackets();
    cluster.runFor(Duration.ofSeconds(2));

    assertThat(appendResponses)
        .map(response -> ((Response.Refused) response).code())
        .containsExactly(ErrorCode.FENCED);
    assertThat(cluster.nodes).noneMatch(DeposedLeaderWriteTest::isRecordOnDisk);
  }

  @Test
  void writeAfterTheLeaseDoesNotAwaitAStalledDisk() {
    openFirstAttempt();
    cluster.runFor(Duration.ofSeconds(2));

    assertThat(isAppendStoredAfterDiskStall()).isFalse();
  }

  /** The limit of the guarantee: the leader accepts this append before the higher open. */
  @Test
  void writeThatAwaitsAStalledDiskIsStoredAfterTheFence() {
    openFirstAttempt();

    assertThat(isAppendStoredAfterDiskStall()).isTrue();
  }

  /** Cuts the leader off, and stalls its disk until a successor has acknowledged a higher open. */
  private boolean isAppendStoredAfterDiskStall() {
    leader.getProcess().setDiskStalled(true);
    cluster.nodes.stream()
        .filter(node -> !node.equals(leader))
        .forEach(node -> ClusterFixture.setDisconnected(cluster, leader, node.getHost(), true));
    sendRequest(client, zombieChannel, APPEND);
    SimulatedClient retryClient = cluster.addClient("retry");
    assertThat(
            sendRequest(
                retryClient, retryClient.openChannel(ChannelOptions.DEFAULT), createOpen(2)))
        .hasExactlyElementsOfTypes(Response.Opened.class);
    assertThat(isRecordOnDisk(leader)).isFalse();

    leader.getProcess().setDiskStalled(false);
    cluster.runFor(Duration.ofSeconds(2));
    return isRecordOnDisk(leader);
  }

  /** Returns as soon as the open is acknowledged, so that the leader's lease is valid. */
  private void openFirstAttempt() {
    Response response =
        cluster.awaitResult(
            "the open", client.loop, callback -> zombieChannel.send(createOpen(1), callback));
    assertThat(response).isInstanceOf(Response.Opened.class);
  }

  private static boolean isServing(SimulatedNode node) {
    return node.findStatus(1).orElseThrow().leaderId() == node.getId();
  }

  private static boolean isRecordOnDisk(SimulatedNode node) {
    var disk = node.getStorage().disk();
    return disk.listFiles().stream()
        .anyMatch(
            name -> new String(requireNonNull(disk.readFile(name)), ISO_8859_1).contains(RECORD));
  }

  private static AttemptId createId(int attempt) {
    return new AttemptId("s", AttemptId.DEFAULT_PRODUCER, new Epoch(1, 1, attempt), "w" + attempt);
  }

  private Command createOpen(int attempt) {
    return new Command.Open(
        createId(attempt), client.loop.currentTimeMillis(), List.of(), 0, "text/plain", "");
  }

  private List<Response> sendRequest(
      SimulatedClient sender, ClusterChannel channel, Request request) {
    List<Response> responses = new ArrayList<>();
    sender.loop.execute(() -> channel.send(request, responses::add));
    cluster.runFor(Duration.ofSeconds(2));
    return responses;
  }
}
