package io.epochstream.cli;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Throwables;
import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import io.epochstream.client.cluster.NodeUrl;
import io.epochstream.controller.ClusterStatus;
import io.epochstream.protocol.Epoch;
import io.epochstream.server.security.Credentials;
import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.URI;
import java.net.URLEncoder;
import java.net.UnknownHostException;
import java.net.http.HttpClient;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLHandshakeException;

/** Calls the HTTP API on the first node or proxy of {@code --url} that answers. */
final class ClusterApi {
  /** Exceeds the 5 s after which a node reports UNAVAILABLE itself. */
  private static final Duration RESEND_TIMEOUT = Duration.ofSeconds(6);

  private static final Duration CLUSTER_CHANGE_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration CHANGE_TIMEOUT_PER_NODE = Duration.ofMillis(100);
  private static final int MAX_RESEND_COUNT = 4;
  private static final long RESEND_DELAY_MS = 400;

  /** An error response, which a node or a proxy sent. */
  static final class RefusedException extends IllegalStateException {
    private static final long serialVersionUID = 1;

    final int status;

    RefusedException(int status, String detail) {
      super(detail + " (HTTP " + status + ")");
      this.status = status;
    }

    boolean isTransient() {
      return status == 429 || status >= 500;
    }
  }

  private final ClientOptions options;
  private final Credentials credentials;
  private final HttpClient client;
  private Duration changeTimeout = CLUSTER_CHANGE_TIMEOUT;
  private int urlIndex;

  ClusterApi(ClientOptions options) {
    this.options = options;
    credentials = options.connection.credentialOptions.getCredentials();
    client =
        credentials
            .createHttpClient()
            .version(HttpClient.Version.HTTP_1_1)
            .connectTimeout(Duration.ofSeconds(3))
            .build();
  }

  List<String> listUrls() {
    return options.connection.listUrls();
  }

  ClusterStatus fetchStatus() throws IOException, InterruptedException {
    return OutputOptions.MAPPER.treeToValue(sendRequest("GET", "/v1/cluster"), ClusterStatus.class);
  }

  /** Gives later changes the time that the answering node needs to ask every member. */
  void scaleChangeTimeout() throws IOException, InterruptedException {
    changeTimeout =
        CLUSTER_CHANGE_TIMEOUT.plus(
            CHANGE_TIMEOUT_PER_NODE.multipliedBy(fetchStatus().nodes().size()));
  }

  /** Sends a request without a body. Only a GET is resent after a transient failure. */
  JsonNode sendRequest(String method, String path) throws IOException, InterruptedException {
    return parseBody(
        openResponse(
            path,
            request -> request.method(method, BodyPublishers.noBody()),
            method.equals("GET")));
  }

  /** Sends an idempotent operation. */
  JsonNode postJson(String path, Object body) throws IOException, InterruptedException {
    var content = BodyPublishers.ofByteArray(OutputOptions.MAPPER.writeValueAsBytes(body));
    return parseBody(
        openResponse(
            path,
            request -> request.header("Content-Type", "application/json").POST(content),
            /* isIdempotent= */ true));
  }

  JsonNode describeStream(String name) throws IOException, InterruptedException {
    return sendRequest("GET", "/v1/streams/describe?stream=" + encodeText(name));
  }

  /** Returns the JSON text of a page of an undecided attempt's records. */
  String readAttemptRecords(String stream, String producer, Epoch epoch, long sequence)
      throws IOException, InterruptedException {
    String path =
        "/v1/attempts/records?stream=%s&producer=%s&epoch=%s,%s,%s&sequence=%s"
            .formatted(
                encodeText(stream),
                encodeText(producer),
                epoch.run(),
                epoch.task(),
                epoch.attempt(),
                sequence);
    try (InputStream body =
        openResponse(path, HttpRequest.Builder::GET, /* isIdempotent= */ true)) {
      return new String(body.readAllBytes(), UTF_8);
    }
  }

  /** Passes each item of the listing {@code /v1/<kind>?<query>} to {@code visitor}. */
  void forEachItem(String kind, String query, Consumer<JsonNode> visitor)
      throws IOException, InterruptedException {
    forEachItem("/v1/" + kind, kind, query, visitor);
  }

  /** Follows a listing at {@code path}, whose pages have their items in the field {@code kind}. */
  void forEachItem(String path, String kind, String query, Consumer<JsonNode> visitor)
      throws IOException, InterruptedException {
    for (String cursor = ""; cursor != null; ) {
      JsonNode page =
          sendRequest(
              "GET",
              path + "?" + query + (cursor.isEmpty() ? "" : "&cursor=" + encodeText(cursor)));
      page.path(kind).forEach(visitor);
      cursor = page.path("nextCursor").textValue();
    }
  }

  /** Encodes a path segment or a query parameter. */
  static String encodeText(String text) {
    return URLEncoder.encode(text, UTF_8).replace("+", "%20");
  }

