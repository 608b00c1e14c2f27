package io.epochstream.audit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * A client of the public HTTP API that shares no code with the product. Each request goes to a
 * random node, and is resent after the failures that the API documents as retryable. Thread-safe.
 */
final class HttpApi {
  static final Duration TIMEOUT = Duration.ofSeconds(90);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration RETRY_DELAY = Duration.ofMillis(10);

  private final HttpClient client;
  private final ClientSecurity security;
  private final List<URI> urls;
  private final Cache<String, IOException> failuresByNode =
      CacheBuilder.newBuilder().expireAfterWrite(REQUEST_TIMEOUT).build();

  HttpApi(List<URI> urls) {
    this(urls, ClientSecurity.NONE);
  }

  HttpApi(List<URI> urls, ClientSecurity security) {
    this.urls = urls;
    this.security = security;
    client =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY)
            .sslContext(security.getSslContext())
            .build();
  }

  ClientSecurity getSecurity() {
    return security;
  }

  /** Returns {@code path} on a random node, preferring those without a recent I/O failure. */
  URI chooseUrl(String path) {
    List<URI> responsiveUrls =
        urls.stream()
            .filter(url -> failuresByNode.getIfPresent(url.getAuthority()) == null)
            .toList();
    List<URI> candidates = responsiveUrls.isEmpty() ? urls : responsiveUrls;
    return URI.create(
        candidates.get(ThreadLocalRandom.current().nextInt(candidates.size())) + path);
  }

  Reply get(String path) {
    return send("GET", path, "");
  }

  /** Returns the first definite reply. {@code headers} alternates names and values. */
  Reply send(String method, String path, String body, String... headers) {
    // An abandoned DELETE could take effect after the name has been used again.
    return send(method.equals("DELETE") ? TIMEOUT : REQUEST_TIMEOUT, method, path, body, headers);
  }

  Reply send(Duration requestTimeout, String method, String path, String body, String... headers) {
    long deadline = System.nanoTime() + TIMEOUT.toNanos();
    String lastFailure = "";
    while (System.nanoTime() - deadline < 0) {
      URI url = chooseUrl(path);
      HttpRequest.Builder request =
          HttpRequest.newBuilder(url)
              .timeout(requestTimeout)
              .header("Content-Type", "application/json")
              .method(method, HttpRequest.BodyPublishers.ofString(body));
      security.addAuthorization(request::setHeader);
      for (int index = 0; index < headers.length; index += 2) {
        request.setHeader(headers[index], headers[index + 1]);
      }
      try {
        HttpResponse<String> response =
            client.send(request.build(), HttpResponse.BodyHandlers.ofString());
        if (response.statusCode() != 429 && response.statusCode() != 503) {
          return new Reply(response.statusCode(), response.headers(), response.body());
        }
        lastFailure = response.body();
      } catch (IOException e) {
        failuresByNode.put(url.getAuthority(), e);
        lastFailure = e.toString();
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new IllegalStateException(method + " " + path + " was interrupted", e);
      }
      Uninterruptibles.sleepUninterruptibly(RETRY_DELAY);
    }
    throw new AssertionError(method + " " + path + " timed out; last failure: " + lastFailure);
  }

  void closeStream(String stream) {
    send("POST", "/v1/stream/" + stream, "", "Stream-Closed", "true").requireSuccess();
  }

  void deleteStream(String stream) {
    // A resent request finds the stream already deleted.
    assertThat(send("DELETE", "/v1/stream/" + stream, "").status()).isIn(204, 404);
  }

  /** Reads the committed records from {@code offsetToken} to the tail. */
  List<String> readRecords(String stream, String offsetToken) {
    List<String> records = new ArrayList<>();
    String nextToken = offsetToken;
    Reply page;
    do {
      page = get("/v1/stream/" + stream + "?offset=" + nextToken).requireSuccess();
      records.addAll(Json.toStrings(Json.parse(page.body())));
      nextToken = page.getHeader("Stream-Next-Offset");
    } while (page.getHeader("Stream-Up-To-Date").isEmpty());
    return records;
  }

  List<String> readRecords(String stream) {
    return readRecords(stream, "-1");
  }

  /** Returns the writers of the attempts that {@code query} lists under {@code streamPrefix}. */
  List<String> listWriters(String query, String streamPrefix) {
    return listItems("attempts", query).stream()
        .filter(attempt -> attempt.path("stream").asText().startsWith(streamPrefix))
        .map(attempt -> attempt.path("writer").asText())
        .toList();
  }

  /** Returns all pages of {@code collection}, which is {@code attempts} or {@code streams}. */
  List<JsonNode> listItems(String collection, String query) {
    List<JsonNode> items = new ArrayList<>();
    String path = "/v1/" + collection + "?" + query;
    Reply page = get(path).requireSuccess();
    while (true) {
      page.getField(collection).forEach(items::add);
      if (page.getField("nextCursor").isNull()) {
        return items;
      }
      String cursor = URLEncoder.encode(page.getField("nextCursor").asText(), UTF_8);
      page = get(path + "&cursor=" + cursor).requireSuccess();
    }
  }

  Reply describeStream(String stream) {
    return get("/v1/streams/describe?stream=" + stream);
  }

  String createOffsetToken(String stream, long offset) {
    return "%016d_%016d"
        .formatted(
            describeStream(stream).requireSuccess().getField("incarnation").asLong(), offset);
  }
}
