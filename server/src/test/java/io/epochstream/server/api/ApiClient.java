package io.epochstream.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.epochstream.protocol.Epoch;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpHeaders;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;

/** Calls the HTTP API of one node. */
final class ApiClient {
  private static final HttpClient HTTP =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private static final ObjectMapper MAPPER = new ObjectMapper();

  record Reply(int status, HttpHeaders headers, String body) {
    JsonNode getJson() {
      return parseJson(body);
    }

    String getHeader(String name) {
      return headers.firstValue(name).orElse(null);
    }

    Reply expectStatus(int expected) {
      assertThat(status).as(body).isEqualTo(expected);
      return this;
    }

    JsonNode expectProblem(int expectedStatus, String code) {
      assertThat(expectStatus(expectedStatus).getHeader("Content-Type"))
          .isEqualTo("application/problem+json");
      assertThat(getJson().get("code").asText()).isEqualTo(code);
      return getJson();
    }
  }

  private final URI url;

  ApiClient(URI url) {
    this.url = url;
  }

  static JsonNode parseJson(String text) {
    try {
      return MAPPER.readTree(text);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns an operation's JSON. Single quotes in {@code fields} stand for double quotes. */
  static String formatOperation(String operation, String stream, Epoch epoch, String fields) {
    return "{'op':'%s','stream':'%s','epoch':%s,'writer':'w','startedAtMs':%d%s}"
        .formatted(
            operation,
            stream,
            epoch,
            System.currentTimeMillis(),
            fields.isEmpty() ? "" : "," + fields)
        .replace('\'', '"');
  }

  Reply sendOperation(String operation, String stream, Epoch epoch, String fields) {
    return send(
        "POST", "/v1/attempts/" + operation, formatOperation(operation, stream, epoch, fields));
  }

  void stageRecords(String stream, Epoch epoch, String records) {
    sendOperation("open", stream, epoch, "").expectStatus(200);
    sendOperation("append", stream, epoch, "'sequence':0,'records':" + records).expectStatus(200);
  }

  Reply commitAttempt(String stream, Epoch epoch, int recordCount, boolean close) {
    sendOperation("prepare", stream, epoch, "'recordCount':" + recordCount + ",'close':" + close)
        .expectStatus(200);
    return sendOperation("commit", stream, epoch, "").expectStatus(200);
  }

  Reply get(String target, String... headers) {
    return send("GET", target, "", headers);
  }

  Reply send(String method, String target, String body, String... headers) {
    return sendBytes(method, target, body.getBytes(UTF_8), headers);
  }

  Reply sendBytes(String method, String target, byte[] body, String... headers) {
    var response =
        HTTP.sendAsync(
                createRequest(method, target, body, headers),
                HttpResponse.BodyHandlers.ofString(UTF_8))
            .join();
    return new Reply(response.statusCode(), response.headers(), response.body());
  }

  SseReader openEvents(String target, String... headers) {
    var response =
        HTTP.sendAsync(
                createRequest("GET", target, new byte[0], headers),
                HttpResponse.BodyHandlers.ofLines())
            .join();
    assertThat(response.statusCode()).isEqualTo(200);
    assertThat(response.headers().firstValue("X-Accel-Buffering")).contains("no");
    return new SseReader(response.body());
  }

  HttpResponse<InputStream> openBody(String target, String... headers) {
    return HTTP.sendAsync(
            createRequest("GET", target, new byte[0], headers),
            HttpResponse.BodyHandlers.ofInputStream())
        .join();
  }

  private HttpRequest createRequest(String method, String target, byte[] body, String... headers) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(url.resolve(target))
            .method(method, HttpRequest.BodyPublishers.ofByteArray(body));
    return (headers.length == 0 ? request : request.headers(headers)).build();
  }
}
