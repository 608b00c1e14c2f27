package io.epochstream.audit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.io.Closer;
import io.epochstream.client.EpochStreamClient;
import io.epochstream.client.StreamReader;
import io.epochstream.client.tail.TailEvent;
import io.epochstream.protocol.Limits;
import io.epochstream.testkit.cluster.LocalClusterSettings;
import io.epochstream.testkit.cluster.NodeProcess;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Asks one node for far more output than its heap holds. Each shard is on one of two nodes, so that
 * this node reads some streams from another one.
 */
@Execution(ExecutionMode.SAME_THREAD)
class ResponseMemoryTest {
  private static final String LARGEST_RECORD = "x".repeat(Limits.DEFAULT.maxRecordBytes() - 2);
  private static final int LARGEST_RECORD_COUNT = 3;

  private static AuditCluster cluster;
  private static URI url;
  private static HttpApi api;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = new AuditCluster(LocalClusterSettings.of(directory).withTopology(2, 2, 1));
    url = cluster.getUrls().get(0);
    api = new HttpApi(List.of(url));
    writeStream("largest", Collections.nCopies(LARGEST_RECORD_COUNT, LARGEST_RECORD));
    writeStream("small", List.of("a"));
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @AfterEach
  void checkNodes() throws IOException {
    assertThat(cluster.getNodes()).allMatch(NodeProcess::isAlive);
    assertThat(cluster.countLogLines("MemoryError")).isZero();
    assertThat(cluster.countLogLines("bytes unread")).isZero();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "/v1/events?stream=largest",
        "/v1/stream/largest?offset=-1&live=sse",
        "/v1/stream/largest?offset=-1"
      })
  void stalledReadersOfTheLargestRecordsLeaveOthersServed(String target) throws Exception {
    try (Closer sockets = Closer.create()) {
      for (int i = 0; i < 200; i++) {
        sockets.register(openStalledReader(target));
        // Readers that start together share their pages.
        Thread.sleep(5);
      }
      assertThat(readEvents("stream=small")).containsExactly("a");
      assertThat(api.readRecords("small")).containsExactly("a");
    }
    assertRecords(readEvents("stream=largest"), LARGEST_RECORD_COUNT, LARGEST_RECORD);
  }

  @Test
  void oneReaderGetsAHundredLargeStreams() throws IOException {
    String record = "x".repeat(1 << 20);
    List<String> streams = listNames("large/", 100);
    streams.forEach(stream -> writeStream(stream, List.of(record)));

    assertRecords(readEvents(toQuery(streams)), streams.size(), record);
    try (EpochStreamClient client = EpochStreamClient.builder().url(url).build()) {
      for (StreamReader reader : streams.stream().map(client::openReader).toList()) {
        assertThat(((TailEvent.Records) reader.next()).records().toList().get(0))
            .hasSize(record.length() + 2);
      }
    }
  }

  @Test
  void batchOfOpensBesideManyPreparedAttemptsGetsFullListsOrRetryableRefusals() {
    List<Map<String, Object>> operations = new ArrayList<>();
    for (String producer : listNames("prepared-", 1024)) {
      operations.add(createOpen("crowded", producer));
    }
    for (String producer : listNames("prepared-", 1024)) {
      operations.add(
          createOperation("crowded", producer, Map.of("op", "prepare", "recordCount", 0)));
    }
    sendUntilSuccess(operations);
    List<Map<String, Object>> opens =
        listNames("new-", 10_000).stream().map(name -> createOpen("crowded", name)).toList();

    JsonNode results = sendBatch(opens);

    assertThat(results.size()).isEqualTo(opens.size());
    assertThat(results.findValuesAsText("status")).isSubsetOf("200", "429", "503").contains("200");
    assertThat(results.findValues("prepared")).allMatch(list -> list.size() == 1024);
    sendUntilSuccess(opens.subList(opens.size() - 100, opens.size()));
  }

  /** Compares without AssertJ, which would print the records. */
  private static void assertRecords(List<String> records, int expectedCount, String expected) {
    assertThat(records.stream().map(expected::equals).toList())
        .isEqualTo(Collections.nCopies(expectedCount, true));
  }

  private static List<String> listNames(String prefix, int count) {
    return IntStream.range(0, count).mapToObj(index -> prefix + index).toList();
  }

  private static String toQuery(List<String> streams) {
    return streams.stream().map(stream -> "stream=" + stream).collect(joining("&"));
  }

  private static void writeStream(String stream, List<String> records) {
    String body = Json.toTree(records).toString();
    api.send(HttpApi.TIMEOUT, "PUT", "/v1/stream/" + stream, body, "Stream-Closed", "true")
        .requireSuccess();
  }

  private static Map<String, Object> createOpen(String stream, String producer) {
    return createOperation(
        stream, producer, Map.of("op", "open", "startedAtMs", System.currentTimeMillis()));
  }

  private static Map<String, Object> createOperation(
      String stream, String producer, Map<String, Object> fields) {
    return new Attempt(stream, producer, 0, 1, 1, "writer").createBody(fields);
  }

  private static JsonNode sendBatch(List<Map<String, Object>> operations) {
    String body = Json.toTree(Map.of("operations", operations)).toString();
    return api.send(HttpApi.TIMEOUT, "POST", "/v1/attempts/batch", body)
        .requireSuccess()
        .getField("results");
  }

  private static void sendUntilSuccess(List<Map<String, Object>> operations) {
    List<Map<String, Object>> remaining = operations;
    for (int round = 0; !remaining.isEmpty(); round++) {
      JsonNode results = sendBatch(remaining);
      assertThat(round).as(() -> results.get(0).toString()).isLessThan(200);
      remaining =
          IntStream.range(0, remaining.size())
              .filter(index -> results.get(index).path("status").asInt() != 200)
              .mapToObj(remaining::get)
              .toList();
    }
  }

  private static Socket openStalledReader(String target) throws IOException {
    Socket socket = new Socket();
    socket.setReceiveBufferSize(4096);
    socket.connect(new InetSocketAddress(url.getHost(), url.getPort()));
    socket
        .getOutputStream()
        .write(("GET " + target + " HTTP/1.1\r\nHost: localhost\r\n\r\n").getBytes(UTF_8));
    return socket;
  }

  private static BufferedReader openEvents(String query) throws IOException {
    var connection =
        (HttpURLConnection)
            api.chooseUrl("/v1/events?" + query).toURL().openConnection(Proxy.NO_PROXY);
    connection.setReadTimeout((int) HttpApi.TIMEOUT.toMillis());
    return new BufferedReader(new InputStreamReader(connection.getInputStream(), UTF_8));
  }

  /** Returns the records of closed streams. */
  private static List<String> readEvents(String query) throws IOException {
    try (BufferedReader lines = openEvents(query)) {
      return lines
          .lines()
          .filter(line -> line.startsWith("data:"))
          .map(line -> Json.parse(line.substring("data:".length())).path("records"))
          .flatMap(records -> Json.toStrings(records).stream().map(String::intern))
          .toList();
    }
  }
}
