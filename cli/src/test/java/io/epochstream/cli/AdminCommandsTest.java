package io.epochstream.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.sun.net.httpserver.HttpServer;
import io.epochstream.client.EpochStreamClient;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.SeedRange;
import io.epochstream.protocol.StreamNames;
import io.epochstream.server.node.CommandLines;
import io.epochstream.server.node.EmbeddedCluster;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URLConnection;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AdminCommandsTest {
  private static EmbeddedCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = EmbeddedCluster.start(directory, 3);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  private static String runCommand(int expectedExitCode, String arguments) {
    return runCommand(expectedExitCode, arguments, cluster.getUrls().get(0).toString());
  }

  private static String runCommand(int expectedExitCode, String arguments, String url) {
    StringWriter output = new StringWriter();
    PrintWriter writer = new PrintWriter(output, true);
    int exitCode =
        CommandLines.createCommandLine(new Main())
            .setOut(writer)
            .setErr(writer)
            .execute((arguments + " --url=" + url).split(" "));
    assertThat(exitCode).as(output.toString()).isEqualTo(expectedExitCode);
    return output.toString();
  }

  /** In the POSIX locale, Java 17 prints {@code ?} for each character outside ASCII. */
  @Test
  void jsonTailEscapesNonAsciiText() throws Exception {
    try (EpochStreamClient client =
        EpochStreamClient.builder().url(cluster.getUrls().get(0)).build()) {
      var writer = client.openAttempt("non-ascii", new Epoch(0, 1, 1), Instant.now());
      writer.append("\"café\"");
      writer.prepare();
      writer.commit();
    }

    String output = runCommand(0, "tail non-ascii --json --no-follow");

    assertThat(OutputOptions.MAPPER.readTree(output).at("/records/0").asText()).isEqualTo("café");
    assertThat(output).matches("\\p{ASCII}*");
  }

  @Test
  void commitsReadsTrimsClosesAndDeletesStream() throws IOException {
    try (EpochStreamClient client =
        EpochStreamClient.builder().url(cluster.getUrls().get(1)).build()) {
      var writer = client.openAttempt("chat/1", new Epoch(0, 1, 1), Instant.now());
      writer.append("\"first\"");
      writer.append("{\"n\":\n2}");
      writer.prepare();
    }
    String writerId =
        OutputOptions.MAPPER
            .readTree(runCommand(0, "attempt list --json"))
            .at("/id/writer")
            .asText();
    assertThat(runCommand(0, "tail chat/1 --no-follow")).isEmpty();
    assertThat(runCommand(0, "attempt commit chat/1 --epoch=0,1,1 --writer=" + writerId))
        .contains("2 records at offset 0");
    assertThat(runCommand(1, "attempt abort chat/1 --epoch=0,1,1 --writer=" + writerId))
        .startsWith("error: NOT_OPEN");
    for (String command : List.of("close chat/1", "trim chat/1 2", "delete chat/1")) {
      assertThat(runCommand(1, "stream " + command + " --incarnation=999"))
          .startsWith("error: STREAM_REPLACED");
    }
    assertThat(runCommand(0, "stream close chat/1")).contains("ended");
    assertThat(runCommand(0, "tail chat/1").lines()).containsExactly("\"first\"", "{\"n\": 2}");
    assertThat(runCommand(0, "stream trim chat/1 1")).contains("offsets=1..2");
    assertThat(runCommand(0, "tail chat/1 --json"))
        .contains("\"epoch\":[0,1,1],\"records\":[{\"n\": 2}]", "\"event\":\"end\"");
    assertThat(runCommand(0, "stream list --prefix=chat/")).startsWith("chat/1 ");
    runCommand(0, "stream delete chat/1");
    assertThat(runCommand(1, "stream describe chat/1")).startsWith("error: STREAM_NOT_FOUND");
  }

  @Test
  void tailsListsAndDeletesGenerations() {
    String first = StreamNames.pinGeneration("forked", "run-1");
    String second = StreamNames.pinGeneration("forked", "run-2");
    try (EpochStreamClient client =
        EpochStreamClient.builder().url(cluster.getUrls().get(1)).build()) {
      var writer = client.openAttempt(first, new Epoch(0, 1, 1), Instant.now());
      writer.append("1");
      writer.append("2");
      writer.prepare();
      writer.commit();
      long incarnation =
          client.getAdmin().supersedeStream(first, second).join().stream().incarnation();
      client
          .getAdmin()
          .seedStream(
              new Command.Seed(
                  second,
                  first,
                  List.of(new SeedRange(first, incarnation, 0, 1)),
                  List.of(),
                  "application/json",
                  "",
                  System.currentTimeMillis()))
          .join();
    }
    runCommand(0, "stream close forked");

    assertThat(runCommand(0, "tail forked --generation=run-1").lines())
        .containsExactly(
            "1",
            "2",
            "A fork has replaced the records so far. Continuing with forked generation=run-2",
            "1");
    assertThat(runCommand(0, "stream describe forked --generation=run-1"))
        .startsWith("forked generation=run-1  ended")
        .contains("next: forked generation=run-2");
    assertThat(runCommand(0, "stream trim forked 1 --generation=run-1")).contains("offsets=1..2");
    assertThat(runCommand(1, "stream delete forked --all-generations --generation=run-1"))
        .contains("excludes");
    runCommand(0, "stream delete forked --all-generations");
    assertThat(runCommand(0, "stream list --prefix=forked")).isEmpty();
  }

  /** Starts a proxy that truncates its response to the second request for prepared records. */
  private static HttpServer startTruncatingProxy() throws IOException {
    HttpServer proxy =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    AtomicInteger pageCount = new AtomicInteger();
    proxy.setExecutor(task -> new Thread(task).start());
    proxy.createContext(
        "/",
        exchange -> {
          URI path = exchange.getRequestURI();
          URLConnection upstream = cluster.getUrls().get(0).resolve(path).toURL().openConnection();
          try (InputStream body = upstream.getInputStream();
              exchange) {
            exchange.getResponseHeaders().set("Content-Type", upstream.getContentType());
            exchange.sendResponseHeaders(200, Math.max(0, upstream.getContentLengthLong()));
            if (path.getPath().endsWith("/records") && pageCount.incrementAndGet() == 2) {
              exchange.getResponseBody().write(body.readNBytes(1000));
              exchange.getResponseBody().flush();
              throw new IOException("injected disconnect");
            }
            byte[] buffer = new byte[8192];
            for (int length = body.read(buffer); length > 0; length = body.read(buffer)) {
              exchange.getResponseBody().write(buffer, 0, length);
              exchange.getResponseBody().flush();
            }
          }
        });
    proxy.start();
    return proxy;
  }

  @Test
  void tailPrintsAllPagesOfSupersededPreparedAttempt() throws IOException {
    List<String> records =
        IntStream.range(0, 30).mapToObj(index -> '"' + (index + "x").repeat(40_000) + '"').toList();
    String firstWriterId = prepareAttempt("superseded", 1, records);
    String secondWriterId = prepareAttempt("superseded", 2, List.of("2"));

    HttpServer proxy = startTruncatingProxy();
    List<String> lines;
    try {
      String url = "http://localhost:" + proxy.getAddress().getPort();
      lines = runCommand(0, "tail superseded --provisional --no-follow", url).lines().toList();
    } finally {
      proxy.stop(0);
    }

    runCommand(0, "attempt abort superseded --epoch=0,1,1 --writer=" + firstWriterId);
    runCommand(0, "attempt abort superseded --epoch=0,1,2 --writer=" + secondWriterId);
    assertThat(lines).hasSize(31).startsWith("provisional workflow " + new Epoch(0, 1, 2) + " 2");
    assertThat(lines.subList(1, 31))
        .isEqualTo(
            Lists.transform(
                records, record -> "prepared workflow " + new Epoch(0, 1, 1) + " " + record));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "--epoch=0,1,2 --writer=%s",
        "--epoch=0,1,1 --writer=%s --producer=other",
        "--epoch=0,1,1 --writer=other"
      })
  void abortFailsUnlessItWithdrawsAnAttempt(String arguments) {
    String stream = "abort/" + arguments.length();
    String writerId = prepareAttempt(stream, 1, List.of("1"));

    String output = runCommand(1, "attempt abort " + stream + " " + arguments.formatted(writerId));

    assertThat(output).startsWith("error: ");
    runCommand(0, "attempt commit " + stream + " --epoch=0,1,1 --writer=" + writerId);
  }

  /** Returns the writer id. */
  private static String prepareAttempt(String stream, int attemptNumber, List<String> records) {
    try (EpochStreamClient client =
        EpochStreamClient.builder().url(cluster.getUrls().get(0)).build()) {
      var writer = client.openAttempt(stream, new Epoch(0, 1, attemptNumber), Instant.now());
      records.forEach(writer::append);
      writer.prepare();
      return writer.getId().writer();
    }
  }

  @Test
  void tailResumesAfterAResponseWithoutAnEvent() throws IOException {
    String writerId = prepareAttempt("interrupted", 1, List.of("\"text\""));
    runCommand(0, "attempt commit interrupted --epoch=0,1,1 --writer=" + writerId);
    runCommand(0, "stream close interrupted");
    AtomicBoolean hasFailed = new AtomicBoolean();
    HttpServer proxy =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    proxy.createContext(
        "/v1/events",
        exchange -> {
          URI target = cluster.getUrls().get(0).resolve(exchange.getRequestURI());
          try (exchange;
              InputStream response = target.toURL().openStream()) {
            exchange.sendResponseHeaders(200, 0);
            if (hasFailed.getAndSet(true)) {
              response.transferTo(exchange.getResponseBody());
            }
          }
        });
    proxy.start();
    try {
      String url = "http://localhost:" + proxy.getAddress().getPort();
      assertThat(runCommand(0, "tail interrupted", url).lines()).containsExactly("\"text\"");
    } finally {
      proxy.stop(0);
    }
  }

  @Test
  void tailPrintsReceivedRecordsOfDeletedStream() throws IOException {
    String writerId = prepareAttempt("deleted", 1, List.of("\"text\""));
    runCommand(0, "attempt commit deleted --epoch=0,1,1 --writer=" + writerId);
    runCommand(0, "stream close deleted");
    HttpServer proxy =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    proxy.createContext(
        "/v1/events",
        exchange -> {
          URI target = cluster.getUrls().get(0).resolve(exchange.getRequestURI());
          try (exchange;
              InputStream response = target.toURL().openStream()) {
            byte[] events = response.readAllBytes();
            runCommand(0, "stream delete deleted");
            exchange.sendResponseHeaders(200, events.length);
            exchange.getResponseBody().write(events);
          }
        });
    proxy.start();
    try {
      // The proxy answers a description with 404, as the node would after the delete.
      String url = "http://localhost:" + proxy.getAddress().getPort();
      assertThat(runCommand(0, "tail deleted", url).lines()).containsExactly("\"text\"");
    } finally {
      proxy.stop(0);
    }
  }

  @ParameterizedTest
  @CsvSource({"text/plain, café", "application/octet-stream, Y2Fmw6k="})
  void tailEncodesOnlyBinaryRecords(String contentType, String expectedLine) {
    try (EpochStreamClient client =
        EpochStreamClient.builder().url(cluster.getUrls().get(0)).build()) {
      var create =
          new Command.Create(
              contentType, contentType, Expiry.NEVER, RecordBatch.ofStrings("café"), true);
      client.getAdmin().sendRequest(create, Response.Written.class).join();
    }

    assertThat(runCommand(0, "tail " + contentType).lines()).containsExactly(expectedLine);
  }
}
