package io.epochstream.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.net.http.HttpResponse;
import java.util.Base64;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@ExtendWith(SharedCluster.Resolver.class)
class CompressionTest {
  private static final String[] JSON = {"Content-Type", "application/json"};
  private static final String TOKENS =
      IntStream.range(0, 10_000)
          .mapToObj(index -> "{\"type\":\"text-delta\",\"delta\":\"é" + index % 97 + "\"}")
          .collect(Collectors.joining(",", "[", "]"));

  private final ApiClient api;

  CompressionTest(SharedCluster cluster) {
    api = cluster.createClient(0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"stream/%s", "stream/%s?live=sse&offset=-1", "events?stream=%s"})
  void storedRecordsAreCompressed(String format) throws Exception {
    String stream = "gzip-" + format.length();
    api.send("PUT", "/v1/stream/" + stream, TOKENS, "Stream-Closed", "true", JSON[0], JSON[1]);
    String target = "/v1/" + format.formatted(stream);

    byte[] encoded =
        api.openBody(target, "Accept-Encoding", "br, GZIP;q=0.5").body().readAllBytes();

    String expected = api.get(target).body();
    assertThat(expected.split("text-delta", -1)).hasSize(10_001);
    assertThat(decodeBody(encoded)).isEqualTo(expected);
    assertThat(encoded.length).isLessThan(expected.length() / 10);
  }

  @Test
  void incompressibleRecordsArriveWhole() throws Exception {
    byte[] bytes = new byte[700_000];
    new Random(1).nextBytes(bytes);
    String record = "\"" + Base64.getEncoder().encodeToString(bytes) + "\"";
    api.send("PUT", "/v1/stream/gzip-random", record, "Stream-Closed", "true", JSON[0], JSON[1]);

    for (String target : new String[] {"/v1/stream/gzip-random", "/v1/events?stream=gzip-random"}) {
      byte[] encoded = api.openBody(target, "Accept-Encoding", "gzip").body().readAllBytes();
      assertThat(decodeBody(encoded)).contains(record);
    }
  }

  @Test
  void liveEventIsDecodableAtOnce() throws Exception {
    api.send("PUT", "/v1/stream/gzip-live", TOKENS, JSON).expectStatus(201);
    String target = "/v1/events?stream=gzip-live&caughtUp=true&keepAliveMs=300000";

    try (InputStream body = api.openBody(target, "Accept-Encoding", "gzip").body()) {
      BufferedReader lines = createLineReader(body);
      assertThat(lines.lines().anyMatch("event: caught-up"::equals)).isTrue();
      api.send("POST", "/v1/stream/gzip-live", "\"live\"", JSON).expectStatus(204);

      assertThat(lines.lines().anyMatch(line -> line.endsWith("[\"live\"]}"))).isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"offset=now|gzip", "offset=-1|gzip;q=0", "offset=-1|identity, x-gzip2"})
  void otherResponsesAreNotEncoded(String queryAndCodings) throws Exception {
    api.send("PUT", "/v1/stream/gzip-plain", TOKENS, JSON);
    String[] parts = queryAndCodings.split("\\|", -1);

    HttpResponse<InputStream> response =
        api.openBody("/v1/events?stream=gzip-plain&" + parts[0], "Accept-Encoding", parts[1]);
    response.body().close();

    assertThat(response.headers().firstValue("Content-Encoding")).isEmpty();
  }

  private static String decodeBody(byte[] encoded) throws Exception {
    return new String(new GZIPInputStream(new ByteArrayInputStream(encoded)).readAllBytes(), UTF_8);
  }

  /** {@code InputStreamReader} would block for a full buffer, because gzip always reports input. */
  private static BufferedReader createLineReader(InputStream body) throws Exception {
    InputStream decoded =
        new GZIPInputStream(body) {
          @Override
          public int available() {
            return 0;
          }
        };
    return new BufferedReader(new InputStreamReader(decoded, UTF_8));
  }
}
