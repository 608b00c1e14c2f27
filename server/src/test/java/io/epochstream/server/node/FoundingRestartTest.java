package io.epochstream.server.node;

import static io.epochstream.server.node.DirectoryFixtures.sendRequest;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.awaitility.Awaitility.await;

import io.epochstream.controller.ClusterFounder;
import io.epochstream.controller.network.ControlClient;
import io.epochstream.controller.network.ControlMessage;
import io.epochstream.controller.network.ControlSession;
import io.epochstream.controller.network.JoinClient;
import io.epochstream.protocol.NodeInfo;
import io.epochstream.runtime.netty.NettyEventLoop;
import io.epochstream.runtime.netty.NettyNetwork;
import io.epochstream.runtime.netty.PortListener.Endpoint;
import io.epochstream.runtime.netty.TransportSecurity;
import io.epochstream.storage.FileDisk;
import io.epochstream.testsupport.KnownIssues;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class FoundingRestartTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private final List<NodeInfo> nodes = LoopbackNodes.createNodes(3, 3, 0);

  @TempDir Path directory;

  @Test
  void foundingWaitsForAnEnlistedNodeThatHasStopped() throws Exception {
    new FoundingRequest(3, 1).writeTo(new FileDisk(directory.resolve("0")));
    Future<NodeServer> founderStart = startNode(0);
    enlistAndStopNode(nodes.get(1));
    Future<NodeServer> lastStart =
        startLastNode(founderStart, new ControlMessage.Unavailable("stopped"));

    try (NodeServer restarted = startNode(1).get();
        NodeServer founder = founderStart.get();
        NodeServer last = lastStart.get()) {
      await()
          .atMost(TIMEOUT)
          .until(() -> founder.isReady() && last.isReady() && restarted.isReady());
    }
  }

  @Test
  void nodeThatStopsAfterItsConfirmationCreatesItsShards() throws Exception {
    new FoundingRequest(3, 1).writeTo(new FileDisk(directory.resolve("0")));
    Future<NodeServer> founderStart = startNode(0);
    enlistAndStopNode(nodes.get(1));

    try (NodeServer last = startLastNode(founderStart, new ControlMessage.Accepted()).get();
        NodeServer founder = founderStart.get();
        NodeServer restarted = startNode(1).get()) {
      await().atMost(TIMEOUT).until(() -> founder.isReady() && last.isReady());

      KnownIssues.expectFailure(
          "A shard never starts if all its nodes stop within seconds of the founding",
          () ->
              assertThatCode(() -> await().atMost(Duration.ofSeconds(5)).until(restarted::isReady))
                  .doesNotThrowAnyException());
    }
  }

  @Test
  void progressNamesANodeThatFailedItsConfirmation() throws Exception {
    ClusterFounder founder = new ClusterFounder(nodes.get(0), 2, 1);
    founder.handleRequest(new ControlMessage.Join(nodes.get(1)), reply -> {});
    CompletableFuture<List<NodeInfo>> confirmedNodes = new CompletableFuture<>();
    try (NettyEventLoop loop = new NettyEventLoop("founder")) {
      ControlClient client = new ControlClient(loop, new NettyNetwork(loop), "");
      loop.execute(() -> founder.confirmNodes(client, confirmedNodes::complete));
      assertThat(confirmedNodes.get()).isEmpty();
    }

    assertThat(founder.describeProgress()).contains(nodes.get(1).address().toString());
  }

  @Test
  void nodeThatConfirmsAfterThreeSecondsStaysEnlisted() throws Exception {
    assertThat(confirmNodesWithDelay(Duration.ofSeconds(3))).hasSize(2);
  }

  @Test
  void nodeThatConfirmsAfterElevenSecondsStaysEnlisted() throws Exception {
    List<NodeInfo> confirmedNodes = confirmNodesWithDelay(Duration.ofSeconds(11));

    KnownIssues.expectFailure(
        "A slow founder drops running nodes", () -> assertThat(confirmedNodes).hasSize(2));
  }

  private List<NodeInfo> confirmNodesWithDelay(Duration replyDelay) throws Exception {
    ClusterFounder founder = new ClusterFounder(nodes.get(0), 2, 1);
    founder.handleRequest(new ControlMessage.Join(nodes.get(1)), reply -> {});
    CompletableFuture<List<NodeInfo>> confirmedNodes = new CompletableFuture<>();
    try (NettyEventLoop loop = new NettyEventLoop("founder");
        NodePort port = new NodePort(loop, nodes.get(1).address(), TransportSecurity.NONE)) {
      ControlSession.RequestHandler handler =
          (request, callback) ->
              loop.schedule(
                  replyDelay.toNanos(), () -> callback.accept(new ControlMessage.Accepted()));
      port.startFounding(
          Endpoint.ofFramed(
              loop, connection -> new ControlSession(loop, connection, "", handler, null)));
      ControlClient client = new ControlClient(loop, new NettyNetwork(loop), "");
      loop.execute(() -> founder.confirmNodes(client, confirmedNodes::complete));
      return confirmedNodes.get();
    }
  }

  /**
   * Starts the last node, and answers the founder's confirmation of the second with {@code reply}.
   */
  private Future<NodeServer> startLastNode(Future<NodeServer> founderStart, ControlMessage reply)
      throws IOException {
    AtomicBoolean isAnswered = new AtomicBoolean();
    ControlSession.RequestHandler handler =
        (request, callback) -> {
          callback.accept(reply);
          isAnswered.set(true);
        };
    try (NettyEventLoop loop = new NettyEventLoop("enlisted");
        NodePort port = new NodePort(loop, nodes.get(1).address(), TransportSecurity.NONE)) {
      port.startFounding(
          Endpoint.ofFramed(
              loop, connection -> new ControlSession(loop, connection, "", handler, null)));
      Future<NodeServer> lastStart = startNode(2);
      await()
          .atMost(TIMEOUT)
          .until(
              () ->
                  founderStart.isDone()
                      || (isAnswered.get() && reply instanceof ControlMessage.Unavailable));
      return lastStart;
    }
  }

  /** Runs only the join, because {@link NodeServer#start} cannot be interrupted. */
  private void enlistAndStopNode(NodeInfo node) {
    NettyEventLoop loop = new NettyEventLoop("join", failure -> {});
    try {
      new JoinClient(
              loop, new NettyNetwork(loop), node, "", List.of(nodes.get(0).address()), result -> {})
          .start();
      URI url = URI.create("http://" + nodes.get(0).address());
      await()
          .atMost(TIMEOUT)
          .ignoreExceptions()
          .until(() -> sendRequest(url, "GET", "/readyz", "").body().contains("has 2 of 3"));
    } finally {
      loop.close();
    }
  }

  private Future<NodeServer> startNode(int index) {
    ServerOptions options =
        ServerOptions.parse(
            List.of(
                "--data-dir=" + directory.resolve(Integer.toString(index)),
                "--port=" + nodes.get(index).address().getPort(),
                "--machine=" + nodes.get(index).machine(),
                "--join=" + nodes.get(0).address()));
    FutureTask<NodeServer> task =
        new FutureTask<>(() -> NodeServer.start(options, RuntimeDecorator.NONE, failure -> {}));
    new Thread(task).start();
    return task;
  }
}
