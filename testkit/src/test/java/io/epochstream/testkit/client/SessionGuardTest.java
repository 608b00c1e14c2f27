package io.epochstream.testkit.client;

import static io.epochstream.protocol.wire.WireProtocol.NO_PREDECESSOR;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.gateway.session.Permissions;
import io.epochstream.gateway.session.SessionGroup;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.Limits;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Request;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.ShardLeader;
import io.epochstream.protocol.StreamChange;
import io.epochstream.protocol.StreamInfo;
import io.epochstream.protocol.wire.ClientMessageEncoder;
import io.epochstream.protocol.wire.FrameWriter;
import io.epochstream.protocol.wire.Hello;
import io.epochstream.protocol.wire.RequestOptions;
import io.epochstream.runtime.Connection;
import io.epochstream.runtime.ConnectionHandler;
import io.epochstream.runtime.CpuPressure;
import io.epochstream.runtime.MemoryAccount;
import io.epochstream.testsupport.KnownIssues;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Feeds raw frames to a session, over an in-memory connection. */
class SessionGuardTest implements Connection {
  private static final String HELLO = "0103030000";
  private static final String PING = "07";
  private static final String SUBSCRIBE = "05000173010000";

  private static final long TTL_MS = 60_000;

  private long accountLimitBytes = 100_000;
  private long accountBytes;
  private final ScriptedCluster cluster = new ScriptedCluster(1);
  private final ScriptedCluster.FakeNode node = cluster.nodes.get(0);
  private final SessionGroup group =
      new SessionGroup(
          node.process.createLoop(),
          node.process.createLoop(),
          node,
          Limits.DEFAULT,
          new CpuPressure(0));
  private final ConnectionHandler session = group.acceptConnection(this);
  private final List<String> sentFrames = new ArrayList<>();
  private long pendingBytes;
  private boolean closed;
  private int maxFrameBytes;

  @ParameterizedTest
  @CsvSource({
    "0102, protocol version 2",
    "010405, protocol version 4-5",
    PING + ", expected exactly one HELLO",
    HELLO + "3f, unknown client message type 63",
    HELLO + "088002, region 256 is not below 256",
    HELLO + "8001050000, attempt handle 5 is not bound",
    HELLO + "80407f, length 127 exceeds",
    HELLO + "8401400173, predecessor id -1 does not precede request id 0",
    HELLO + "88ffffffffffff7f, exceeds the limit of",
    HELLO + "0500017300000005000173000000, subscription id 0 is in use"
  })
  void protocolErrorIsExplainedAndClosesTheConnection(String frame, String expectedDetail) {
    receiveFrame(frame);
    assertThat(sentFrames).singleElement().asString().contains(expectedDetail);
    assertThat(closed).isTrue();
    assertThat(cluster.requests).isEmpty();
  }

  @Test
  void clientThatStopsReadingIsDisconnected() {
    receiveFrame(HELLO + PING);
    assertThat(closed).isFalse();
    sentFrames.clear();
    pendingBytes = 65 << 20;
    receiveFrame(PING);
    assertThat(closed).isTrue();
    assertThat(sentFrames).isEmpty();
  }

  @Test
  void largeSnapshotOnABackloggedConnectionEndsOnlyItsSubscription() {
    receiveFrame(HELLO + SUBSCRIBE);
    var attempt = new StreamChange.StagedAttempt("p".repeat(1000), new Epoch(0, 1, 1), 1);
    sentFrames.clear();
    pendingBytes = 8 << 20;

    node.subscribers
        .get(0)
        .onChange(new StreamChange.Snapshot(null, Collections.nCopies(3000, attempt)));
    cluster.runForMillis(10);

    assertThat(sentFrames)
        .singleElement()
        .asString()
        .hasSizeLessThan(200)
        .contains("response buffers are full");
    assertThat(node.subscribers).isEmpty();
    assertThat(closed).isFalse();
  }

  @Test
  void snapshotAboveTheFrameLimitEndsOnlyItsSubscription() {
    receiveFrame(HELLO + SUBSCRIBE);
    var attempt = new StreamChange.StagedAttempt("p".repeat(1024), new Epoch(0, 1, 1), 1);
    sentFrames.clear();

    node.subscribers
        .get(0)
        .onChange(new StreamChange.Snapshot(null, Collections.nCopies(65_536, attempt)));
    cluster.runForMillis(10);

    assertThat(node.subscribers).isEmpty();
    assertThat(sentFrames).singleElement().asString().contains("65536 undecided attempts");
    assertThat(closed).isFalse();
  }

