package io.epochstream.server.node;

import static com.google.common.base.Preconditions.checkArgument;
import static io.epochstream.server.option.OptionPaths.checkReadableFile;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.toml.TomlMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;

/** Reads the server's options from a TOML file and from {@code EPOCHSTREAM_*} variables. */
final class ExternalSettings {
  static final String CONFIG_VARIABLE = "EPOCHSTREAM_CONFIG";

  private static final String VARIABLE_PREFIX = "EPOCHSTREAM_";
  private static final Set<String> OTHER_VARIABLES =
      Set.of(CONFIG_VARIABLE, "EPOCHSTREAM_URL", "EPOCHSTREAM_TOKEN");

  /** Kubernetes gives each pod these for every Service whose name starts with "epochstream". */
  private static final Pattern SERVICE_VARIABLE =
      Pattern.compile(
          "\\w+_(SERVICE_(HOST|PORT\\w*)=.*|PORT=(tcp|udp|sctp)://.*|PORT_\\d+_(TCP|UDP|SCTP)\\w*=.*)");

  /** A value, and the variable or the file entry that it came from. */
  record Setting(String value, String source) {}

  private ExternalSettings() {}

  /**
   * Returns values by option name. A variable overrides the file, and an unknown name is an error.
   */
  static Map<String, Setting> readSettings(@Nullable Path file, Map<String, String> environment)
      throws IOException {
    Set<String> optionNames =
        CommandSpec.forAnnotatedObject(new ServerOptions()).optionsMap().keySet();
    Map<String, Setting> settings = new TreeMap<>();
    if (file != null) {
      checkReadableFile("--config", file);
      checkArgument(Files.isRegularFile(file), "--config %s must be a regular file", file);
      for (Map.Entry<String, JsonNode> entry : parseFile(file).properties()) {
        checkArgument(
            optionNames.contains("--" + entry.getKey()),
            "--config %s has the unknown setting '%s'; 'epochstream server --help' lists the settings",
            file,
            entry.getKey());
        JsonNode value = entry.getValue();
        String source = "'%s' in %s".formatted(entry.getKey(), file);
        (value.isArray() ? value.valueStream() : Stream.of(value))
            .map(item -> checkNotEmpty(source, item.asText()))
            .forEach(
                text ->
                    settings.merge(
                        "--" + entry.getKey(),
                        new Setting(text, source),
                        (head, next) -> new Setting(head.value() + "," + next.value(), source)));
      }
    }
    environment.forEach(
        (name, value) -> {
          if (name.startsWith(VARIABLE_PREFIX)
              && !OTHER_VARIABLES.contains(name)
              && !SERVICE_VARIABLE.matcher(name + "=" + value).matches()) {
            String option =
                "--"
                    + name.substring(VARIABLE_PREFIX.length())
                        .toLowerCase(Locale.ROOT)
                        .replace('_', '-');
            checkArgument(
                optionNames.contains(option), "the environment variable %s names no setting", name);
            CommandLines.checkDecodedText(name, value);
            settings.put(option, new Setting(checkNotEmpty(name, value), name));
          }
        });
    return settings;
  }

  /** An empty path would select the working directory. A TOML table also has no text. */
  private static String checkNotEmpty(String source, String text) {
    checkArgument(!text.isBlank(), "%s has no value; remove it to use the default", source);
    return text;
  }

  private static JsonNode parseFile(Path file) throws IOException {
    try {
      return new TomlMapper().readTree(Files.readString(file).replaceFirst("^\\uFEFF", ""));
    } catch (IOException e) {
      throw new IOException("--config " + file + " must be TOML in UTF-8: " + e.getMessage(), e);
    }
  }
}
