package io.epochstream.bench.http;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import io.epochstream.client.EpochStreamClient;
import io.epochstream.server.security.Credentials;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import javax.net.ssl.HttpsURLConnection;

/**
 * A running cluster whose benchmark streams hold numbered records. Any credentials are in {@code
 * EPOCHSTREAM_TOKEN} and {@code EPOCHSTREAM_TLS_CA}.
 */
final class BenchmarkCluster implements AutoCloseable {
  private static final ObjectMapper MAPPER = new ObjectMapper();
  private static final String PADDING = "x".repeat(104);
  private static final String DATA_PREFIX = "data: ";
  private static final int READ_TIMEOUT_MS = 10_000;

  private final List<String> urls;
  private final String token = Strings.nullToEmpty(System.getenv("EPOCHSTREAM_TOKEN"));
  private final EpochStreamClient client;

  BenchmarkCluster(String commaSeparatedUrls) {
    // By default, HttpURLConnection keeps only five idle connections per node.
    System.setProperty("http.maxConnections", "10000");
    urls = Splitter.on(',').splitToList(commaSeparatedUrls);
    String caName = System.getenv("EPOCHSTREAM_TLS_CA");
    Path caFile = caName == null ? null : Path.of(caName);
    HttpsURLConnection.setDefaultSSLSocketFactory(
        new Credentials(token, caFile).createHttpClient().build().sslContext().getSocketFactory());
    client = EpochStreamClient.builder().urls(urls).token(token).tlsCaFile(caFile).build();
  }

  static String createRecord(long offset) {
    return "\"" + offset + PADDING + "\"";
  }

  EpochStreamClient getClient() {
    return client;
  }

  int getNodeCount() {
    return urls.size();
  }

  String getUrl(int nodeIndex) {
    return urls.get(nodeIndex % urls.size());
  }

  double getServerCpuSeconds() throws IOException {
    double seconds = 0;
    for (int index = 0; index < urls.size(); index++) {
      seconds += getNodeCpuSeconds(index);
    }
    return seconds;
  }

  double getNodeCpuSeconds(int nodeIndex) throws IOException {
    return readJson(createRequest(nodeIndex, "/v1/node/usage")).get("cpuSeconds").asDouble();
  }

  /** Sends a GET to the first node. With TLS, the handshake resumes no session. */
  Socket sendOnNewConnection(String path) throws IOException {
    URI url = URI.create(getUrl(0));
    Socket socket = new Socket(url.getHost(), url.getPort());
    socket.setTcpNoDelay(true);
    socket.setSoTimeout(READ_TIMEOUT_MS);
    if (url.getScheme().equals("https")) {
      // The host and port are the key of the session cache.
      socket =
          HttpsURLConnection.getDefaultSSLSocketFactory()
              .createSocket(socket, "reader-" + UUID.randomUUID(), url.getPort(), true);
    }
    String authorization = token.isEmpty() ? "" : "Authorization: Bearer " + token + "\r\n";
    String request =
        "GET %s HTTP/1.1\r\nHost: %s\r\nAccept: text/event-stream\r\n%s\r\n"
            .formatted(path, url.getAuthority(), authorization);
    socket.getOutputStream().write(request.getBytes(UTF_8));
    return socket;
  }

  void postOperation(int nodeIndex, String operation, String body) throws IOException {
    HttpURLConnection request = createRequest(nodeIndex, "/v1/attempts/" + operation);
    request.setDoOutput(true);
    request.setRequestProperty("Content-Type", "application/json");
    request.getOutputStream().write(body.getBytes(UTF_8));
    readJson(request);
  }

  /** Reads a closed stream with plain GETs, and checks each record. */
  void checkPages(String stream, long expectedCount) throws IOException {
    long offset = 0;
    String token = "-1";
    HttpURLConnection request;
    do {
      request = createRequest(0, "/v1/stream/" + stream + "?offset=" + token);
      offset = checkRecords(readJson(request), offset);
      token = request.getHeaderField("Stream-Next-Offset");
    } while (request.getHeaderField("Stream-Up-To-Date") == null);
    checkCount(stream, offset, expectedCount);
  }

  /** Reads a closed stream as events, and checks each record. */
  void checkEvents(String stream, long expectedCount) throws IOException {
    long offset = 0;
    InputStream body = createRequest(0, "/v1/events?stream=" + stream).getInputStream();
    try (var lines = new BufferedReader(new InputStreamReader(body, UTF_8))) {
      for (String line = lines.readLine(); line != null; line = lines.readLine()) {
        if (line.startsWith(DATA_PREFIX)) {
          offset =
              checkRecords(
                  MAPPER.readTree(line.substring(DATA_PREFIX.length())).path("records"), offset);
        }
      }
    }
    checkCount(stream, offset, expectedCount);
  }

  /** Returns the offset after {@code records}. */
  private static long checkRecords(JsonNode records, long firstOffset) {
    long offset = firstOffset;
    for (JsonNode record : records) {
      checkState(record.asText().equals(offset + PADDING), "offset %s holds %s", offset, record);
      offset++;
    }
    return offset;
  }

  private static void checkCount(String stream, long count, long expectedCount) {
    checkState(
        count == expectedCount, "%s has %s records, expected %s", stream, count, expectedCount);
  }

  private HttpURLConnection createRequest(int nodeIndex, String path) throws IOException {
    var request =
        (HttpURLConnection)
            URI.create(getUrl(nodeIndex) + path).toURL().openConnection(Proxy.NO_PROXY);
    if (!token.isEmpty()) {
      request.setRequestProperty("Authorization", "Bearer " + token);
    }
    return request;
  }

  private static JsonNode readJson(HttpURLConnection request) throws IOException {
    try (InputStream body = request.getInputStream()) {
      return MAPPER.readTree(body.readAllBytes());
    }
  }

  @Override
  public void close() {
    client.close();
  }
}
