package io.epochstream.server.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(600)
class LargeBackupTest {
  /** The keys of the 600,000 log objects alone exceed the heap. */
  @Test
  void verificationRestoreAndCollectorFitASmallHeap() throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx48m",
                "-XX:+UseSerialGC",
                "-XX:+ExitOnOutOfMemoryError",
                "-cp",
                System.getProperty("java.class.path"),
                SyntheticBackup.class.getName(),
                "600",
                "1000",
                "500",
                "0")
            .redirectErrorStream(true)
            .start();
    try {
      assertThat(new String(process.getInputStream().readAllBytes(), UTF_8))
          .contains(
              "shardCount=600, objectCount=603000,",
              "problems=[]",
              "restored shards: 600,",
              "deleted objects: 301200,");
    } finally {
      process.destroyForcibly();
    }
  }
}