  @Test
  void recordsBeyondThePayloadBudgetAreRefusedAndPermitsAreReleased() {
    Semaphore budget = new Semaphore(30_000);
    Command large =
        new Command.Append(ChannelFixture.ATTEMPT, 0, RecordBatch.of(List.of(new byte[20_000])));
    group.setSharedPayloadBudget(budget);
    receiveFrame(HELLO);
    var encoder = new ClientMessageEncoder(new FrameWriter(Unpooled::buffer, session::onFrame));
    encoder.writeRequest(0, large, 0, NO_PREDECESSOR, RequestOptions.DIRECT);
    encoder.writeRequest(1, large, 0, NO_PREDECESSOR, RequestOptions.DIRECT);
    encoder.flush();
    cluster.runForMillis(100);

    assertThat(String.join("", sentFrames)).containsOnlyOnce("cannot hold another 20003 bytes");
    assertThat(budget.availablePermits()).isEqualTo(30_000);
  }

  @Test
  void renewalsHaveABoundedReserveWhileTheRequestMemoryIsFull() {
    group.setSharedPayloadBudget(new Semaphore(0));
    receiveFrame(HELLO);

    for (int round = 1; round <= 2; round++) {
      sendWithFullRequestMemory(new Command.RenewTtl("s"), 10_000);
      assertThat(cluster.requests.stream().filter(Command.RenewTtl.class::isInstance).count())
          .as("2 MiB of renewals per round")
          .isEqualTo(round * 8192L);
    }
  }

  /** Sends {@code requestCount} copies of {@code request} behind 8 MiB of unanswered appends. */
  private void sendWithFullRequestMemory(Request request, int requestCount) {
    Command append =
        new Command.Append(
            ChannelFixture.ATTEMPT, 0, RecordBatch.of(List.of(new byte[(16 << 10) - 2])));
    var encoder = new ClientMessageEncoder(new FrameWriter(Unpooled::buffer, session::onFrame));
    for (int id = 0; id < 512 + requestCount; id++) {
      encoder.writeRequest(
          id, id < 512 ? append : request, 0, NO_PREDECESSOR, RequestOptions.DIRECT);
    }
    encoder.flush();
    cluster.runForMillis(100);
  }

  @Test
  void smallRecordsUseTheSharedBudgetOnlyBeyondTheirReserve() {
    Semaphore budget = new Semaphore(1 << 20);
    group.setSharedPayloadBudget(budget);
    receiveFrame(HELLO);
    Command small =
        new Command.Append(
            ChannelFixture.ATTEMPT, 0, RecordBatch.of(List.of(new byte[(16 << 10) - 2])));
    var encoder = new ClientMessageEncoder(new FrameWriter(Unpooled::buffer, session::onFrame));
    for (int id = 0; id < 1000; id++) {
      encoder.writeRequest(id, small, 0, NO_PREDECESSOR, RequestOptions.DIRECT);
    }
    encoder.flush();
    cluster.runForMillis(100);

    assertThat(cluster.requests).as("8 MiB of reserve and 1 MiB of budget").hasSize(9 * 64);
    assertThat(budget.availablePermits()).isEqualTo(1 << 20);
  }

  @Test
  void queuedReadsDoNotCauseRefusalsOnOtherConnections() {
    Query read = new Query.Read("history", 0, 0, 1 << 20);
    Command append = ChannelFixture.createAppend(0);
    for (int connection = 0; connection < 20; connection++) {
      sendOnNewConnection(Collections.nCopies(32, read));
    }
    sendOnNewConnection(List.of(append));
    cluster.runForMillis(100);

    assertThat(cluster.requests).hasSize(20 * 32 + 1).contains(append);
  }

  private void sendOnNewConnection(List<Request> requests) {
    ConnectionHandler handler = group.acceptConnection(this);
    var encoder = new ClientMessageEncoder(new FrameWriter(Unpooled::buffer, handler::onFrame));
    encoder.writeHello(new Hello("", 0));
    for (int id = 0; id < requests.size(); id++) {
      encoder.writeRequest(id, requests.get(id), 0, NO_PREDECESSOR, RequestOptions.DIRECT);
    }
    encoder.flush();
  }

