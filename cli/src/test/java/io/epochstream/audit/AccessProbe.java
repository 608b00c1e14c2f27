package io.epochstream.audit;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.client.token.Grant;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;

/** Sends requests without a sufficient token to random nodes, whatever state those are in. */
final class AccessProbe {
  private static final String STREAM = "guarded/1";
  private static final String PATH = "/v1/stream/" + STREAM;
  private static final String UNAUTHENTICATED = "401 UNAUTHENTICATED";
  private static final String FORBIDDEN = "403 FORBIDDEN";

  private record RefusedRequest(String method, String token, String expectedResult) {}

  private AccessProbe() {}

  /** Returns the number of requests, all of which were refused and had no effect. */
  static int runUntil(HttpApi api, BooleanSupplier isStopped) throws InterruptedException {
    api.send("PUT", PATH, "[\"original\"]").requireSuccess();
    List<RefusedRequest> requests = listRequests(api.getSecurity());
    int requestCount = 0;
    while (!isStopped.getAsBoolean()) {
      RefusedRequest request = requests.get(requestCount++ % requests.size());
      String body = request.method().equals("POST") ? "[\"forbidden\"]" : "";
      Reply reply =
          api.send(request.method(), PATH, body, "Authorization", "Bearer " + request.token());
      assertThat(reply.getResult()).as(request.method()).isEqualTo(request.expectedResult());
      Thread.sleep(20);
    }
    assertThat(api.readRecords(STREAM)).containsExactly("original");
    return requestCount;
  }

  private static List<RefusedRequest> listRequests(ClientSecurity security) {
    Duration lifetime = Duration.ofDays(1);
    String expired = security.createToken(Duration.ofSeconds(-2), Grant.Action.ADMIN, "");
    String foreign =
        new ClientSecurity("x".repeat(32), null).createToken(lifetime, Grant.Action.ADMIN, "");
    return List.of(
        new RefusedRequest("GET", expired, UNAUTHENTICATED),
        new RefusedRequest("POST", foreign, UNAUTHENTICATED),
        new RefusedRequest(
            "GET", security.createToken(lifetime, Grant.Action.ADMIN, "other/"), FORBIDDEN),
        new RefusedRequest(
            "POST", security.createToken(lifetime, Grant.Action.READ, ""), FORBIDDEN),
        new RefusedRequest(
            "DELETE", security.createToken(lifetime, Grant.Action.WRITE, ""), FORBIDDEN));
  }
}
