package io.epochstream.bench.backend;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class ReaderTimeoutsTest {
  @Test
  void valuesEqualTheDefaultsOfTheTypeScriptReader() throws IOException {
    assertThat(readSource("reader-timeouts.ts"))
        .contains(
            "keepAliveMs: " + ReaderTimeouts.KEEP_ALIVE_MS + ",",
            "idleTimeoutMs: " + ReaderTimeouts.IDLE_TIMEOUT_MS + ",",
            "activeKeepAliveMs: " + ReaderTimeouts.ACTIVE_KEEP_ALIVE_MS + ",",
            "MIN_ACTIVE_TIMEOUT_MS = " + ReaderTimeouts.MIN_ACTIVE_TIMEOUT_MS + ";",
            "ACTIVE_TIMEOUT_JITTER_MS = " + ReaderTimeouts.ACTIVE_TIMEOUT_JITTER_MS + ";",
            "HEDGE_DELAYS_MS: readonly number[] = " + ReaderTimeouts.HEDGE_DELAYS_MS + ";",
            "MAX_URLS_PER_ROUND = " + ReaderTimeouts.MAX_URLS_PER_ROUND + ";",
            "MAX_RESPONSE_TIMEOUT_MS = " + ReaderTimeouts.MAX_RESPONSE_TIMEOUT_MS + ";");
    assertThat(readSource("reader.ts"))
        .contains("READ_GRACE_MS = " + ReaderTimeouts.READ_GRACE_MS + ";");
    assertThat(readSource("node-pool.ts"))
        .contains(
            "MIN_BACKOFF_MS = " + ReaderTimeouts.MIN_BACKOFF_MS + ";",
            "MAX_BACKOFF_MS = " + ReaderTimeouts.MAX_BACKOFF_MS + ";");
  }

  /** Returns the file's text without digit separators. */
  private static String readSource(String name) throws IOException {
    return Files.readString(Path.of("../typescript/src", name)).replaceAll("(?<=\\d)_", "");
  }
}