  @Test
  void relayedRequestNeedsTheClientsPermission() {
    var channelLoop = node.process.createLoop();
    group.enableRelay(
        cluster.network.createEndpoint(node.process, channelLoop),
        cluster.getTable().nodes().get(0).address());
    Permissions onlyCommits =
        request ->
            request instanceof Command.Commit
                ? null
                : new Response.Refused(ErrorCode.FORBIDDEN, "no grant");
    ConnectionHandler restricted = group.acceptConnection(this, credential -> onlyCommits);
    var encoder = new ClientMessageEncoder(new FrameWriter(Unpooled::buffer, restricted::onFrame));
    encoder.writeHello(new Hello("", 0));
    encoder.writeRequest(
        0, ChannelFixture.createAppend(0), 0, NO_PREDECESSOR, RequestOptions.RELAYED);
    encoder.writeRequest(
        1, new Command.Commit(ChannelFixture.ATTEMPT), 0, NO_PREDECESSOR, RequestOptions.RELAYED);
    encoder.flush();
    cluster.runForMillis(100);

    assertThat(String.join("", sentFrames)).containsOnlyOnce("no grant");
    assertThat(cluster.requests).containsExactly(new Command.Commit(ChannelFixture.ATTEMPT));
  }

  @Test
  void relayedReadsOfALeaderlessShardDoNotFillTheConnectionsWindow() {
    ClientMessageEncoder encoder = openRelayOfLeaderlessShard();

    for (int id = 0; id < 100; id++) {
      encoder.writeRequest(
          id, new Query.Read("s", 0, 0, 1 << 20), 0, NO_PREDECESSOR, RequestOptions.RELAYED);
    }
    encoder.flush();
    cluster.runForMillis(10);

    assertThat(String.join("", sentFrames)).isNotEmpty().doesNotContain("queue is full");
  }

  @Test
  void unansweredRequestsOfOneTokenLeaveMemoryForAnother() throws Exception {
    int recordBytes = 100_000;
    group.setSharedPayloadBudget(new Semaphore(10 * recordBytes));
    cluster.script = request -> ScriptedCluster.NO_RESPONSE;
    Command append =
        new Command.Append(
            ChannelFixture.ATTEMPT, 0, RecordBatch.ofStrings("1".repeat(recordBytes)));
    for (String token : List.of("first", "second")) {
      sentFrames.clear();
      ConnectionHandler handler = group.acceptConnection(this);
      var encoder = new ClientMessageEncoder(new FrameWriter(Unpooled::buffer, handler::onFrame));
      encoder.writeHello(new Hello(token, 0));
      for (int id = 0; id < (token.equals("first") ? 10 : 1); id++) {
        encoder.writeRequest(id, append, 0, NO_PREDECESSOR, RequestOptions.DIRECT);
      }
      encoder.flush();
      cluster.runForMillis(100);
    }

    KnownIssues.expectFailure(
        "One token can take a node's whole capacity",
        "request buffers cannot hold",
        () -> assertThat(String.join("", sentFrames)).doesNotContain("request buffers"));
  }

  /** The WebSocket sends one before an append, and cannot choose another node. */
  @Test
  void relayedDescriptionOfALeaderlessShardWaits() {
    ClientMessageEncoder encoder = openRelayOfLeaderlessShard();

    encoder.writeRequest(0, new Query.Describe("s"), 0, NO_PREDECESSOR, RequestOptions.RELAYED);
    encoder.flush();
    cluster.runForMillis(10);

    assertThat(sentFrames).isEmpty();
  }

  private ClientMessageEncoder openRelayOfLeaderlessShard() {
    group.enableRelay(
        cluster.network.createEndpoint(node.process, node.process.createLoop()),
        cluster.getTable().nodes().get(0).address());
    ConnectionHandler relay = group.acceptConnection(this);
    var encoder = new ClientMessageEncoder(new FrameWriter(Unpooled::buffer, relay::onFrame));
    encoder.writeHello(new Hello("", 0));
    encoder.flush();
    cluster.runForMillis(100);
    node.setLeader(new ShardLeader(0, 1, 0));
    cluster.runForMillis(100);
    sentFrames.clear();
    return encoder;
  }

