package io.epochstream.server.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.ObjectArrays;
import com.google.common.io.Closer;
import com.google.common.net.HostAndPort;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.JWSObject;
import com.nimbusds.jose.JWSSigner;
import com.nimbusds.jose.Payload;
import com.nimbusds.jose.crypto.ECDSASigner;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import io.epochstream.protocol.wire.ClientMessageEncoder;
import io.epochstream.protocol.wire.FrameWriter;
import io.epochstream.protocol.wire.Hello;
import io.epochstream.server.node.EmbeddedCluster;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import javax.net.SocketFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks when a node with token keys ends a connection. */
class ConnectionLifetimeTest {
  private static final int CLIENT_PREAMBLE = 0xE5530101;
  private static final Duration TIMEOUT = Duration.ofSeconds(40);

  @TempDir Path directory;
  private final Closer resources = Closer.create();
  private SocketFactory socketFactory = SocketFactory.getDefault();
  private HostAndPort address;

  @AfterEach
  void closeResources() throws IOException {
    resources.close();
  }

  @Test
  void removingAKeyEndsOnlyTheConnectionsThatItAdmitted() throws Exception {
    String removedSecret = "r".repeat(32);
    ECKey keptKey = new ECKeyGenerator(Curve.P_256).generate();
    ECKey removedKey = new ECKeyGenerator(Curve.P_256).generate();
    Path jwksFile = directory.resolve("jwks");
    Files.writeString(jwksFile, new JWKSet(List.of(removedKey, keptKey)).toString());
    startNode(removedSecret + "\n" + TestKeys.TOKEN_SECRET, "--token-jwks-file=" + jwksFile);
    List<Socket> removed = openClients(new MACSigner(removedSecret), new ECDSASigner(removedKey));
    List<Socket> kept = openClients(new MACSigner(TestKeys.TOKEN_SECRET), new ECDSASigner(keptKey));

    replaceFile(jwksFile, new JWKSet(keptKey).toString());
    replaceFile(directory.resolve("token-secret-file"), TestKeys.TOKEN_SECRET);

    await()
        .atMost(TIMEOUT)
        .untilAsserted(() -> assertThat(removed).allMatch(ConnectionLifetimeTest::isClosed));
    assertThat(kept).noneMatch(ConnectionLifetimeTest::isClosed);
  }

  @Test
  void invalidKeyFileDoesNotKeepAKeyThatWasRemovedFromAnother() throws Exception {
    String removedSecret = "r".repeat(32);
    ECKey keptKey = new ECKeyGenerator(Curve.P_256).generate();
    Path jwksFile = Files.writeString(directory.resolve("jwks"), new JWKSet(keptKey).toString());
    startNode(removedSecret + "\n" + TestKeys.TOKEN_SECRET, "--token-jwks-file=" + jwksFile);
    List<Socket> removed = openClients(new MACSigner(removedSecret));

    replaceFile(jwksFile, "<html>502</html>");
    replaceFile(directory.resolve("token-secret-file"), TestKeys.TOKEN_SECRET);

    await()
        .atMost(TIMEOUT)
        .untilAsserted(() -> assertThat(removed).allMatch(ConnectionLifetimeTest::isClosed));
    assertThat(openClients(new ECDSASigner(keptKey))).noneMatch(ConnectionLifetimeTest::isClosed);
  }

  @Test
  void connectionsWithoutATokenYieldTheirPermits() throws Exception {
    startNode(TestKeys.TOKEN_SECRET, "--max-connections=4");
    String token = createToken(new MACSigner(TestKeys.TOKEN_SECRET));
    Socket reader = openTail(token);
    for (int i = 0; i < 3; i++) {
      await()
          .atMost(TIMEOUT)
          .ignoreExceptions()
          .until(() -> readStatus(sendText("GET /healthz HTTP/1.1\r\n\r\n")) == 200);
    }

    await()
        .atMost(TIMEOUT)
        .ignoreExceptions()
        .until(() -> readStatus(sendRead("/v1/streams", token)) == 200);
    assertThat(isClosed(reader)).isFalse();
  }

  @Test
  void tokenThatHoldsAllConnectionsYieldsOneToAnother() throws Exception {
    startNode(TestKeys.TOKEN_SECRET, "--max-connections=4");
    JWSSigner signer = new MACSigner(TestKeys.TOKEN_SECRET);
    long expirySeconds = Instant.now().plusSeconds(600).getEpochSecond();
    String token = createToken(signer, expirySeconds);
    List<Socket> tails = new ArrayList<>();
    while (tails.size() < 4) {
      tails.add(openTail(token));
    }

    assertThat(sendRead("/v1/streams", token).getInputStream())
        .asString(UTF_8)
        .startsWith("HTTP/1.1 503")
        .contains("Request-Executed: false", "--max-connections");
    assertThat(tails).noneMatch(ConnectionLifetimeTest::isClosed);

    String otherToken = createToken(signer, expirySeconds + 1);
    await()
        .atMost(TIMEOUT)
        .ignoreExceptions()
        .until(() -> readStatus(sendRead("/v1/events?stream=s", otherToken)) == 200);
    await().atMost(TIMEOUT).until(() -> isClosed(tails.get(0)));
  }

