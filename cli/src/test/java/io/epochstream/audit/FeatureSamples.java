package io.epochstream.audit;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Names that each use the stored formats: savepoints, a fork, a conversation, a plain producer, an
 * expiry, a trim and a delete. Every node must give the same answers for them, under any release.
 */
final class FeatureSamples {
  private static final String GENERATION_SEPARATOR = "\u001f";

  private final AuditCluster cluster;
  private final HttpApi api;
  private final List<String> names = new ArrayList<>();

  FeatureSamples(AuditCluster cluster) {
    this.cluster = cluster;
    api = cluster.getApi();
  }

  /** Writes another sample, and reads all samples through each node. */
  void writeAndVerify() {
    String name = "sample/" + names.size();
    names.add(name);
    writeGenerations(name);
    writePlainStreams(name);
    for (URI url : cluster.getUrls()) {
      HttpApi nodeApi = new HttpApi(List.of(url));
      names.forEach(sampleName -> verifySample(nodeApi, sampleName));
    }
  }

  private void writeGenerations(String name) {
    String source = name + GENERATION_SEPARATOR + "source";
    String fork = name + GENERATION_SEPARATOR + "fork";
    AttemptClient attempt = cluster.createAttempt(source, 1, 1).stageRecords("kept", "withdrawn");
    attempt.send("rollback", Map.of("sequence", 2, "sequences", List.of(1, 2))).requireSuccess();
    attempt.prepare(3).requireSuccess();
    attempt.commit().requireSuccess();
    cluster.createAttempt(source, 2, 1).prepareRecords("discarded").commit().requireSuccess();

    long incarnation =
        post("supersede", Map.of("stream", source, "next", fork)).getField("incarnation").asLong();
    Map<String, Object> range =
        Map.of("stream", source, "incarnation", incarnation, "fromOffset", 0, "toOffset", 1);
    post(
        "seed",
        Map.of(
            "stream",
            fork,
            "startedAtMs",
            System.currentTimeMillis(),
            "predecessor",
            source,
            "ranges",
            List.of(range)));
    cluster.createAttempt(fork, 3, 1).prepareRecords("forked").commit().requireSuccess();
    api.send("PUT", "/v1/stream/" + name + "%1Fmessage", "\"message\"", "Stream-Closed", "true")
        .requireSuccess();
  }

  private void writePlainStreams(String name) {
    String path = "/v1/stream/" + name + "/plain";
    api.send("PUT", path, "\"trimmed\"", "Stream-TTL", "86400").requireSuccess();
    for (int count = 0; count < 2; count++) {
      api.send(
              "POST",
              path,
              "\"appended\"",
              "Producer-Id",
              "producer",
              "Producer-Epoch",
              "0",
              "Producer-Seq",
              "0")
          .requireSuccess();
    }
    post("trim", Map.of("stream", name + "/plain", "offset", 1));
    api.send("PUT", "/v1/stream/" + name + "/deleted", "\"deleted\"").requireSuccess();
    api.deleteStream(name + "/deleted");
  }

  private Reply post(String operation, Map<String, Object> body) {
    return api.send(
            HttpApi.TIMEOUT, "POST", "/v1/streams/" + operation, Json.toTree(body).toString())
        .requireSuccess();
  }

  private static void verifySample(HttpApi nodeApi, String name) {
    assertThat(nodeApi.readRecords(name)).as(name).containsExactly("kept", "forked");
    assertThat(nodeApi.readRecords(name + "%1Fsource"))
        .as(name)
        .containsExactly("kept", "discarded");
    JsonNode entries =
        nodeApi.get("/v1/streams/conversation?stream=" + name).requireSuccess().getField("entries");
    assertThat(
            entries.valueStream().flatMap(entry -> Json.toStrings(entry.path("records")).stream()))
        .as(name)
        .containsExactly("kept", "discarded", "forked", "message");
    assertThat(entries.findValues("discarded")).as(name).containsExactly(Json.parse("[[1,2]]"));
    assertThat(nodeApi.readRecords(name + "/plain")).as(name).containsExactly("appended");
    assertThat(nodeApi.describeStream(name + "/plain").getField("ttlMs").asLong())
        .as(name)
        .isEqualTo(86_400_000);
    assertThat(nodeApi.describeStream(name + "/deleted").status()).as(name).isEqualTo(404);
  }
}