  @Test
  void framesAfterTheHelloAreBoundedByTheRequestLimit() {
    receiveFrame(HELLO);

    int requestBytes = Limits.DEFAULT.maxRequestBytes();
    assertThat(maxFrameBytes).isBetween(requestBytes, requestBytes + (1 << 20));
  }

  @Test
  void bindingsBeyondTheConnectionsMemoryCloseIt() {
    receiveFrame(HELLO);
    var encoder = new ClientMessageEncoder(new FrameWriter(Unpooled::buffer, session::onFrame));
    for (int id = 0; id < 1000; id++) {
      // A commit releases its handle, and the next binding replaces the charge.
      encoder.writeRequest(
          id,
          new Command.Commit(createLongAttemptId(id)),
          0,
          NO_PREDECESSOR,
          RequestOptions.DIRECT);
    }
    encoder.flush();
    assertThat(closed).isFalse();

    for (int id = 1000; id < 1100; id++) {
      encoder.writeRequest(
          id,
          new Command.Prepare(createLongAttemptId(id), 0, false),
          0,
          NO_PREDECESSOR,
          RequestOptions.DIRECT);
    }
    encoder.flush();

    assertThat(closed).isTrue();
    assertThat(String.join("", sentFrames)).containsOnlyOnce(MemoryAccount.EXHAUSTED_DETAIL);
  }

  @Test
  void leaseIsRenewedAtHalfItsLengthAndReleasedByItsReader() {
    subscribeReaders(1);
    cluster.runForMillis(Command.RenewTtl.MAX_LEASE_MS * 3 / 4);
    receiveFrame("060001");
    cluster.runForMillis(TTL_MS);

    assertThat(cluster.getRequests(Command.RenewTtl.class))
        .map(renewal -> renewal.leaseMs() > 0)
        .containsExactly(true, true, false);
  }

  @Test
  void closedConnectionLeavesItsLeaseToTheNextNode() {
    subscribeReaders(1);
    cluster.runForMillis(100);
    session.onClose();
    cluster.runForMillis(TTL_MS);

    assertThat(cluster.getRequests(Command.RenewTtl.class))
        .map(renewal -> renewal.leaseMs() > 0)
        .containsExactly(true);
  }

  @Test
  void unansweredRenewalsGetNoRequestRefused() {
    group.setSharedPayloadBudget(new Semaphore(0));
    cluster.script = request -> ScriptedCluster.NO_RESPONSE;
    subscribeReaders(20_000);
    cluster.runForMillis(1_000);

    sendOnNewConnection(List.of(createOpen(100)));
    cluster.runForMillis(100);

    assertThat(cluster.getRequests(Command.Open.class)).hasSize(1);
  }

  @Test
  void refusedRenewalsBackOff() {
    cluster.script = request -> new Response.Refused(ErrorCode.OVERLOADED, "scripted");
    subscribeReaders(1);

    cluster.runForMillis(TTL_MS * 2 / 5);

    assertThat(cluster.requests.size()).isBetween(8, 25);
  }

  private void subscribeReaders(int readerCount) {
    accountLimitBytes = Long.MAX_VALUE;
    group.enableRelay(
        cluster.network.createEndpoint(node.process, node.process.createLoop()),
        cluster.getTable().nodes().get(0).address());
    receiveFrame(HELLO);
    var encoder = new ClientMessageEncoder(new FrameWriter(Unpooled::buffer, session::onFrame));
    for (int id = 0; id < readerCount; id++) {
      encoder.writeSubscribe(id, "s", false, id + 1, 0);
    }
    encoder.flush();
    cluster.runForMillis(100);
    var expiry = new Expiry(TTL_MS, Expiry.UNSET);
    var info = new StreamInfo("s", 1, "text/plain", 0, 0, false, null, expiry, "", 0, 0);
    node.subscribers.forEach(
        subscriber -> subscriber.onChange(new StreamChange.Snapshot(info, List.of())));
    for (long delayMs = 0; delayMs < TTL_MS; delayMs += 1_000) {
      cluster.scheduler.schedule(TimeUnit.MILLISECONDS.toNanos(delayMs), session::onFrameProgress);
    }
  }

