package io.epochstream.gateway.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Bytes that are not UTF-8 must be refused, because decoding them could yield another name. */
class NameEncodingTest extends HttpConnectionFixture {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "PUT /v1/stream/g%FF%EF%BF%BD",
        "PUT /v1/stream/g%FF?padding=%EF%BF%BD",
        "GET /v1/events?stream=g%FE&stream=%ef%bf%bd"
      })
  void refusesInvalidUtf8BesideEncodedReplacementCharacter(String requestLine) {
    assertThat(sendText(requestLine + " HTTP/1.1\r\n\r\n")).startsWith("HTTP/1.1 400");
    assertThat(cluster.callbacks).isEmpty();
  }

  @Test
  void acceptsEncodedReplacementCharacter() {
    sendText("HEAD /v1/stream/g%EF%BF%BD HTTP/1.1\r\n\r\n");
    assertThat(cluster.callbacks).hasSize(1);
  }

  /** Each char is one byte. The names are overlong forms of "A", and a pair of surrogates. */
  @ParameterizedTest
  @ValueSource(strings = {"\301\201", "\340\201\201", "\355\240\276\355\264\226"})
  void refusesInvalidUtf8InJsonField(String streamBytes) {
    assertThat(sendCommit(streamBytes)).startsWith("HTTP/1.1 400").contains("UTF-8");
    assertThat(cluster.callbacks).isEmpty();
  }

  @Test
  void acceptsMultibyteCharacterInJsonField() {
    sendCommit("\360\237\244\226");
    assertThat(cluster.callbacks).hasSize(1);
  }

  private String sendCommit(String streamBytes) {
    String body = "{\"stream\":\"" + streamBytes + "\",\"epoch\":[1,1,1],\"writer\":\"w\"}";
    String request =
        "POST /v1/attempts/commit HTTP/1.1\r\nContent-Type: application/json\r\nContent-Length: "
            + body.length()
            + "\r\n\r\n"
            + body;
    socket.writeInbound(Unpooled.wrappedBuffer(request.getBytes(ISO_8859_1)));
    return readText();
  }
}
