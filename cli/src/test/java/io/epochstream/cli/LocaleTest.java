package io.epochstream.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Starts JVMs, which on Linux decode their arguments and environment in the locale's encoding. */
@EnabledOnOs(OS.LINUX)
class LocaleTest {
  private static final String CREATE_TOKEN = "run_cli token create --audience=test --action=read";

  @ParameterizedTest
  @CsvSource({
    "--prefix, " + CREATE_TOKEN + " --token-secret-file=secret --prefix=$TEXT",
    "EPOCHSTREAM_TOKEN, export EPOCHSTREAM_TOKEN=$TEXT; run_cli stream list --url=:invalid",
    "EPOCHSTREAM_ZONE, export EPOCHSTREAM_ZONE=$TEXT; run_cli server --port=-1"
  })
  void posixLocaleRefusesNonAsciiText(String name, String script, @TempDir Path directory)
      throws Exception {
    assertThat(runScript(directory, "C", script, 1))
        .contains("error: " + name + " has bytes", "LC_ALL=C.UTF-8");
  }

  @Test
  void utf8LocaleAcceptsNonAsciiText(@TempDir Path directory) throws Exception {
    runScript(directory, "C.UTF-8", CREATE_TOKEN + " --token-secret-file=secret --prefix=$TEXT", 0);
  }

  /** The shell sets TEXT to U+00E9 and U+FFFD, so that this JVM's locale does not matter. */
  private static String runScript(
      Path directory, String locale, String script, int expectedExitCode) throws Exception {
    Files.writeString(directory.resolve("secret"), "0123456789abcdef".repeat(4));
    String definitions =
        """
        TEXT=$(printf '\\303\\251\\357\\277\\275')
        run_cli() { "$JAVA_HOME/bin/java" io.epochstream.cli.Main "$@"; }
        """;
    ProcessBuilder builder =
        new ProcessBuilder("sh", "-c", definitions + script)
            .directory(directory.toFile())
            .redirectErrorStream(true);
    builder.environment().put("LC_ALL", locale);
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    Process process = builder.start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isEqualTo(expectedExitCode);
    return output;
  }
}
