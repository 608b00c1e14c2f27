package io.epochstream.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import com.google.common.io.Closer;
import io.epochstream.client.AttemptWriter;
import io.epochstream.client.EpochStreamClient;
import io.epochstream.client.EpochStreamException;
import io.epochstream.client.StreamReader;
import io.epochstream.client.tail.TailEvent;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Limits;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.testkit.cluster.LocalCluster;
import io.epochstream.testkit.cluster.LocalClusterSettings;
import io.epochstream.testkit.cluster.NodeProcess;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Tries each limit on a node with 256 MiB of heap and of direct memory. The limits on staged bytes,
 * producers and connections are lowered, to keep the test short.
 */
@Execution(ExecutionMode.SAME_THREAD)
class SmallHeapTest {
  private static final int WRITER_COUNT = Integer.getInteger("epochstream.largeWriters", 80);
  private static final int MAX_CONNECTIONS = 1200;
  private static final int MAX_ACTIVE_PRODUCERS = 1000;
  private static final Limits LIMITS = Limits.DEFAULT;
  private static final String LARGEST_RECORD = createJsonString(LIMITS.maxRecordBytes());
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private static NodeProcess node;

  @BeforeAll
  static void startNode(@TempDir Path directory) throws IOException {
    node =
        LocalCluster.start(
                LocalClusterSettings.of(directory)
                    .withTopology(1, 1, 1)
                    .withOptions(
                        List.of(
                            "-Xmx256m",
                            "-XX:ActiveProcessorCount=4",
                            "-XX:+ExitOnOutOfMemoryError"),
                        List.of(
                            "--max-connections=" + MAX_CONNECTIONS,
                            "--max-active-producers=" + MAX_ACTIVE_PRODUCERS,
                            "--max-staged-bytes=" + (9 << 20))))
            .getNodes()
            .get(0);
  }

  @AfterAll
  static void stopNode() {
    node.kill();
  }

  @AfterEach
  void checkNodeHealth() throws IOException {
    assertThat(Files.readString(node.getLogFile())).doesNotContainPattern("OutOf\\w*MemoryError");
    LocalCluster.waitUntilReady(node);
  }

