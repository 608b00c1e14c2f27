package io.epochstream.server.security;

import static io.epochstream.client.token.Grant.Action.ADMIN;
import static io.epochstream.client.token.Grant.Action.READ;
import static io.epochstream.client.token.Grant.Action.WRITE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.ObjectArrays;
import com.google.common.net.HostAndPort;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.ECDSASigner;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.PlainJWT;
import com.nimbusds.jwt.SignedJWT;
import io.epochstream.client.AttemptWriter;
import io.epochstream.client.EpochStreamClient;
import io.epochstream.client.StreamAdmin;
import io.epochstream.client.UnavailableException;
import io.epochstream.client.feed.FeedPage;
import io.epochstream.client.feed.FeedRequest;
import io.epochstream.client.tail.TailEvent;
import io.epochstream.client.tail.TailPosition;
import io.epochstream.client.token.AccessTokens;
import io.epochstream.client.token.Grant;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.Redirection;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.SeedPolicy;
import io.epochstream.protocol.StreamNames;
import io.epochstream.server.node.EmbeddedCluster;
import io.epochstream.testsupport.KnownIssues;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.net.Socket;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Three nodes with TLS, a cluster secret and both kinds of token key. */
class SecuredClusterTest {
  private static final String ISSUER = "https://login.example.com/acme";

  @TempDir static Path directory;
  private static String audience;
  private static EmbeddedCluster cluster;
  private static HttpClient http;
  private static ECKey signingKey;

