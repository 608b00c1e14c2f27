package io.epochstream.testkit.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.server.node.EmbeddedCluster;
import io.epochstream.testsupport.KnownIssues;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A proxy forwards a copy of a delete after the client has repeated it and reused the name. */
class DelayedProxyRequestTest {
  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private EmbeddedCluster cluster;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws Exception {
    cluster = EmbeddedCluster.start(directory, 1);
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void delayedDeleteWithIncarnationLeavesNextStream() throws Exception {
    String offset = createStream().headers().firstValue("Stream-Next-Offset").orElseThrow();
    String incarnation = Long.toString(Long.parseLong(offset.substring(0, offset.indexOf('_'))));
    assertThat(
            readAfterDelayedCopy(buildRequest("DELETE").header("Stream-Incarnation", incarnation)))
        .isEqualTo(200);
  }

  @Test
  void delayedDeleteWithoutIncarnationLeavesNextStream() throws Exception {
    createStream();
    int status = readAfterDelayedCopy(buildRequest("DELETE"));
    KnownIssues.expectFailure(
        "A request that a proxy delays changes the next stream of that name",
        "expected: 200 but was: 404",
        () -> assertThat(status).isEqualTo(200));
  }

  /** Returns the status of a read of the next stream. */
  private int readAfterDelayedCopy(HttpRequest.Builder delete) throws Exception {
    assertThat(sendRequest(delete).statusCode()).isEqualTo(204);
    createStream();
    sendRequest(delete);
    return sendRequest(buildRequest("GET")).statusCode();
  }

  private HttpResponse<Void> createStream() throws Exception {
    HttpResponse<Void> response = sendRequest(buildRequest("PUT"));
    assertThat(response.statusCode()).isEqualTo(201);
    return response;
  }

  private HttpRequest.Builder buildRequest(String method) {
    return HttpRequest.newBuilder(cluster.getUrls().get(0).resolve("/v1/stream/chat"))
        .method(method, HttpRequest.BodyPublishers.noBody());
  }

  /** A node refuses writes unseen for a second after a pause, which a loaded machine can cause. */
  private HttpResponse<Void> sendRequest(HttpRequest.Builder request) throws Exception {
    HttpResponse<Void> response =
        http.send(request.build(), HttpResponse.BodyHandlers.discarding());
    for (int resendCount = 0; response.statusCode() == 503 && resendCount < 50; resendCount++) {
      Thread.sleep(200);
      response = http.send(request.build(), HttpResponse.BodyHandlers.discarding());
    }
    return response;
  }
}
