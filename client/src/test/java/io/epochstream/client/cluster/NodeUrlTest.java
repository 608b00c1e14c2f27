package io.epochstream.client.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class NodeUrlTest {
  @ParameterizedTest
  @CsvSource({
    "node_1, http://node_1:4437",
    "' a:1 ', http://a:1",
    "HTTPS://a/, https://a:4437",
    "http://[::1]:80, http://[::1]:80"
  })
  void completesTheSchemeAndPort(String text, String expectedUri) {
    assertThat(NodeUrl.parse(text).toUri()).hasToString(expectedUri);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ":1", "tcp://a:1", "a:1/v1", "user@a", "a:1 b:1", "a:65536"})
  void refusesAnythingButAHostAndPort(String text) {
    assertThatIllegalArgumentException().isThrownBy(() -> NodeUrl.parse(text));
  }
}
