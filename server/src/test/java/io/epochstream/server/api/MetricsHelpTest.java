package io.epochstream.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.server.node.EmbeddedCluster;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MetricsHelpTest {
  private static final Pattern TYPE_LINE = Pattern.compile("# TYPE epochstream_(\\w+) ");

  @Test
  void everyMetricHasHelpTextAndIsListedInTheManual(@TempDir Path directory) throws IOException {
    String manual = Files.readString(Path.of("../docs/monitoring.md"));
    try (EmbeddedCluster cluster = EmbeddedCluster.start(directory, 1);
        InputStream body = cluster.getUrls().get(0).resolve("/metrics").toURL().openStream()) {
      String metrics = new String(body.readAllBytes(), UTF_8);

      assertThat(TYPE_LINE.matcher(metrics).results().map(match -> match.group(1)))
          .isNotEmpty()
          .allSatisfy(
              name -> {
                assertThat(metrics)
                    .containsPattern("# HELP epochstream_" + name + " \\S.*\n# TYPE");
                assertThat(manual).containsPattern("`" + name + "[`{]");
              });
    }
  }
}
