package io.epochstream.bench.backend.epochstream;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class EventCacheTest {
  private final EventCache cache = new EventCache();

  private EventParser parseEvent(String json, String expectedStream) throws IOException {
    return cache.parseEvent(json.getBytes(UTF_8), 0, json.length(), expectedStream);
  }

  @Test
  void cachedEventIsRefusedForAnotherStream() throws IOException {
    String json = "{\"stream\":\"a\"}";
    parseEvent(json, "a");
    EventParser cached = parseEvent(json, "a");
    assertThat(parseEvent(json, "a")).isSameAs(cached);
    assertThatThrownBy(() -> parseEvent(json, "b")).hasMessageContaining("names stream \"a\"");
  }

  @Test
  void eventsThatShareASlotKeepTheirOwnFields() throws IOException {
    for (int i = 0; i < 6000; i++) {
      String code = "CODE_" + i / 3;
      assertThat(parseEvent("{\"code\":\"" + code + "\"}", "a").getCode()).isEqualTo(code);
    }
  }
}
