package io.epochstream.server.api;

import static io.epochstream.client.token.Grant.Action.ADMIN;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.client.token.AccessTokens;
import io.epochstream.client.token.Grant;
import io.epochstream.server.node.EmbeddedCluster;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Five nodes with tokens, three of which store one closed stream. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ReplicaRedirectTest {
  private static final String SECRET = "t".repeat(32);
  private static final String ENCODED_STREAM =
      URLEncoder.encode("é &redirect=replica;+#", UTF_8).replace("+", "%20");
  private static final String TOKEN =
      AccessTokens.createToken(
          SECRET,
          "test",
          Instant.parse("2100-01-01T00:00:00Z"),
          List.of(Grant.forPrefix(ADMIN, "")));
  private static final String PLAIN_TARGET =
      "/v1/events?stream=" + ENCODED_STREAM + "&access_token=" + TOKEN;
  private static final String TARGET = PLAIN_TARGET + "&redirect=replica";

  @TempDir static Path directory;
  private static EmbeddedCluster cluster;
  private static List<URI> replicaUrls;

  /** A node without a replica of the stream. */
  private static ApiClient gateway;

  @BeforeAll
  static void startCluster() throws IOException {
    Path secretFile = Files.writeString(directory.resolve("secret"), SECRET);
    cluster =
        EmbeddedCluster.start(
            directory,
            5,
            "--token-secret-file=" + secretFile,
            "--token-audience=test",
            "--cluster-secret-file="
                + Files.writeString(directory.resolve("cluster-secret"), "c".repeat(32)));
    new ApiClient(cluster.getUrls().get(0))
        .send(
            "PUT",
            "/v1/stream/" + ENCODED_STREAM,
            "[1,2]",
            "Authorization",
            "Bearer " + TOKEN,
            "Content-Type",
            "application/json",
            "Stream-Closed",
            "true")
        .expectStatus(201);
    var urlsByStatus =
        cluster.getUrls().stream()
            .collect(Collectors.groupingBy(url -> new ApiClient(url).get(TARGET).status()));
    assertThat(urlsByStatus).containsOnlyKeys(200, 307);
    replicaUrls = urlsByStatus.get(200);
    gateway = new ApiClient(urlsByStatus.get(307).get(0));
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  @Timeout(60)
  void redirectsGoToAllThreeNodesThatServeTheStreamThemselves() throws InterruptedException {
    assertThat(replicaUrls).hasSize(3);
    waitUntilRedirectsReach(replicaUrls);
  }

  @Test
  void locationKeepsTheReadParametersAndCannotRedirectAgain() {
    URI location = fetchLocation(TARGET + "&last=1&avoid=" + replicaUrls.get(0));
    assertThat(location.toString()).endsWith(PLAIN_TARGET + "&last=1");
    try (SseReader reader = gateway.openEvents(location.toString())) {
      reader.expectEvent("start", "'offset':1");
      reader.expectEvent("records", "'offset':1,'records':[2]");
      reader.expectEvent("end", "'offset':2");
    }
  }

  @Test
  void avoidedNodeIsNoTarget() {
    assertThat(sampleRedirectUrls(TARGET + "&avoid=" + replicaUrls.get(0)))
        .isSubsetOf(replicaUrls.subList(1, 3));
  }

  @Test
  void nodeWithoutAReplicaServesWhatItCannotRedirect() {
    String avoidAll =
        replicaUrls.stream().map(url -> "&avoid=" + url).collect(Collectors.joining());
    for (String target :
        List.of(
            PLAIN_TARGET,
            TARGET + avoidAll,
            TARGET + "&stream=other",
            TARGET + "&padding=" + "x".repeat(3 << 10))) {
      try (SseReader reader = gateway.openEvents(target)) {
        reader.expectEvent("records", "'records':[1,2]");
      }
    }
  }

  @Test
  void redirectRequiresATokenAndNeverCopiesItFromTheHeader() {
    String target = "/v1/events?redirect=replica&stream=" + ENCODED_STREAM;
    assertThat(gateway.get(target).expectStatus(401).getHeader("Location")).isNull();
    assertThat(fetchLocation(target, "Authorization", "Bearer " + TOKEN).getRawQuery())
        .isEqualTo("stream=" + ENCODED_STREAM);
  }

  @Test
  void malformedParametersAreRefused() {
    gateway.get(PLAIN_TARGET + "&redirect=true").expectProblem(400, "INVALID_REQUEST");
    gateway.get(TARGET + "&avoid=127.0.0.1").expectProblem(400, "INVALID_REQUEST");
  }

  @Test
  @Order(Integer.MAX_VALUE)
  @Timeout(60)
  void stoppedNodeIsNoLongerATarget() throws InterruptedException {
    cluster.stopNode(cluster.getUrls().indexOf(replicaUrls.get(0)));
    waitUntilRedirectsReach(replicaUrls.subList(1, 3));
  }

  private static void waitUntilRedirectsReach(List<URI> expectedUrls) throws InterruptedException {
    while (!sampleRedirectUrls(TARGET).equals(Set.copyOf(expectedUrls))) {
      Thread.sleep(50);
    }
  }

  private static Set<URI> sampleRedirectUrls(String target) {
    return Stream.generate(() -> fetchLocation(target))
        .limit(50)
        .map(location -> URI.create(location.getScheme() + "://" + location.getAuthority()))
        .collect(Collectors.toSet());
  }

  private static URI fetchLocation(String target, String... headers) {
    return URI.create(gateway.get(target, headers).expectStatus(307).getHeader("Location"));
  }
}