  @BeforeAll
  static void startCluster() throws Exception {
    TestKeys keys = TestKeys.generateKeys(directory);
    signingKey = new ECKeyGenerator(Curve.P_256).generate();
    Files.writeString(directory.resolve("token-jwks-file"), new JWKSet(signingKey).toString());
    cluster =
        EmbeddedCluster.start(
            directory,
            3,
            ObjectArrays.concat(
                "--token-issuer=" + ISSUER,
                keys.getOptions(
                    "cluster-secret-file",
                    "token-secret-file",
                    "token-jwks-file",
                    "tls-certificate",
                    "tls-key",
                    "tls-ca")));
    http =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .sslContext(keys.clientContext())
            .build();
    audience = fetchAudience(cluster);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void onlyHealthChecksAndStaticFilesNeedNoToken() throws Exception {
    for (String path :
        List.of(
            "/v1/stream/a",
            "/v1/stream/a?offset=-1&live=sse",
            "/v1/stream/a?offset=now&live=long-poll",
            "/v1/events?stream=a",
            "/v1/streams",
            "/v1/streams/describe?stream=a",
            "/v1/attempts",
            "/v1/commits",
            "/v1/commits?live=sse",
            "/v1/node",
            "/v1/node/usage",
            "/metrics",
            "/v1/cluster")) {
      assertThat(getStatus("GET", path, "")).as(path).isEqualTo(401);
      assertThat(getStatus("GET", path, createToken(600, Grant.forPrefix(ADMIN, "other/"))))
          .as(path)
          .isEqualTo(403);
    }
    assertThat(getStatus("GET", "/healthz", "")).isEqualTo(200);
    assertThat(getStatus("GET", "/", "")).isEqualTo(200);
  }

  @Test
  void requestWithoutValidTokenIsRefusedBeforeItsBodyIsComplete() throws Exception {
    HostAndPort address = cluster.getAddresses().get(0);
    for (String token : List.of("", createToken(-1, Grant.forPrefix(WRITE, "")))) {
      try (Socket socket =
          http.sslContext().getSocketFactory().createSocket(address.getHost(), address.getPort())) {
        socket.setSoTimeout(30_000);
        String request =
            "POST /v1/attempts/batch HTTP/1.1\r\nAuthorization: Bearer %s\r\nContent-Length: 1000\r\n\r\n{"
                .formatted(token);
        socket.getOutputStream().write(request.getBytes(UTF_8));
        BufferedReader response =
            new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
        assertThat(response.lines().takeWhile(line -> !line.isEmpty()))
            .contains("HTTP/1.1 401 Unauthorized", "www-authenticate: Bearer");
      }
    }
  }

  @Test
  void grantsLimitActionAndName() throws Exception {
    String reader = createToken(600, Grant.forStream(READ, "scope/1"));
    String writer = createToken(600, Grant.forPrefix(WRITE, "scope/"));
    String admin = createToken(600, Grant.forPrefix(ADMIN, "scope/"));
    assertThat(getStatus("PUT", "/v1/stream/scope/1", reader)).isEqualTo(403);
    assertThat(getStatus("PUT", "/v1/stream/scope", writer)).isEqualTo(403);
    assertThat(getStatus("PUT", "/v1/stream/scope/1?access_token=" + writer, "")).isEqualTo(401);
    assertThat(getStatus("PUT", "/v1/stream/scope/1", writer)).isEqualTo(201);
    HttpResponse<String> read = sendRequest("GET", "/v1/stream/scope/1?access_token=" + reader, "");
    assertThat(read.statusCode()).isEqualTo(200);
    assertThat(read.headers().firstValue("Cache-Control").orElseThrow())
        .containsAnyOf("private", "no-store");
    assertThat(getStatus("GET", "/v1/events?stream=scope/1&stream=scope/10", reader))
        .isEqualTo(403);
    assertThat(getStatus("GET", "/v1/streams?prefix=scope/", admin)).isEqualTo(200);
    assertThat(
            getStatus(
                "GET",
                "/v1/streams?prefix=scope/",
                createToken(600, Grant.forStream(ADMIN, "scope/"))))
        .isEqualTo(403);
    assertThat(getStatus("DELETE", "/v1/stream/scope/1", writer)).isEqualTo(403);
    assertThat(getStatus("DELETE", "/v1/stream/scope/1", admin)).isEqualTo(204);
  }

  @Test
  void readTokenSeesOnlyTheFeedOfItsPrefix() throws Exception {
    try (EpochStreamClient writer =
        createClient(() -> createToken(600, Grant.forPrefix(WRITE, "tenant")))) {
      writeAttempt(writer, "tenant-a/1", 1);
      writeAttempt(writer, "tenant-b/1", 1);
    }
    String token = createToken(600, Grant.forPrefix(READ, "tenant-a/"));

    try (EpochStreamClient reader = createClient(() -> token)) {
      FeedRequest request = FeedRequest.ofPrefix("tenant-a/").withRecords();
      List<String> streams = new ArrayList<>();
      FeedPage page;
      do {
        page = reader.getAdmin().readFeed(request).join();
        page.items().forEach(item -> streams.add(item.entry().stream()));
        request = request.withCursor(page.nextCursor());
      } while (!page.upToDate());
      assertThat(streams).containsExactly("tenant-a/1");
      assertThatThrownBy(reader.getAdmin().readFeed(FeedRequest.ofPrefix("tenant"))::join)
          .hasMessageContaining("has no");
    }
    assertThat(getStatus("GET", "/v1/commits?records=true&prefix=tenant-a/", token)).isEqualTo(200);
    assertThat(getStatus("GET", "/v1/commits?prefix=tenant-", token)).isEqualTo(403);
    assertThat(
            getStatus(
                "GET",
                "/v1/commits?prefix=tenant-a/1",
                createToken(600, Grant.forStream(READ, "tenant-a/1"))))
        .isEqualTo(403);
    // The response ends when its token expires.
    assertThat(
            sendRequest(
                    "GET",
                    "/v1/commits?live=sse&prefix=tenant-a/",
                    createToken(3, Grant.forPrefix(READ, "tenant-a/")))
                .body())
        .contains("UNAUTHENTICATED")
        .doesNotContain("tenant-b");
  }

  @Test
  void locationOfACreatedStreamUsesTls() throws Exception {
    var response =
        sendRequest(
            "PUT", "/v1/stream/located", createToken(600, Grant.forStream(WRITE, "located")));

    assertThat(response.headers().firstValue("Location"))
        .hasValue("https://" + cluster.getAddresses().get(0) + "/v1/stream/located");
  }

  @Test
  void tokenNeedsKnownKeyIssuerAudienceExpiryAndGrants() throws Exception {
    Grant grant = Grant.forPrefix(ADMIN, "");
    JWTClaimsSet claims = SignedJWT.parse(createToken(600, grant)).getJWTClaimsSet();
    assertThat(getStatus("GET", "/v1/node", signClaims(claims))).isEqualTo(200);
    for (String token :
        List.of(
            "a.b.c",
            new PlainJWT(claims).serialize(),
            createToken(-1, grant),
            AccessTokens.createToken(
                TestKeys.CLUSTER_SECRET,
                audience,
                ISSUER,
                Instant.now().plusSeconds(600),
                List.of(grant)),
            signClaims(new JWTClaimsSet.Builder(claims).audience("other").build()),
            signClaims(new JWTClaimsSet.Builder(claims).audience("epochstream").build()),
            signClaims(new JWTClaimsSet.Builder(claims).audience(List.of()).build()),
            signClaims(new JWTClaimsSet.Builder(claims).issuer(ISSUER + "2").build()),
            signClaims(new JWTClaimsSet.Builder(claims).issuer(null).build()),
            signClaims(new JWTClaimsSet.Builder(claims).expirationTime(null).build()),
            signClaims(
                new JWTClaimsSet.Builder(claims)
                    .claim("grants", List.of(Map.of("action", "admin")))
                    .build()))) {
      HttpResponse<String> response = sendRequest("GET", "/v1/node", token);
      assertThat(response.statusCode()).as(token).isEqualTo(401);
      assertThat(response.body()).doesNotContain(token);
    }
  }

  @Test
  void tailEndsWhenItsTokenExpires() throws Exception {
    HttpResponse<String> response =
        sendRequest(
            "GET", "/v1/events?stream=quiet", createToken(5, Grant.forStream(READ, "quiet")));
    assertThat(response.statusCode()).isEqualTo(200);
    assertThat(response.body()).contains("event: failure", "UNAUTHENTICATED");
  }

  @Test
  void secretsRotateWithoutRestart() throws Exception {
    String secret = "n".repeat(40);
    String token =
        AccessTokens.createToken(
            secret,
            audience,
            ISSUER,
            Instant.now().plusSeconds(600),
            List.of(Grant.forPrefix(ADMIN, "")));
    Files.writeString(
        directory.resolve("token-secret-file"), secret + "\n" + TestKeys.TOKEN_SECRET);
    await().atMost(Duration.ofMinutes(1)).until(() -> getStatus("GET", "/v1/node", token) == 200);
    Files.writeString(directory.resolve("token-secret-file"), TestKeys.TOKEN_SECRET);
    await().atMost(Duration.ofMinutes(1)).until(() -> getStatus("GET", "/v1/node", token) == 401);
  }

  @Test
  void binaryProtocolChecksTokenAndGrants() {
    try (EpochStreamClient anonymous = createClient(() -> "");
        EpochStreamClient reader =
            createClient(() -> createToken(600, Grant.forStream(READ, "binary")));
        EpochStreamClient writer =
            createClient(() -> createToken(600, Grant.forStream(WRITE, "binary")))) {
      assertThatThrownBy(() -> writeAttempt(anonymous, "binary", 1))
          .hasMessageContaining("token is required");
      assertThatThrownBy(() -> writeAttempt(reader, "binary", 1))
          .hasMessageContaining("no write grant");
      writeAttempt(writer, "binary", 1);
      assertThat(reader.openReader("binary").hasNext()).isTrue();
      assertThatThrownBy(() -> reader.openReader("binary2").hasNext())
          .hasMessageContaining("no read grant");
    }
  }

  @Test
  void grantOnADeletedGenerationDoesNotCoverAReusedId() throws Exception {
    String source = StreamNames.pinGeneration("reused", "a");
    String fork = StreamNames.pinGeneration("reused", "b");
    String adminToken = createToken(600, Grant.forStream(ADMIN, "reused"));
    try (EpochStreamClient admin = createClient(() -> adminToken)) {
      writeAttempt(admin, source, 1);
      admin.getAdmin().supersedeStream(source, fork).get();
      admin
          .getAdmin()
          .seedStream(
              new Command.Seed(
                  fork,
                  source,
                  List.of(),
                  List.of(),
                  "application/json",
                  "",
                  System.currentTimeMillis()))
          .get();
    }
    assertThat(getStatus("DELETE", "/v1/stream/reused?generations=all", adminToken)).isEqualTo(204);
    assertThat(getStatus("PUT", "/v1/stream/reused%1Fb", adminToken)).isEqualTo(201);

    int status =
        getStatus("GET", "/v1/stream/reused%1Fb", createToken(600, Grant.forStream(READ, source)));

    KnownIssues.expectFailure(
        "A grant on a deleted generation reads a stream that reuses its fork's id",
        "403",
        () -> assertThat(status).isEqualTo(403));
  }

  @Test
  void grantOnAGenerationAllowsReadsOfItsForksAndOfNoOtherStream() throws Exception {
    List<String> chain =
        Stream.of("a", "b", "c", "d").map(id -> StreamNames.pinGeneration("fork", id)).toList();
    String other = StreamNames.pinGeneration("fork", "other");
    String redirected = StreamNames.pinGeneration("fork", "redirected");
    try (EpochStreamClient admin =
        createClient(() -> createToken(600, Grant.forStream(ADMIN, "fork")))) {
      writeAttempt(admin, other, 1);
      admin.getAdmin().redirectStream(redirected, other, new Redirection("workflow", "", 0)).get();
      writeAttempt(admin, chain.get(0), 1);
      for (int index = 1; index < chain.size(); index++) {
        admin.getAdmin().supersedeStream(chain.get(index - 1), chain.get(index)).get();
        admin
            .getAdmin()
            .seedStream(
                new Command.Seed(
                    chain.get(index),
                    chain.get(index - 1),
                    List.of(),
                    List.of(),
                    "application/json",
                    "",
                    System.currentTimeMillis()))
            .get();
        writeAttempt(admin, chain.get(index), 1);
      }
      admin.getAdmin().closeStream(chain.get(3), StreamAdmin.ANY_INCARNATION, "completed").get();
      admin.getAdmin().deleteStream(chain.get(2), StreamAdmin.ANY_INCARNATION).get();
    }

    String token = createToken(600, Grant.forStream(ADMIN, chain.get(1)));
    for (String path :
        List.of(
            "/v1/stream/%s",
            "/v1/stream/%s?offset=-1&live=sse",
            "/v1/stream/%s?offset=-1&live=long-poll",
            "/v1/events?stream=%s",
            "/v1/events?stream=fork%%1Fb&stream=%s",
            "/v1/streams/describe?stream=%s",
            "/v1/streams/history?stream=%s")) {
      assertThat(getStatus("GET", path.formatted("fork%1Fd"), token)).as(path).isEqualTo(200);
      for (String name : List.of("fork%1Fa", "fork%1Fother", "fork%1Fabsent", "fork")) {
        assertThat(getStatus("GET", path.formatted(name), token)).as(path, name).isEqualTo(403);
      }
    }
    assertThat(getStatus("GET", "/v1/events?stream=fork%1Fd&stream=fork%1Fother", token))
        .isEqualTo(403);
    String set = "{\"streams\": [{\"stream\": \"fork\\u001fd\"}]}";
    assertThat(sendRequest("POST", "/v1/events", token, set).body()).contains("event: end");
    assertThat(getStatus("DELETE", "/v1/stream/fork%1Fd", token)).isEqualTo(403);
    assertThat(
            getStatus(
                "GET",
                "/v1/stream/fork%1Fother",
                createToken(600, Grant.forStream(READ, redirected))))
        .isEqualTo(403);

    try (EpochStreamClient reader = createClient(() -> token)) {
      assertThat(reader.openReader(chain.get(3)))
          .toIterable()
          .filteredOn(TailEvent.Records.class::isInstance)
          .hasSize(1);
      assertThatThrownBy(() -> reader.openReader(other).hasNext())
          .hasMessageContaining("no read grant");
      assertThatThrownBy(() -> reader.readRecords(other, TailPosition.START, 1))
          .hasMessageContaining("no read grant");
      // A successor of the holder's choice would give it any execution.
      assertThatThrownBy(() -> reader.getAdmin().supersedeStream(chain.get(1), other).get())
          .hasMessageContaining("no admin grant");
    }
  }

  @Test
  void lookupWithAReadGrantSucceedsWithoutRegistering() throws Exception {
    String token = createToken(600, Grant.forStream(READ, "lookup"));
    String generation = StreamNames.pinGeneration("lookup", "run");
    String body = "{\"stream\": \"lookup\\u001frun\", \"reference\": \"reference\"}";
    HttpRequest request =
        HttpRequest.newBuilder(cluster.getUrls().get(0).resolve("/v1/resolver/locate"))
            .header("Authorization", "Bearer " + token)
            .POST(HttpRequest.BodyPublishers.ofString(body))
            .build();
    assertThat(http.send(request, HttpResponse.BodyHandlers.ofString()).statusCode())
        .isEqualTo(200);
    try (EpochStreamClient reader = createClient(() -> token)) {
      assertThat(
              reader.getAdmin().locateStream(generation, SeedPolicy.IF_PLAIN, "reference").join())
          .isEqualTo(generation);
      Query describe = new Query.DescribeAwaited(generation, Query.DescribeAwaited.ANY);
      assertThat(reader.getAdmin().sendRequest(describe, Response.Absent.class).join().reference())
          .isEmpty();
    }
  }

  @Test
  void closeFailsALookupThatWaitsForAResolver() {
    String token = createToken(600, Grant.forStream(WRITE, "unseeded"));
    List<CompletableFuture<String>> lookups = new ArrayList<>();
    try (EpochStreamClient client = createClient(() -> token)) {
      for (int index = 0; index < 20; index++) {
        lookups.add(
            client
                .getAdmin()
                .locateStream("unseeded\u001f" + index, SeedPolicy.REQUIRED, "reference"));
        assertThat(client.getAdmin().findStream("unseeded").join()).isEmpty();
      }
    }
    assertThat(lookups)
        .allSatisfy(
            lookup ->
                assertThatThrownBy(() -> lookup.getNow(""))
                    .hasCauseInstanceOf(UnavailableException.class));
  }

  @Test
  void clientReconnectsWithNewTokenAfterExpiry() {
    Grant grant = Grant.forStream(WRITE, "renewed");
    String fixedToken = createToken(2, grant);
    try (EpochStreamClient renewing = createClient(() -> createToken(3, grant));
        EpochStreamClient fixed = createClient(() -> fixedToken)) {
      writeAttempt(renewing, "renewed", 1);
      Instant expiry = Instant.now().plusSeconds(3);
      assertThatThrownBy(() -> fixed.openReader("renewed").forEachRemaining(event -> {}))
          .hasMessageContaining("expired");
      await().until(() -> Instant.now().isAfter(expiry));
      writeAttempt(renewing, "renewed", 2);
    }
  }

  @Test
  void plaintextAndUnverifiedCertificatesAreRefused() throws Exception {
    HostAndPort address = cluster.getAddresses().get(0);
    assertThat(sendRequest("GET", "http://" + address + "/healthz", "").body())
        .contains("requires TLS");
    for (EpochStreamClient.Builder builder :
        List.of(
            EpochStreamClient.builder().url("http://" + address),
            EpochStreamClient.builder().url("https://" + address),
            EpochStreamClient.builder()
                .url("https://localhost:" + address.getPort())
                .tlsCaFile(directory.resolve("tls-ca")))) {
      try (EpochStreamClient client =
          builder
              .token(createToken(600, Grant.forPrefix(WRITE, "")))
              .requestTimeout(Duration.ofSeconds(1))
              .build()) {
        assertThatThrownBy(() -> writeAttempt(client, "unverified", 1))
            .isInstanceOf(UnavailableException.class);
      }
    }
  }

  private static void writeAttempt(EpochStreamClient client, String stream, int task) {
    AttemptWriter writer = client.openAttempt(stream, new Epoch(0, task, 1), Instant.now());
    writer.append("1");
    writer.prepare();
    writer.commit();
  }

  private static EpochStreamClient createClient(Supplier<String> tokens) {
    return EpochStreamClient.builder()
        .url(cluster.getUrls().get(0))
        .tlsCaFile(directory.resolve("tls-ca"))
        .tokenSupplier(tokens)
        .build();
  }

  private static String createToken(int ttlSeconds, Grant grant) {
    return AccessTokens.createToken(
        TestKeys.TOKEN_SECRET,
        audience,
        ISSUER,
        Instant.now().plusSeconds(ttlSeconds),
        List.of(grant));
  }

  private static String signClaims(JWTClaimsSet claims) throws Exception {
    SignedJWT jwt = new SignedJWT(new JWSHeader(JWSAlgorithm.ES256), claims);
    jwt.sign(new ECDSASigner(signingKey));
    return jwt.serialize();
  }

  private static int getStatus(String method, String path, String token) throws Exception {
    return sendRequest(method, path, token).statusCode();
  }

  private static HttpResponse<String> sendRequest(String method, String path, String token)
      throws Exception {
    return sendRequest(method, path, token, "");
  }

  private static HttpResponse<String> sendRequest(
      String method, String path, String token, String body) throws Exception {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(cluster.getUrls().get(0).resolve(path))
            .method(method, HttpRequest.BodyPublishers.ofString(body));
    if (!token.isEmpty()) {
      request.header("Authorization", "Bearer " + token);
    }
    return http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString())
        .get(30, TimeUnit.SECONDS);
  }

  private static String fetchAudience(EmbeddedCluster target) throws Exception {
    String body = sendRequest("GET", target.getUrls().get(0) + AcceptedClaims.HTTP_PATH, "").body();
    return new ObjectMapper().readValue(body, AcceptedClaims.class).audiences().get(0);
  }
}
