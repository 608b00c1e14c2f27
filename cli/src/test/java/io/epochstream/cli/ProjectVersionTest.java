package io.epochstream.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks every copy of the version against the root {@code pom.xml}. */
class ProjectVersionTest {
  private static final Path ROOT = Path.of("..");

  @Test
  void changelogStartsWithTheProjectVersion() throws IOException {
    assertThat(findMatches("CHANGELOG.md", "(?m)^## (\\S+)"))
        .startsWith(readProjectVersion())
        .doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @CsvSource({
    "package.json, /version",
    "typescript/package.json, /version",
    "typescript/package-lock.json, /version",
    "typescript/package-lock.json, /packages//version",
    "gateway/src/main/resources/page/openapi.json, /info/version"
  })
  void jsonFileHasTheProjectVersion(String file, String pointer) throws IOException {
    assertThat(OutputOptions.MAPPER.readTree(ROOT.resolve(file).toFile()).at(pointer).asText())
        .isEqualTo(readProjectVersion());
  }

  @Test
  void installationPageUsesTheProjectVersion() throws IOException {
    assertThat(
            findMatches("docs/installation.md", "(?:epochstream-|<version>)(\\d+\\.\\d+\\.\\d+)"))
        .containsOnly(readProjectVersion());
  }

  @Test
  void helmChartHasTheProjectVersion() throws IOException {
    assertThat(findMatches("packaging/helm/Chart.yaml", "(?m)^(?:version|appVersion): (.*)"))
        .containsOnly(readProjectVersion());
  }

  private static String readProjectVersion() throws IOException {
    return findMatches("pom.xml", "<version>(.*)</version>").get(0);
  }

  /** Returns the first group of each match of {@code regex} in {@code file}. */
  private static List<String> findMatches(String file, String regex) throws IOException {
    return Pattern.compile(regex)
        .matcher(Files.readString(ROOT.resolve(file)))
        .results()
        .map(match -> match.group(1))
        .toList();
  }
}