  static Stream<Arguments> listExcessiveRequests() {
    String longName = createJsonString(LIMITS.maxNameBytes() + 3);
    return Stream.of(
        arguments("stream name has 1025", createBatch(createOpen("x".repeat(1025), 1, 1, ""))),
        arguments(
            "producer has 1025", createBatch(createOpen("s", 1, 1, ",\"producer\":" + longName))),
        arguments(
            "reference has 65537",
            createBatch(createOpen("s", 1, 1, ",\"reference\":" + createJsonString(65_537 + 2)))),
        arguments(
            "4194304",
            createRequest("PUT /v1/stream/s", createJsonString(LIMITS.maxRecordBytes() + 1))),
        arguments("16777216", "POST /v1/stream/s HTTP/1.1\r\nContent-Length: 16777217\r\n\r\n"),
        arguments(
            "staged",
            createBatch(
                createOpen("staged", 1, 1, ""),
                createOperation(
                    "append",
                    "staged",
                    1,
                    1,
                    ",\"sequence\":0,\"records\":" + Collections.nCopies(3, LARGEST_RECORD)))),
        arguments(
            "concurrentTasks",
            createBatch(
                createOpen(
                    "s",
                    5000,
                    1,
                    ",\"concurrentTasks\":" + IntStream.range(0, 4097).boxed().toList()))),
        arguments(
            "producers with an undecided attempt",
            createBatch(
                IntStream.rangeClosed(0, MAX_ACTIVE_PRODUCERS)
                    .mapToObj(
                        index -> createOpen("producers", 1, 1, ",\"producer\":\"" + index + "\""))
                    .toArray(String[]::new))),
        arguments(
            "10000", createBatch(Collections.nCopies(1_000_000, "{}").toArray(String[]::new))),
        arguments(
            "101",
            createRequest(
                IntStream.rangeClosed(0, 100)
                    .mapToObj(index -> "stream=" + index)
                    .collect(Collectors.joining("&", "GET /v1/events?", "")),
                "")),
        arguments(
            "nesting",
            createRequest("PUT /v1/stream/s", "[".repeat(1 << 20) + "]".repeat(1 << 20))),
        arguments(
            "header is larger", "GET / HTTP/1.1\r\nCookie: " + "x".repeat(128 << 10) + "\r\n\r\n"),
        arguments("line is larger", "GET /" + "x".repeat(316_190)));
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("listExcessiveRequests")
  void refusesARequestPastALimit(String expectedDetail, String request) throws IOException {
    assertThat(sendRequest(request.getBytes(UTF_8)))
        .containsPattern("\"(LIMIT_EXCEEDED|INVALID_REQUEST)\",\"detail\":[^}]*" + expectedDetail);
  }

  /** Each attempt has its own request, because a reply holds only 4 MiB of prepared lists. */
  @Test
  void refusesAPreparedAttemptPastTheDefaultLimit() throws IOException {
    for (int attempt = 1; attempt <= LIMITS.maxPreparedAttemptsPerTask(); attempt++) {
      assertThat(prepareAttempt(attempt)).startsWith("HTTP/1.1 200").doesNotContain("\"detail\"");
    }
    assertThat(prepareAttempt(LIMITS.maxPreparedAttemptsPerTask() + 1))
        .containsPattern("\"LIMIT_EXCEEDED\",\"detail\":[^}]*prepared attempts per task");
  }

  @Test
  void refusesANameAboveTheFrameLimitAndKeepsTheConnection() {
    try (EpochStreamClient client = createClient()) {
      String name = "x".repeat(LIMITS.maxRequestBytes() + (1 << 20));
      assertThatThrownBy(() -> client.openReader(name).next())
          .isInstanceOfSatisfying(
              EpochStreamException.class,
              failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.LIMIT_EXCEEDED));
      commitRecords(client, "after-refusal", RecordBatch.ofStrings("1"));
    }
  }

  @Test
  void servesManyBinaryWritersOfTheLargestRecord() throws Exception {
    RecordBatch records = RecordBatch.ofStrings(LARGEST_RECORD);
    runWriters(
        "binary/",
        stream -> {
          try (EpochStreamClient client = createClient()) {
            commitRecords(client, stream, records);
          }
        });
  }

  @Test
  void servesManyHttpWritersOfTheLargestRecord() throws Exception {
    byte[] body = LARGEST_RECORD.getBytes(UTF_8);
    runWriters(
        "http/",
        stream -> {
          byte[] head = createHead("PUT /v1/stream/" + stream, body.length).getBytes(UTF_8);
          assertThat(
                  await()
                      .atMost(TIMEOUT)
                      .pollDelay(Duration.ZERO)
                      .until(
                          () -> sendRequest(head, body),
                          response -> !response.matches("HTTP/1.1 (429|503).*")))
              .startsWith("HTTP/1.1 20");
        });
  }

  @Test
  void limitsConnectionsThatEachHoldAnIncompleteRequest() throws IOException {
    try (Closer sockets = Closer.create()) {
      byte[] partialLine = ("GET /" + "x".repeat(20_000)).getBytes(UTF_8);
      for (int i = 0; i < MAX_CONNECTIONS; i++) {
        sockets.register(openSocket()).getOutputStream().write(partialLine);
      }
      await()
          .atMost(TIMEOUT)
          .ignoreExceptions()
          .untilAsserted(
              () -> {
                // Replaces the connections that the node has closed as stalled.
                for (int i = 0; i < 20; i++) {
                  sockets.register(openSocket()).getOutputStream().write(partialLine, 0, 5);
                }
                assertThat(sendRequest(createRequest("GET /healthz", "").getBytes(UTF_8)))
                    .contains("--max-connections");
              });
    }
  }

