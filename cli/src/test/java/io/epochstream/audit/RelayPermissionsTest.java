package io.epochstream.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.epochstream.client.token.AccessTokens;
import io.epochstream.client.token.Grant;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A node forwards relayed requests with its own credential, so it must check the client's first.
 */
class RelayPermissionsTest {
  private static final String TOKEN_SECRET = "t".repeat(32);
  private static final int BIND_HANDLE = 3;

  /** A request with the flags for relaying and for an explicit id. */
  private static final byte RELAYED_REQUEST = (byte) (128 + 1 + 2);

  private static final int RESPONSE = 69;
  private static final int APPEND_ACKS = 70;
  private static final int NOT_LEADER = 11;
  private static final int REFUSED = 12;
  private static final int HANDLE = 0;
  private static final String FORBIDDEN = "refused with code 3";

  @Test
  void relayAppliesTheClientsGrantsAfterEachRebindingOfAHandle(@TempDir Path directory)
      throws Exception {
    String token =
        AccessTokens.createToken(
            TOKEN_SECRET,
            ClientSecurity.TOKEN_AUDIENCE,
            Instant.now().plusSeconds(3600),
            List.of(
                Grant.forPrefix(Grant.Action.WRITE, "own/"),
                Grant.forPrefix(Grant.Action.READ, "readable/")));
    try (AuditCluster cluster =
        new AuditCluster(
            directory,
            3,
            "--token-audience=" + ClientSecurity.TOKEN_AUDIENCE,
            "--token-secret-file=" + Files.writeString(directory.resolve("token"), TOKEN_SECRET),
            "--cluster-secret-file="
                + Files.writeString(directory.resolve("cluster"), "c".repeat(32)))) {
      // Two of the three nodes do not lead the stream, and must forward.
      int task = 0;
      for (URI url : cluster.getUrls()) {
        task++;
        try (WireConnection connection = new WireConnection(url, token, HttpApi.TIMEOUT)) {
          connection.readFrame(); // The welcome and the routes.
          assertThat(writeAttempt(connection, "own/1", task, "payload-granted"))
              .containsOnly(Reply.OK);
          for (String stream : List.of("readable/1", "other/1")) {
            assertThat(writeAttempt(connection, stream, task, "payload-forbidden"))
                .containsOnly(FORBIDDEN);
          }
          for (List<?> request : listForbiddenRequests()) {
            assertThat(relayRequest(connection, request)).as("%s", request).isEqualTo(FORBIDDEN);
          }
        }
      }
      assertThat(
              cluster
                  .getApi()
                  .send("GET", "/v1/stream/own/1", "", "Authorization", "Bearer " + token)
                  .body())
          .isEqualTo("[\"payload-granted\",\"payload-granted\",\"payload-granted\"]");
      assertThat(cluster.searchDisks(Pattern.compile("payload-(granted|forbidden)")).elementSet())
          .containsExactly("payload-granted");
    }
  }

  private static List<List<?>> listForbiddenRequests() {
    List<?> abort = List.of(5, HANDLE, 0);
    List<?> close = List.of(6, "readable/1", 0, "closed");
    List<?> delete = List.of(7, "own/1", 0);
    List<?> trim = List.of(8, "own/1", 0, 1);
    List<?> describe = List.of(64, "other/1", 0);
    List<?> read = List.of(65, "other/1", 0, 0, 1000, 0);
    List<?> readStaged = List.of(66, "other/1", 0, "workflow", List.of(0, 1, 1), 0, 1000);
    return List.of(abort, close, delete, trim, describe, read, readStaged);
  }

  private static List<String> writeAttempt(
      WireConnection connection, String stream, int task, String payload) throws IOException {
    connection.sendFrame(
        List.of(BIND_HANDLE, HANDLE, stream, "workflow", List.of(0, task, 1), "writer"));
    String record = '"' + payload + '"';
    List<?> open = List.of(2, HANDLE, System.currentTimeMillis(), 0, 0, "application/json", "");
    List<?> append = List.of(1, HANDLE, 0, 1 + record.length(), record);
    List<?> prepare = List.of(3, HANDLE, 1, 0);
    List<?> commit = List.of(4, HANDLE);
    return Stream.of(open, append, prepare, commit)
        .map(request -> relayRequest(connection, request))
        .toList();
  }

  /** Resends after {@code OVERLOADED} and {@code UNAVAILABLE}, because a relay gives up early. */
  private static String relayRequest(WireConnection connection, List<?> request) {
    return await()
        .atMost(HttpApi.TIMEOUT)
        .pollDelay(Duration.ZERO)
        .until(
            () -> {
              connection.sendFrame(List.of(RELAYED_REQUEST, 1, request));
              return readResult(connection);
            },
            result -> !result.matches("refused with code (19|20)"));
  }

  /** With one request in flight, its answer starts a frame. */
  private static String readResult(WireConnection connection) throws IOException {
    while (true) {
      byte[] frame = connection.readFrame();
      if (frame[0] == APPEND_ACKS || (frame[0] == RESPONSE && frame[2] < NOT_LEADER)) {
        return Reply.OK;
      }
      if (frame[0] == RESPONSE) {
        return frame[2] == REFUSED ? "refused with code " + frame[3] : "not leader";
      }
    }
  }
}
