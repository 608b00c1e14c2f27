package io.epochstream.server.node;

import static io.epochstream.server.node.DirectoryFixtures.sendRequest;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.Uninterruptibles;
import io.epochstream.controller.ClusterFounder;
import io.epochstream.controller.network.ControlClient;
import io.epochstream.controller.network.ControlMessage;
import io.epochstream.controller.network.ControlSession;
import io.epochstream.controller.network.Enlistment;
import io.epochstream.controller.network.JoinClient;
import io.epochstream.protocol.Feature;
import io.epochstream.protocol.NodeInfo;
import io.epochstream.runtime.netty.NettyEventLoop;
import io.epochstream.runtime.netty.NettyNetwork;
import io.epochstream.runtime.netty.PortListener.Endpoint;
import io.epochstream.runtime.netty.TransportSecurity;
import io.epochstream.storage.FileDisk;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class FoundingRestartTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private final List<NodeInfo> nodes = LoopbackNodes.createNodes(3, 3, 0);

  @TempDir Path directory;

  @Test
  void foundingWaitsForACandidateThatHasStopped() throws Exception {
    new FoundingRequest(3, 1).writeTo(new FileDisk(directory.resolve("0")));
    Future<NodeServer> founderStart = startNode(0);
    runJoinUntil(1, () -> fetchProgress().contains("has 2 of 3"));
    Future<NodeServer> lastStart = startNode(2);
    waitUntil(
        () ->
            fetchProgress().contains("2 of 3")
                && fetchProgress().contains(nodes.get(1).address() + " has not asked again"));

    try (NodeServer restarted = startNode(1).get();
        NodeServer founder = founderStart.get();
        NodeServer last = lastStart.get()) {
      waitUntil(() -> founder.isReady() && last.isReady() && restarted.isReady());
    }
  }

  @Test
  void nodeThatStopsAfterItsEnlistmentCreatesItsShards() throws Exception {
    new FoundingRequest(3, 1).writeTo(new FileDisk(directory.resolve("0")));
    Future<NodeServer> founderStart = startNode(0);
    Future<NodeServer> lastStart = startNode(2);
    runJoinUntil(1, founderStart::isDone);

    try (NodeServer last = lastStart.get();
        NodeServer founder = founderStart.get()) {
      waitUntil(() -> founder.isReady() && last.isReady());
      try (NodeServer restarted = startNode(1).get()) {
        waitUntil(restarted::isReady);
      }
    }
  }

  @Test
  void progressNamesANodeThatTheFounderCannotReach() throws Exception {
    try (NettyEventLoop loop = new NettyEventLoop("founder")) {
      ClusterFounder founder = createFounder(loop);

      assertThat(sendJoin(loop, founder, "")).isInstanceOf(ControlMessage.Unavailable.class);
      assertThat(founder.describeProgress()).contains("cannot reach " + nodes.get(1).address());
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 11})
  void nodeThatAnswersSlowlyIsEnlisted(int delaySeconds) throws Exception {
    try (NettyEventLoop loop = new NettyEventLoop("founder");
        NettyEventLoop slowLoop = new NettyEventLoop("node");
        NodePort port = new NodePort(slowLoop, nodes.get(1).address(), TransportSecurity.NONE)) {
      serveIdentify(port);
      slowLoop.execute(
          () -> Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(delaySeconds)));
      ClusterFounder founder = createFounder(loop);

      var proposal = (ControlMessage.Enlisted) sendJoin(loop, founder, "");
      assertThat(founder.listMembers()).isEmpty();
      sendJoin(loop, founder, proposal.proposedClusterId());

      assertThat(founder.listMembers()).hasSize(2);
    }
  }

  private ClusterFounder createFounder(NettyEventLoop loop) {
    return new ClusterFounder(
        new ControlClient(loop, new NettyNetwork(loop), ""), "cluster", nodes.get(0), 2, 1);
  }

  private ControlMessage sendJoin(NettyEventLoop loop, ClusterFounder founder, String enlistedId)
      throws Exception {
    CompletableFuture<ControlMessage> reply = new CompletableFuture<>();
    loop.execute(
        () ->
            founder.handleRequest(
                new ControlMessage.Join(nodes.get(1), enlistedId, Feature.SUPPORTED_LEVELS),
                reply::complete));
    return reply.get();
  }

  private static void serveIdentify(NodePort port) {
    NettyEventLoop loop = port.getLoop();
    port.startFounding(
        Endpoint.ofFramed(
            loop,
            connection -> new ControlSession(loop, connection, "", (request, reply) -> {}, null)));
  }

  /** Runs only a node's join, because {@link NodeServer#start} cannot be interrupted. */
  private void runJoinUntil(int index, Callable<Boolean> condition) throws IOException {
    NodeInfo node = nodes.get(index);
    Enlistment enlistment =
        new EnlistmentFile(new FileDisk(directory.resolve(Integer.toString(index))), () -> {});
    try (NettyEventLoop loop = new NettyEventLoop("join", failure -> {});
        NodePort port = new NodePort(loop, node.address(), TransportSecurity.NONE)) {
      serveIdentify(port);
      List<HostAndPort> seeds = List.of(nodes.get(0).address());
      new JoinClient(loop, new NettyNetwork(loop), node, "", seeds, enlistment, reply -> {})
          .start();
      waitUntil(condition);
    }
  }

  private String fetchProgress() {
    return sendRequest(URI.create("http://" + nodes.get(0).address()), "GET", "/readyz", "").body();
  }

  private static void waitUntil(Callable<Boolean> condition) {
    await().atMost(TIMEOUT).ignoreExceptions().until(condition);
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