  @Test
  void expiryThatOverflowsInMillisecondsIsRefused() throws Exception {
    startNode(TestKeys.TOKEN_SECRET);
    JWSSigner signer = new MACSigner(TestKeys.TOKEN_SECRET);
    openTail(createToken(signer));

    assertThat(readStatus(sendRead("/v1/streams", createToken(signer, -10_000_000_000_000_000L))))
        .isEqualTo(401);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void clientThatSendsItsWholeBodyBeforeItReadsGetsAnEarlyRefusal(boolean usesTls)
      throws Exception {
    String[] options = {};
    if (usesTls) {
      TestKeys keys = TestKeys.generateKeys(directory);
      socketFactory = keys.clientContext().getSocketFactory();
      options = keys.getOptions("tls-certificate", "tls-key", "tls-ca");
    }
    startNode(TestKeys.TOKEN_SECRET, options);
    for (Map.Entry<Integer, Integer> expected : Map.of(16, 401, 40, 413).entrySet()) {
      byte[] body = new byte[expected.getKey() << 20];
      Socket socket =
          sendText(
              "POST /v1/stream/s HTTP/1.1\r\nConnection: close\r\nContent-Length: %d\r\n\r\n"
                  .formatted(body.length));

      assertThatCode(() -> socket.getOutputStream().write(body)).doesNotThrowAnyException();
      assertThat(readStatus(socket)).isEqualTo(expected.getValue());
      assertThat(socket.getInputStream()).asString(UTF_8).endsWith("}");
    }
  }

  private void startNode(String tokenSecrets, String... options) throws Exception {
    Path clusterSecretFile =
        Files.writeString(directory.resolve("cluster-secret-file"), TestKeys.CLUSTER_SECRET);
    Path tokenSecretFile = Files.writeString(directory.resolve("token-secret-file"), tokenSecrets);
    String[] commonOptions = {
      "--cluster-secret-file=" + clusterSecretFile,
      "--token-secret-file=" + tokenSecretFile,
      "--token-audience=test",
      "--token-issuer=test"
    };
    EmbeddedCluster cluster =
        EmbeddedCluster.start(
            directory, 1, ObjectArrays.concat(commonOptions, options, String.class));
    resources.register(cluster::close);
    address = cluster.getAddresses().get(0);
  }

  private void replaceFile(Path file, String content) throws IOException {
    Files.move(
        Files.writeString(directory.resolve("replacement"), content),
        file,
        StandardCopyOption.ATOMIC_MOVE);
  }

  /** Returns a tail and a binary connection for each of {@code signers}. */
  private List<Socket> openClients(JWSSigner... signers) throws Exception {
    List<Socket> sockets = new ArrayList<>();
    for (JWSSigner signer : signers) {
      String token = createToken(signer);
      sockets.add(openTail(token));
      Socket binary = openSocket();
      ByteBuf bytes = Unpooled.buffer().writeInt(CLIENT_PREAMBLE);
      var encoder =
          new ClientMessageEncoder(
              new FrameWriter(
                  Unpooled::buffer,
                  frame -> bytes.writeInt(frame.readableBytes()).writeBytes(frame)));
      encoder.writeHello(new Hello(token, 0));
      encoder.flush();
      binary.getOutputStream().write(ByteBufUtil.getBytes(bytes));
      assertThat(binary.getInputStream().read()).isNotNegative();
      sockets.add(binary);
    }
    assertThat(sockets).noneMatch(ConnectionLifetimeTest::isClosed);
    return sockets;
  }

  private Socket openTail(String token) throws IOException {
    Socket socket = sendRead("/v1/events?stream=s", token);
    assertThat(readStatus(socket)).isEqualTo(200);
    return socket;
  }

  private Socket sendRead(String target, String token) throws IOException {
    return sendText("GET %s HTTP/1.1\r\nAuthorization: Bearer %s\r\n\r\n".formatted(target, token));
  }

  private Socket sendText(String text) throws IOException {
    Socket socket = openSocket();
    socket.getOutputStream().write(text.getBytes(UTF_8));
    return socket;
  }

  private Socket openSocket() throws IOException {
    Socket socket =
        resources.register(socketFactory.createSocket(address.getHost(), address.getPort()));
    socket.setSoTimeout((int) TIMEOUT.toMillis());
    return socket;
  }

  private static int readStatus(Socket socket) throws IOException {
    return Integer.parseInt(new String(socket.getInputStream().readNBytes(12), UTF_8).substring(9));
  }

  private static boolean isClosed(Socket socket) {
    try {
      socket.setSoTimeout(20);
      socket.getInputStream().readAllBytes();
      return true;
    } catch (IOException e) {
      return !(e instanceof SocketTimeoutException);
    }
  }

  private static String createToken(JWSSigner signer) throws JOSEException {
    return createToken(signer, Instant.now().plusSeconds(600).getEpochSecond());
  }

  private static String createToken(JWSSigner signer, long expirySeconds) throws JOSEException {
    Map<String, Object> claims =
        Map.of(
            "aud",
            "test",
            "iss",
            "test",
            "exp",
            expirySeconds,
            "grants",
            List.of(Map.of("action", "admin", "prefix", "")));
    JWSAlgorithm algorithm = signer instanceof MACSigner ? JWSAlgorithm.HS256 : JWSAlgorithm.ES256;
    JWSObject token = new JWSObject(new JWSHeader(algorithm), new Payload(claims));
    token.sign(signer);
    return token.serialize();
  }
}
