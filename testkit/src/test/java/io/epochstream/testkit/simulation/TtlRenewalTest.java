package io.epochstream.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.client.AsyncClient;
import io.epochstream.client.OutcomeSource;
import io.epochstream.client.PageRead;
import io.epochstream.client.cluster.ChannelOptions;
import io.epochstream.client.cluster.ClusterChannel;
import io.epochstream.client.cluster.RoutingChannel;
import io.epochstream.client.tail.TailEvent;
import io.epochstream.client.tail.TailHub;
import io.epochstream.client.tail.TailListener;
import io.epochstream.client.tail.TailPosition;
import io.epochstream.client.tail.TailView;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamInfo;
import io.epochstream.replication.group.GroupStatus;
import io.epochstream.testsupport.KnownIssues;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Flow;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TtlRenewalTest {
  private static final String EXPIRING = "expiring";

  /** A lease ends at most this long after the last byte from its reader. */
  private static final Duration LEASE = Duration.ofMillis(Command.RenewTtl.MAX_LEASE_MS);

  private final SimulatedCluster cluster = ClusterFixture.startCluster(1);
  private final ScriptedClient client = new ScriptedClient(cluster);

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void javaReaderRenewsTheTtlUntilItCancels() {
    client.createStream(EXPIRING, 4_000);
    Flow.Subscription subscription = startReader(cluster.addClient("reader"));

    cluster.runFor(Duration.ofSeconds(20));
    assertThat(client.sendRequest(new Query.Describe(EXPIRING)))
        .isInstanceOf(Response.Described.class);

    subscription.cancel();
    cluster.runFor(Duration.ofSeconds(5));
    assertThat(client.sendRequest(new Query.Describe(EXPIRING)))
        .isInstanceOf(Response.Refused.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void streamOutlivesItsTtlWhileTheSnapshotIsInTransit(boolean replacesLongerTtl) {
    startDelayedReader();
    if (replacesLongerTtl) {
      client.createStream(EXPIRING, 60_000);
      cluster.runFor(Duration.ofSeconds(2));
      client.sendRequest(new Command.Delete(EXPIRING, 0));
    }

    client.createStream(EXPIRING, 1_000);
    cluster.runFor(Duration.ofMillis(replacesLongerTtl ? 2_200 : 10_000));

    assertThat(client.sendRequest(new Query.Describe(EXPIRING)))
        .isInstanceOf(Response.Described.class);
  }

  @Test
  void ttlStartsNoEarlierThanAReaderThatLeavesDuringAnOutage() throws Exception {
    client.createStream(EXPIRING, 120_000);
    Flow.Subscription subscription = startReader(cluster.addClient("reader"));
    cluster.runFor(Duration.ofSeconds(1));
    cluster.nodes.forEach(node -> setPeersDisconnected(node, true));
    cluster.runFor(Duration.ofSeconds(40));

    subscription.cancel();
    cluster.runFor(Duration.ofSeconds(70));
    cluster.nodes.forEach(node -> setPeersDisconnected(node, false));
    cluster.runFor(Duration.ofSeconds(48));

    Response response = client.sendRequest(new Query.Describe(EXPIRING));
    KnownIssues.expectFailure(
        "A reader that leaves during an outage starts the TTL early",
        "to be an instance of: io.epochstream.protocol.Response.Described",
        () -> assertThat(response).isInstanceOf(Response.Described.class));
  }

  @Test
  void closeOfTheChannelReleasesItsLeases() {
    client.createStream(EXPIRING, 1_000);
    SimulatedClient host = cluster.addClient("reader");
    ClusterChannel channel = host.openChannel(ChannelOptions.DEFAULT);
    startReader(host, channel, EXPIRING);
    cluster.runFor(Duration.ofSeconds(3));

    host.loop.execute(channel::close);
    cluster.runFor(Duration.ofMillis(1_200));

    assertThat(client.sendRequest(new Query.Describe(EXPIRING)))
        .isInstanceOf(Response.Refused.class);
  }

  /** A stream has a lease of its own for only 16 readers. */
  @ParameterizedTest
  @ValueSource(ints = {2, 40})
  void streamStaysUntilItsLastReaderCancels(int readerCount) {
    client.createStream(EXPIRING, 1_000);
    List<Flow.Subscription> readers =
        IntStream.range(0, readerCount)
            .mapToObj(index -> startReader(cluster.addClient("reader-" + index)))
            .toList();
    cluster.runFor(Duration.ofSeconds(1));
    readers.subList(0, readerCount - 1).forEach(Flow.Subscription::cancel);

    for (int i = 0; i < 100; i++) {
      cluster.runFor(Duration.ofMillis(200));
      assertThat(client.sendRequest(new Query.Describe(EXPIRING)))
          .isInstanceOf(Response.Described.class);
    }
    readers.get(readerCount - 1).cancel();
    cluster.runFor(Duration.ofMillis(1_200));

    assertThat(client.sendRequest(new Query.Describe(EXPIRING)))
        .isInstanceOf(Response.Refused.class);
  }

  @Test
  void nodeStopsRenewingWhenTheReaderCancelsBeforeTheSnapshot() {
    Flow.Subscription subscription = startDelayedReader();
    client.createStream(EXPIRING, 1_000);
    cluster.runFor(Duration.ofMillis(500));

    subscription.cancel();
    cluster.runFor(Duration.ofSeconds(2));

    assertThat(client.sendRequest(new Query.Describe(EXPIRING)))
        .isInstanceOf(Response.Refused.class);
  }

  @Test
  void nodeDoesNotRenewForAnUnreachableReaderThatHasTheSnapshot() throws Exception {
    client.createStream(EXPIRING, 1_000);
    startReader(cluster.addClient("reader"));
    cluster.runFor(Duration.ofSeconds(3));
    assertThat(client.sendRequest(new Query.Describe(EXPIRING)))
        .isInstanceOf(Response.Described.class);

    assertExpiresAfterReaderDisconnect(Duration.ofSeconds(1));
  }

  @Test
  void nodeStopsRenewingForASilentReaderWithoutTheSnapshot() {
    startReader(cluster.addClient("reader"));
    cluster.runFor(Duration.ofSeconds(5));
    cluster.nodes.forEach(node -> ClusterFixture.setDisconnected(cluster, node, "reader", true));

    client.createStream(EXPIRING, 1_000);
    cluster.runFor(LEASE.plusSeconds(3));

    assertThat(client.sendRequest(new Query.Describe(EXPIRING)))
        .isInstanceOf(Response.Refused.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nodeRenewsWhileTheSubscriptionEndIsInTransit(boolean createsBeforeEnd) {
    startBackloggedReader(/* hasSmallFrames= */ false);
    if (createsBeforeEnd) {
      client.createStream(EXPIRING, 4_000);
    }
    disconnectPeers(cluster.nodes);
    if (!createsBeforeEnd) {
      client.createStream(EXPIRING, 4_000);
    }
    cluster.runFor(Duration.ofSeconds(20));

    assertThat(client.sendRequest(new Query.Describe(EXPIRING)))
        .isInstanceOf(Response.Described.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void streamOutlivesItsLeaderUnderABacklog(boolean hasSnapshot) {
    createStreamUnderBacklog(hasSnapshot);

    getLeader().kill();
    cluster.runFor(Duration.ofSeconds(40));

    assertThat(client.sendRequest(new Query.Describe(EXPIRING)))
        .isInstanceOf(Response.Described.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void streamOutlivesAnElectionUnderABacklog(boolean hasSnapshot) {
    createStreamUnderBacklog(hasSnapshot);

    disconnectPeers(List.of(getLeader()));
    cluster.runFor(Duration.ofSeconds(40));

    assertThat(client.sendRequest(new Query.Describe(EXPIRING)))
        .isInstanceOf(Response.Described.class);
  }

  /** Unanswered renewals make the followers look stalled, so the reader no longer uses them. */
  @Test
  void streamOutlivesItsLeaderUnderABacklogOfSmallFrames() {
    client.createStream(EXPIRING, 8_000);
    startBackloggedReader(/* hasSmallFrames= */ true);

    getLeader().kill();
    cluster.runFor(Duration.ofSeconds(40));
    Response response = client.sendRequest(new Query.Describe(EXPIRING));

    assertThat(response).isInstanceOf(Response.Described.class);
  }

  @Test
  void streamOutlivesALongPauseOfItsLeaderUnderABacklog() {
    createStreamUnderBacklog(/* hasSnapshot= */ false);

    getLeader().getProcess().setPaused(true);
    cluster.runFor(Duration.ofSeconds(14));
    Response response = client.sendRequest(new Query.Describe(EXPIRING));

    assertThat(response).isInstanceOf(Response.Described.class);
  }

  @Test
  void streamOutlivesAPauseOfItsLeaderBeforeTheFirstSnapshotArrives() {
    SimulatedClient host = cluster.addClient("reader");
    BackloggedNetwork network = new BackloggedNetwork(host, /* hasSmallFrames= */ false);
    ClusterChannel channel =
        new RoutingChannel(host.loop, network, cluster.seeds, ChannelOptions.DEFAULT);
    startReader(host, channel, "other");
    cluster.runFor(Duration.ofSeconds(5));
    network.startBacklog();
    client.createStream(EXPIRING, 8_000);
    startReader(host, channel, EXPIRING);
    cluster.runFor(Duration.ofMillis(100));

    getLeader().getProcess().setPaused(true);
    cluster.runFor(Duration.ofSeconds(14));

    assertThat(client.sendRequest(new Query.Describe(EXPIRING)))
        .isInstanceOf(Response.Described.class);
  }

  @Test
  void shortTtlIsRenewedWhileTheSubscriptionEndIsInTransit() {
    List<String> streams = List.of(EXPIRING, "other");
    startBackloggedReaders(/* hasSmallFrames= */ false, streams);
    disconnectPeers(cluster.nodes);
    cluster.runFor(Duration.ofSeconds(5));

    for (String stream : streams) {
      client.createStream(stream, 200);
      cluster.runFor(Duration.ofMillis(1_500));
    }
    List<Response> responses =
        streams.stream().map(stream -> client.sendRequest(new Query.Describe(stream))).toList();

    assertThat(responses).hasOnlyElementsOfType(Response.Described.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nodeRenewsUntilTheUploadOfTheReaderCompletes(boolean hasSnapshot) throws Exception {
    createStreamDuringUpload(hasSnapshot, 2_000);
    assertThat(client.sendRequest(new Query.Describe(EXPIRING)))
        .isInstanceOf(Response.Described.class);

    cluster.network.releaseHeldPackets();
    cluster.runFor(Duration.ofSeconds(5));
    assertThat(client.sendRequest(new Query.Describe(EXPIRING)))
        .isInstanceOf(Response.Described.class);

    assertExpiresAfterReaderDisconnect(Duration.ofSeconds(2));
  }

  /** A queue of small frames delays the renewals although no frame is slow. */
  @Test
  void streamOutlivesDelayedRenewals() {
    client.createStream(EXPIRING, 3_000);
    startReader(cluster.addClient("reader"));
    cluster.runFor(Duration.ofSeconds(5));

    for (SimulatedNode node : cluster.nodes) {
      cluster
          .network
          .getLink("reader", node.getHost())
          .setConditions(0, Duration.ofSeconds(3).toNanos());
    }
    cluster.runFor(Duration.ofSeconds(4));

    assertThat(client.sendRequest(new Query.Describe(EXPIRING)))
        .isInstanceOf(Response.Described.class);
  }

  @Test
  void ttlStartsWithinOneLeaseOfTheLastByteOfAnUpload() {
    createStreamDuringUpload(/* hasSnapshot= */ true, 60_000);

    cluster.runFor(Duration.ofSeconds(59));
    assertThat(client.sendRequest(new Query.Describe(EXPIRING)))
        .isInstanceOf(Response.Described.class);

    cluster.runFor(LEASE.plusMillis(1_100));
    assertThat(client.sendRequest(new Query.Describe(EXPIRING)))
        .isInstanceOf(Response.Refused.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void longTtlStartsWhenItsReaderLeaves(boolean isDisconnected) {
    client.createStream(EXPIRING, 60_000);
    Flow.Subscription subscription = startReader(cluster.addClient("reader"));
    cluster.runFor(Duration.ofSeconds(28));
    if (isDisconnected) {
      cluster.nodes.forEach(node -> ClusterFixture.setDisconnected(cluster, node, "reader", true));
    } else {
      subscription.cancel();
    }

    cluster.runFor(Duration.ofMillis(59_900));
    assertThat(client.sendRequest(new Query.Describe(EXPIRING)))
        .isInstanceOf(Response.Described.class);

    cluster.runFor(Duration.ofMillis(300).plus(isDisconnected ? LEASE : Duration.ZERO));
    assertThat(client.sendRequest(new Query.Describe(EXPIRING)))
        .isInstanceOf(Response.Refused.class);
  }

  @Test
  void onlyOneNodeRenewsALeaseFourTimesPerDuration() {
    client.createStream(EXPIRING, 2_000);
    startReader(cluster.addClient("reader"));
    cluster.runFor(Duration.ofMillis(5_500));
    long startIndex = getCommitIndex();

    cluster.runFor(Duration.ofSeconds(20));

    assertThat(getCommitIndex() - startIndex).isEqualTo(8);
  }

  @Test
  void nodeStopsRenewingWhenTheUploadStalls() {
    createStreamDuringUpload(/* hasSnapshot= */ true, 2_000);

    cluster.runFor(LEASE.plusSeconds(3));

    assertThat(client.sendRequest(new Query.Describe(EXPIRING)))
        .isInstanceOf(Response.Refused.class);
  }

  @Test
  void nodeStopsRenewingOnceTheReaderHasTheSubscriptionEnd() {
    client.createStream(EXPIRING, 8_000);
    SimulatedClient host = cluster.addClient("reader");
    ClusterChannel channel = host.openChannel(ChannelOptions.DEFAULT);
    Flow.Subscription subscription = startReader(host, channel, EXPIRING);
    startReader(host, channel, "other");
    cluster.runFor(Duration.ofSeconds(2));
    disconnectPeers(cluster.nodes);
    cluster.runFor(Duration.ofSeconds(3));
    assertThat(client.sendRequest(new Query.Describe(EXPIRING)))
        .isInstanceOf(Response.Described.class);

    subscription.cancel();
    cluster.runFor(Duration.ofSeconds(12));

    assertThat(client.sendRequest(new Query.Describe(EXPIRING)))
        .isInstanceOf(Response.Refused.class);
  }

  @Test
  void failedRenewalIsRetriedBeforeTheStreamExpires() {
    client.createStream(EXPIRING, 20_000);
    SimulatedClient host = cluster.addClient("reader");
    ClusterChannel channel =
        host.openChannel(ChannelOptions.DEFAULT.withRequestTimeout(Duration.ofSeconds(1)));
    startReader(host, channel, EXPIRING);

    cluster.runFor(Duration.ofSeconds(9));
    cluster.nodes.forEach(node -> ClusterFixture.setDisconnected(cluster, node, "reader", true));
    cluster.runFor(Duration.ofSeconds(4));
    cluster.network.resetConnections("reader", 1);
    cluster.nodes.forEach(node -> ClusterFixture.setDisconnected(cluster, node, "reader", false));
    cluster.runFor(Duration.ofSeconds(6));
    host.kill();
    cluster.runFor(Duration.ofSeconds(5));

    assertThat(client.sendRequest(new Query.Describe(EXPIRING)))
        .isInstanceOf(Response.Described.class);
  }

  /** The reader's host fails in the callback, which loses any renewal that has not committed. */
  @ParameterizedTest
  @ValueSource(strings = {"query", "page", "empty page", "tail"})
  void readRestartsTheTtlBeforeItsResult(String readKind) {
    client.createStream(EXPIRING, 10_000);
    SimulatedClient host = cluster.addClient("reader");
    ClusterChannel channel = host.openChannel(ChannelOptions.DEFAULT);
    cluster.runFor(Duration.ofSeconds(7));

    Object result =
        cluster.awaitResult(
            "the read",
            host.loop,
            callback ->
                startRead(
                    readKind,
                    host,
                    channel,
                    value -> {
                      channel.close();
                      callback.accept(value);
                    }));
    host.kill();

    assertThat(result).isNotInstanceOf(Response.Refused.class);
    cluster.runFor(Duration.ofSeconds(8));
    assertThat(client.sendRequest(new Query.Describe(EXPIRING)))
        .isInstanceOf(Response.Described.class);
    cluster.runFor(Duration.ofSeconds(4).plus(readKind.equals("tail") ? LEASE : Duration.ZERO));
    assertThat(client.sendRequest(new Query.Describe(EXPIRING)))
        .isInstanceOf(Response.Refused.class);
  }

  @Test
  void leasesTransferNoRecordsAfterAFollowerRecovers() {
    Expiry expiry = new Expiry(3_600_000, Expiry.UNSET);
    client.sendRequest(
        new Command.Create(EXPIRING, "application/octet-stream", expiry, RecordBatch.EMPTY, false));
    for (int index = 0; index < 5; index++) {
      startReader(cluster.addClient("reader-" + index));
    }
    cluster.runFor(Duration.ofSeconds(5));
    long initialBytes = measureAppendBytes();

    SimulatedNode leader = getLeader();
    disconnectPeers(cluster.nodes.stream().filter(node -> node != leader).limit(1).toList());
    cluster.runFor(Duration.ofSeconds(90));

    assertThat(measureAppendBytes()).isLessThan(initialBytes + 50_000);
  }

  private void assertExpiresAfterReaderDisconnect(Duration ttl) throws Exception {
    cluster.nodes.forEach(node -> ClusterFixture.setDisconnected(cluster, node, "reader", true));
    cluster.runFor(ttl.plusSeconds(1));
    Response response = client.sendRequest(new Query.Describe(EXPIRING));
    KnownIssues.expectFailure(
        "An unreachable Java reader postpones an expiry by up to 10 s",
        "to be an instance of: io.epochstream.protocol.Response.Refused",
        () -> assertThat(response).isInstanceOf(Response.Refused.class));

    cluster.runFor(LEASE.minusSeconds(1));
    assertThat(client.sendRequest(new Query.Describe(EXPIRING)))
        .isInstanceOf(Response.Refused.class);
  }

  /** Returns the network traffic that one record of 100 kB causes. */
  private long measureAppendBytes() {
    byte[] record = new byte[100_000];
    new Random(1).nextBytes(record);
    RecordBatch records = RecordBatch.of(List.of(record));
    long startBytes = cluster.network.getTotalTraffic().byteCount();
    client.sendRequest(
        new Command.PlainAppend(EXPIRING, "application/octet-stream", records, false, null, null));
    cluster.runFor(Duration.ofSeconds(1));
    return cluster.network.getTotalTraffic().byteCount() - startBytes;
  }

  private long getCommitIndex() {
    return getLeader().getGroupStatuses().stream().mapToLong(GroupStatus::commitIndex).sum();
  }

  private SimulatedNode getLeader() {
    return cluster.nodes.stream()
        .filter(node -> node.hasRole(GroupStatus.Role.LEADER))
        .findFirst()
        .orElseThrow();
  }

  /** Disconnects each of {@code nodes} from the other nodes for 3 s. */
  private void disconnectPeers(List<SimulatedNode> nodes) {
    nodes.forEach(node -> setPeersDisconnected(node, true));
    cluster.runFor(Duration.ofSeconds(3));
    nodes.forEach(node -> setPeersDisconnected(node, false));
  }

  private void setPeersDisconnected(SimulatedNode node, boolean disconnected) {
    for (SimulatedNode peer : cluster.nodes) {
      if (peer.getId() != node.getId()) {
        ClusterFixture.setDisconnected(cluster, node, peer.getHost(), disconnected);
      }
    }
  }

  /** Returns after 12 s in which the reader's client has sent bytes, but no complete frame. */
  private void createStreamDuringUpload(boolean hasSnapshot, long ttlMs) {
    SimulatedClient host = cluster.addClient("reader");
    ClusterChannel channel = host.openChannel(ChannelOptions.DEFAULT);
    startReader(host, channel, EXPIRING);
    if (hasSnapshot) {
      client.createStream(EXPIRING, ttlMs);
    }
    cluster.runFor(Duration.ofSeconds(5));
    cluster.nodes.forEach(node -> cluster.network.getLink("reader", node.getHost()).holdPackets());
    RecordBatch records = RecordBatch.of(List.of(new byte[3_500_000]));
    Command append =
        new Command.PlainAppend("bulk", "application/octet-stream", records, false, null, null);
    host.loop.execute(() -> channel.send(append, response -> {}));
    if (!hasSnapshot) {
      client.createStream(EXPIRING, ttlMs);
    }
    for (int elapsedMs = 0; elapsedMs < 12_000; elapsedMs += 100) {
      cluster.network.deliverPartialFrames("reader");
      cluster.runFor(Duration.ofMillis(100));
    }
  }

  private void createStreamUnderBacklog(boolean hasSnapshot) {
    if (hasSnapshot) {
      client.createStream(EXPIRING, 8_000);
    }
    startBackloggedReader(/* hasSmallFrames= */ false);
    if (!hasSnapshot) {
      client.createStream(EXPIRING, 8_000);
    }
  }

  private void startBackloggedReader(boolean hasSmallFrames) {
    startBackloggedReaders(hasSmallFrames, List.of(EXPIRING));
  }

  private void startBackloggedReaders(boolean hasSmallFrames, List<String> streams) {
    SimulatedClient host = cluster.addClient("reader");
    BackloggedNetwork network = new BackloggedNetwork(host, hasSmallFrames);
    ClusterChannel channel =
        new RoutingChannel(host.loop, network, cluster.seeds, ChannelOptions.DEFAULT);
    streams.forEach(stream -> startReader(host, channel, stream));
    cluster.runFor(Duration.ofSeconds(5));
    network.startBacklog();
    cluster.runFor(Duration.ofMillis(100));
  }

  private Flow.Subscription startReader(SimulatedClient host) {
    return startReader(host, host.openChannel(ChannelOptions.DEFAULT), EXPIRING);
  }

  private Flow.Subscription startReader(
      SimulatedClient host, ClusterChannel channel, String stream) {
    AsyncClient reader = new AsyncClient(host.loop, channel, OutcomeSource.NONE);
    return cluster.awaitResult(
        "the subscription",
        host.loop,
        callback ->
            reader
                .createPublisher(stream, TailView.COMMITTED, TailPosition.NOW)
                .subscribe(new IdleSubscriber(callback)));
  }

  /** Subscribes, and then delays the packets to the reader by 2.5 s. */
  private Flow.Subscription startDelayedReader() {
    Flow.Subscription subscription = startReader(cluster.addClient("reader"));
    cluster.runFor(Duration.ofSeconds(5));
    for (SimulatedNode node : cluster.nodes) {
      cluster
          .network
          .getLink(node.getHost(), "reader")
          .setConditions(0, Duration.ofMillis(2_500).toNanos());
    }
    return subscription;
  }

  private static void startRead(
      String readKind, SimulatedClient host, ClusterChannel channel, Consumer<Object> callback) {
    PageRead pageRead =
        new PageRead(channel::send, EXPIRING, 1, callback::accept, callback::accept);
    switch (readKind) {
      case "query" -> channel.send(new Query.Read(EXPIRING, 0, 0, 1), callback::accept);
      case "page" -> pageRead.start(TailPosition.START);
      case "empty page" -> pageRead.start(TailPosition.NOW);
      default ->
          new TailHub(host.loop, channel)
              .openCursor(
                  EXPIRING,
                  TailView.COMMITTED,
                  TailPosition.START,
                  new TailListener() {
                    @Override
                    public void onStart(StreamInfo stream) {
                      callback.accept(stream);
                    }

                    @Override
                    public void onEvent(TailEvent event) {}

                    @Override
                    public void onFailure(Response.Refused refusal) {}
                  });
    }
  }

  private record IdleSubscriber(Consumer<Flow.Subscription> callback)
      implements Flow.Subscriber<TailEvent> {
    @Override
    public void onSubscribe(Flow.Subscription subscription) {
      subscription.request(Long.MAX_VALUE);
      callback.accept(subscription);
    }

    @Override
    public void onNext(TailEvent event) {}

    @Override
    public void onError(Throwable error) {}

    @Override
    public void onComplete() {}
  }
}