  /**
   * Runs {@code writer} concurrently on many streams, beside small commits, and reads them back.
   */
  private static void runWriters(String prefix, Consumer<String> writer) throws Exception {
    ExecutorService threads = Executors.newCachedThreadPool();
    try (EpochStreamClient client = createClient()) {
      List<Future<?>> writes = new ArrayList<>();
      IntStream.range(0, WRITER_COUNT)
          .forEach(index -> writes.add(threads.submit(() -> writer.accept(prefix + index))));
      for (int index = 0; index < WRITER_COUNT; index++) {
        commitRecords(client, prefix + "small/" + index, RecordBatch.ofStrings("1"));
        writes.get(index).get();
        try (StreamReader reader = client.openReader(prefix + index)) {
          byte[] record = ((TailEvent.Records) reader.next()).records().toList().get(0);
          assertThat(LARGEST_RECORD.equals(new String(record, UTF_8))).isTrue();
        }
      }
    } finally {
      threads.shutdownNow();
    }
  }

  private static void commitRecords(EpochStreamClient client, String stream, RecordBatch records) {
    AttemptWriter writer = client.openAttempt(stream, new Epoch(0, 1, 1), Instant.now());
    writer.append(records);
    writer.prepare();
    assertThat(writer.commit().recordCount()).isEqualTo(1);
  }

  private static String prepareAttempt(int attempt) throws IOException {
    return sendRequest(
        createBatch(
                createOpen("prepared", 1, attempt, ""),
                createOperation("prepare", "prepared", 1, attempt, ",\"recordCount\":0"))
            .getBytes(UTF_8));
  }

  private static EpochStreamClient createClient() {
    return EpochStreamClient.builder().url(node.getUrl()).requestTimeout(TIMEOUT).build();
  }

  private static Socket openSocket() throws IOException {
    Socket socket = new Socket(node.getUrl().getHost(), node.getUrl().getPort());
    socket.setSoTimeout((int) TIMEOUT.toMillis());
    return socket;
  }

  /** Returns the response's status line and body. */
  private static String sendRequest(byte[]... parts) throws IOException {
    try (Socket socket = openSocket()) {
      for (byte[] part : parts) {
        socket.getOutputStream().write(part);
      }
      var input = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
      StringBuilder response = new StringBuilder(input.readLine());
      int bodyBytes = 0;
      for (String header = input.readLine(); !header.isEmpty(); header = input.readLine()) {
        if (header.matches("(?i)content-length:.*")) {
          bodyBytes = Integer.parseInt(header.replaceAll("\\D", ""));
        }
      }
      for (int i = 0; i < bodyBytes; i++) {
        response.append((char) input.read());
      }
      return response.toString();
    }
  }

  private static String createHead(String methodAndPath, int bodyBytes) {
    return methodAndPath
        + " HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\nContent-Length: "
        + bodyBytes
        + "\r\n\r\n";
  }

  private static String createRequest(String methodAndPath, String body) {
    return createHead(methodAndPath, body.length()) + body;
  }

  private static String createBatch(String... operations) {
    return createRequest("POST /v1/attempts/batch", "{\"operations\":" + List.of(operations) + "}");
  }

  private static String createOpen(String stream, int task, int attempt, String fields) {
    return createOperation(
        "open", stream, task, attempt, ",\"startedAtMs\":" + System.currentTimeMillis() + fields);
  }

  private static String createOperation(
      String name, String stream, int task, int attempt, String fields) {
    return "{\"op\":\"%s\",\"stream\":\"%s\",\"epoch\":[0,%d,%d],\"writer\":\"w\"%s}"
        .formatted(name, stream, task, attempt, fields);
  }

  private static String createJsonString(int byteCount) {
    return '"' + "x".repeat(byteCount - 2) + '"';
  }
}
