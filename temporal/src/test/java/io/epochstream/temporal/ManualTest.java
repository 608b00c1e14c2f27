package io.epochstream.temporal;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Resources;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Compiles and runs the examples of the Java manual. In the templates under {@code manual/}, a line
 * {@code // example: PAGE, HEADING} stands for that section's example, and {@code , 2} selects its
 * second one.
 */
class ManualTest {
  private static final Pattern HEADING_OR_EXAMPLE =
      Pattern.compile("^#+ ([^\n]*)|^```java\n(.*?)^```", Pattern.MULTILINE | Pattern.DOTALL);
  private static final Pattern PLACEHOLDER = Pattern.compile("// example: (.*)");

  @Test
  void everyExampleIsInATemplate() throws IOException {
    String templates = readTemplate("ClusterExamples") + readTemplate("TestingExample");

    assertThat(PLACEHOLDER.matcher(templates).results().map(match -> match.group(1)))
        .containsExactlyInAnyOrderElementsOf(readExamples().keySet());
  }

  @Test
  void examplesRunOnACluster(@TempDir Path directory) throws Exception {
    runTemplate("ClusterExamples", JavaPrograms.CLASS_PATH, directory);
  }

  @Test
  void exampleRunsInTemporalsTestEnvironment(@TempDir Path directory) throws Exception {
    runTemplate("TestingExample", JavaPrograms.TESTING_SDK_CLASS_PATH, directory);
  }

  private static void runTemplate(String name, String classPath, Path directory) throws Exception {
    Map<String, String> examples = readExamples();
    String source =
        PLACEHOLDER
            .matcher(readTemplate(name))
            .replaceAll(
                match ->
                    Matcher.quoteReplacement(
                        requireNonNull(examples.get(match.group(1)), match.group())))
            .replaceAll("\"https?://[^\"]*:4437\"", "clusterUrl")
            .replace("setTarget(\"127.0.0.1:7233\")", "setChannel(temporalServer.getChannel())");
    Path sourceFile = Files.writeString(directory.resolve(name + ".java"), source);
    JavaPrograms.assertProgramSucceeds(
        directory, classPath, sourceFile.toString(), directory.resolve("data").toString());
  }

  private static String readTemplate(String name) throws IOException {
    return Resources.toString(Resources.getResource("manual/" + name + ".java.template"), UTF_8);
  }

  private static Map<String, String> readExamples() throws IOException {
    Map<String, String> examples = new LinkedHashMap<>();
    for (String page : List.of("java-client.md", "temporal.md")) {
      Matcher matcher = HEADING_OR_EXAMPLE.matcher(Files.readString(Path.of("..", "docs", page)));
      String section = page;
      int exampleCount = 0;
      while (matcher.find()) {
        if (matcher.group(1) != null) {
          section = page + ", " + matcher.group(1);
          exampleCount = 0;
        } else {
          exampleCount++;
          examples.put(
              exampleCount > 1 ? section + ", " + exampleCount : section, matcher.group(2));
        }
      }
    }
    return examples;
  }
}