  /** Returns the body of a successful response. */
  InputStream openResponse(
      String path, Consumer<HttpRequest.Builder> customizer, boolean isIdempotent)
      throws IOException, InterruptedException {
    List<String> urls = listUrls();
    Set<String> failures = new LinkedHashSet<>();
    int maxSendCount = urls.size() + (isIdempotent ? MAX_RESEND_COUNT : 0);
    boolean maybeApplied = false;
    for (int sendCount = 1; sendCount <= maxSendCount; sendCount++) {
      Thread.sleep(sendCount > urls.size() ? RESEND_DELAY_MS : 0);
      String url = urls.get(urlIndex);
      URI baseUri;
      try {
        baseUri = resolveUri(NodeUrl.parse(url));
      } catch (UnknownHostException e) {
        failures.add(url + ": " + e + " (correct --url or EPOCHSTREAM_URL)");
        urlIndex = (urlIndex + 1) % urls.size();
        continue;
      }
      HttpRequest.Builder request =
          credentials
              .createHttpRequest(baseUri.resolve(path))
              .timeout(isIdempotent ? RESEND_TIMEOUT : changeTimeout);
      customizer.accept(request);
      boolean isCommand = !request.build().method().equals("GET");
      try {
        HttpResponse<InputStream> response =
            client.send(request.build(), HttpResponse.BodyHandlers.ofInputStream());
        if (response.statusCode() < 300) {
          return response.body();
        }
        int status = response.statusCode();
        String detail = readErrorDetail(response);
        var refusal = new RefusedException(status, detail);
        if (!isIdempotent || !refusal.isTransient() || sendCount == maxSendCount) {
          if (refusal.isTransient()) {
            urlIndex = (urlIndex + 1) % urls.size();
          }
          throw maybeApplied && (!isIdempotent || mayHideEarlierCopy(status, detail))
              ? new RefusedException(
                  status, "the result is unknown; the resent request got " + detail)
              : refusal;
        }
        maybeApplied |= isCommand && status >= 500;
        failures.add(url + ": " + refusal.getMessage());
      } catch (IOException e) {
        maybeApplied |= isCommand && !isConnectFailure(e);
        failures.add(request.build().uri().getAuthority() + ": " + describeFailure(e));
      }
      urlIndex = (urlIndex + 1) % urls.size();
    }
    throw new IOException("no node answered: " + String.join("; ", failures));
  }

  /**
   * Replaces a host name that the JDK's HTTP client rejects, such as {@code db_1}, with its
   * address.
   */
  private static URI resolveUri(NodeUrl url) throws UnknownHostException {
    URI uri = url.toUri();
    if (uri.getHost() != null) {
      return uri;
    }
    String host = url.address().getHost();
    checkArgument(
        !url.usesTls(),
        "--url has the host '%s', but TLS requires a valid DNS name, without an underscore; use another name or an IP address of the certificate",
        host);
    String address = InetAddresses.toAddrString(InetAddress.getByName(host));
    return new NodeUrl(
            /* usesTls= */ false, HostAndPort.fromParts(address, url.address().getPort()))
        .toUri();
  }

  /** Other refusals apply to every copy, or report a state that includes their effects. */
  private static boolean mayHideEarlierCopy(int status, String detail) {
    return Set.of(401, 403, 404, 410, 429).contains(status)
        || detail.startsWith("NOT_OPEN:")
        || detail.startsWith("STREAM_REPLACED:");
  }

  private static boolean isConnectFailure(IOException failure) {
    return failure instanceof ConnectException
        || failure instanceof HttpConnectTimeoutException
        || failure instanceof SSLHandshakeException;
  }

  /** Describes a failed request, and names the option that can correct it. */
  static String describeFailure(IOException failure) {
    if (Throwables.getCausalChain(failure).stream()
        .anyMatch(CertificateException.class::isInstance)) {
      return failure + " (--tls-ca must verify a certificate for the host in --url)";
    }
    if (failure instanceof SSLException) {
      return failure + " (if the node has no TLS, use http:// in --url)";
    }
    return failure instanceof ConnectException
        ? failure + " (start the node, or correct --url or EPOCHSTREAM_URL)"
        : failure.toString();
  }

  private static JsonNode parseBody(InputStream body) throws IOException {
    try (body) {
      // Closing a body before its end would discard the connection.
      return OutputOptions.MAPPER.readTree(body.readAllBytes());
    }
  }

  /** A node refuses a connection without TLS in plain text, as a proxy may any request. */
  private static String readErrorDetail(HttpResponse<InputStream> response) throws IOException {
    if (response.headers().allValues("Content-Type").contains("application/problem+json")) {
      return formatProblem(parseBody(response.body()));
    }
    try (InputStream body = response.body()) {
      return new String(body.readAllBytes(), UTF_8).strip().replaceAll("\\s+", " ");
    }
  }

  static String formatProblem(JsonNode problem) {
    return problem.path("code").asText() + ": " + problem.path("detail").asText();
  }
}
