package io.epochstream.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.ObjectArrays;
import com.google.common.reflect.Reflection;
import io.epochstream.client.token.AccessTokens;
import io.epochstream.client.token.Grant;
import io.epochstream.runtime.EventLoop;
import io.epochstream.server.node.EmbeddedCluster;
import io.epochstream.server.node.NodeEnvironment;
import io.epochstream.server.node.RuntimeDecorator;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClockSkewTest implements RuntimeDecorator {
  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private volatile long peerOffsetMs;

  @Test
  void nodeBehindItsPeersIsNotReadyAndRefusesTokensThatHaveExpiredForThem(@TempDir Path directory)
      throws Exception {
    String[] options =
        ObjectArrays.concat(
            TestKeys.generateKeys(directory).getOptions("cluster-secret-file", "token-secret-file"),
            "--token-audience=test");
    try (EmbeddedCluster cluster = EmbeddedCluster.start(directory, 3, options)) {
      for (int index = 1; index < 3; index++) {
        cluster.stopNode(index);
        cluster.startNode(index, this);
        cluster.waitUntilReady();
      }
      URI url = cluster.getUrls().get(0);
      assertThat(sendGet(url, "/v1/node", 600).statusCode()).isEqualTo(200);

      peerOffsetMs = Duration.ofHours(1).toMillis();
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> sendGet(url, "/v1/node", 600).statusCode() == 401);

      HttpResponse<String> readiness = sendGet(url, "/readyz", 7200);
      assertThat(readiness.statusCode()).isEqualTo(503);
      assertThat(readiness.body()).contains("synchronize the clocks");
      assertThat(sendGet(url, "/healthz", 7200).statusCode()).isEqualTo(200);
      assertThat(sendGet(url, "/metrics", 7200).body())
          .containsPattern("epochstream_clock_offset_seconds -3[56]\\d\\d");

      peerOffsetMs = 0;
      cluster.waitUntilReady();
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> sendGet(url, "/v1/node", 600).statusCode() == 200);
    }
  }

  private HttpResponse<String> sendGet(URI url, String path, int tokenTtlSeconds) throws Exception {
    String token =
        AccessTokens.createToken(
            TestKeys.TOKEN_SECRET,
            "test",
            Instant.now().plusSeconds(tokenTtlSeconds),
            List.of(Grant.forPrefix(Grant.Action.ADMIN, "")));
    return http.send(
        HttpRequest.newBuilder(url.resolve(path))
            .header("Authorization", "Bearer " + token)
            .build(),
        HttpResponse.BodyHandlers.ofString());
  }

  @Override
  public NodeEnvironment decorateEnvironment(NodeEnvironment environment) {
    EventLoop loop = environment.loop();
    return new NodeEnvironment(
        Reflection.newProxy(
            EventLoop.class,
            (proxy, method, arguments) ->
                method.getName().equals("currentTimeMillis")
                    ? Long.valueOf(loop.currentTimeMillis() + peerOffsetMs)
                    : method.invoke(loop, arguments)),
        environment.network(),
        environment.disk(),
        environment.store(),
        environment.logExecutor(),
        environment.logCopyExecutor(),
        environment.storeWriteExecutor(),
        environment.storeFlushExecutor(),
        environment.readExecutor(),
        environment.bulkReadExecutor());
  }
}