  @Test
  void subscriptionsBeyondTheConnectionsMemoryAreRefused() {
    receiveFrame(HELLO);
    var encoder = new ClientMessageEncoder(new FrameWriter(Unpooled::buffer, session::onFrame));
    for (int id = 0; id < 100; id++) {
      encoder.writeSubscribe(id, "s".repeat(1000), false, 0, 0);
    }
    encoder.flush();
    cluster.runForMillis(100);
    assertThat(node.subscribers).hasSizeBetween(1, 50);
    assertThat(String.join("", sentFrames)).contains(MemoryAccount.EXHAUSTED_DETAIL);

    for (int id = 0; id < 100; id++) {
      encoder.writeUnsubscribe(id, true);
    }
    encoder.flush();

    assertThat(accountBytes).isZero();
    assertThat(closed).isFalse();
  }

  @Test
  void concurrentTasksCountInThePayloadBudget() {
    group.setSharedPayloadBudget(new Semaphore(200_000));

    sendOnNewConnection(Collections.nCopies(3, createOpen(4096)));
    cluster.runForMillis(100);

    assertThat(cluster.requests).hasSize(1);
  }

  @Test
  void smallRequestsCountWithTheirOverhead() {
    group.setSharedPayloadBudget(new Semaphore(0));

    for (int connection = 0; connection < 2; connection++) {
      sendOnNewConnection(Collections.nCopies(20_000, new Query.Describe("s")));
    }
    cluster.runForMillis(100);

    assertThat(cluster.requests.size()).as("8 MiB of reserve").isEqualTo(32_768);
  }

  @Test
  void outcomesHaveTheirOwnBound() {
    List<Request> commits =
        IntStream.range(0, 10_000)
            .<Request>mapToObj(id -> new Command.Commit(createLongAttemptId(id)))
            .toList();

    sendOnNewConnection(commits);
    sendOnNewConnection(commits);
    cluster.runForMillis(100);
    assertThat(cluster.requests.size()).isBetween(10_000, (32 << 20) / 2000);

    cluster.requests.clear();
    sendOnNewConnection(commits);
    cluster.runForMillis(100);
    assertThat(cluster.requests.size()).isEqualTo(10_000);
  }

  @Test
  void subscriptionsThatWaitForTheShardLoopAreBounded() {
    receiveFrame(HELLO);
    var encoder = new ClientMessageEncoder(new FrameWriter(Unpooled::buffer, session::onFrame));
    for (int id = 0; id < 20_000; id++) {
      encoder.writeSubscribe(id, "s".repeat(1000), false, 0, 0);
      encoder.writeUnsubscribe(id, true);
    }
    encoder.flush();
    cluster.runForMillis(100);
    assertThat(sentFrames).anyMatch(frame -> frame.contains("queue of new subscriptions is full"));

    receiveFrame(SUBSCRIBE);
    assertThat(node.subscribers).hasSize(1);
  }

  @Test
  void concurrentTasksBeyondTheLimitAreNotRetained() {
    sendOnNewConnection(List.of(createOpen(20_000)));
    cluster.runForMillis(100);

    assertThat(String.join("", sentFrames)).contains("concurrentTasks", "4097");
    assertThat(cluster.requests).isEmpty();
  }

  private static AttemptId createLongAttemptId(int index) {
    return new AttemptId("s".repeat(1000), "p", new Epoch(0, 1, 1), "writer-" + index);
  }

  private static Command.Open createOpen(int taskCount) {
    return new Command.Open(
        new AttemptId("s", "p", new Epoch(0, taskCount, 1), "w"),
        1,
        LongStream.range(0, taskCount).boxed().toList(),
        0,
        "application/json",
        "");
  }

  @Override
  public MemoryAccount getMemoryAccount() {
    return new MemoryAccount() {
      @Override
      public boolean tryAddBytes(long byteCount) {
        boolean fits = accountBytes + byteCount <= accountLimitBytes;
        accountBytes += fits ? byteCount : 0;
        return fits;
      }
    };
  }

  @Override
  public void setMaxFrameBytes(int byteCount) {
    maxFrameBytes = byteCount;
  }

  private void receiveFrame(String hex) {
    session.onFrame(Unpooled.wrappedBuffer(ByteBufUtil.decodeHexDump(hex)));
    cluster.runForMillis(10);
  }

  @Override
  public ByteBuf allocateFrame() {
    return Unpooled.buffer();
  }

  @Override
  public void send(ByteBuf frame) {
    sentFrames.add(frame.toString(UTF_8));
  }

  @Override
  public long getPendingBytes() {
    return pendingBytes;
  }

  @Override
  public void close() {
    closed = true;
  }
}
