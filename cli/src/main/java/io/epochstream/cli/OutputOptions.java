package io.epochstream.cli;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.json.JsonWriteFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.epochstream.protocol.Epoch;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Prints the results of a command, as text or JSON. */
class OutputOptions {
  static final ObjectMapper MAPPER =
      JsonMapper.builder()
          .enable(JsonWriteFeature.ESCAPE_NON_ASCII)
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .addMixIn(Epoch.class, ArrayShape.class)
          .build();

  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  private interface ArrayShape {}

  @Spec(Spec.Target.MIXEE)
  @Nullable CommandSpec spec;

  @Option(names = "--json", description = "Print one JSON object per line.")
  boolean json;

  /**
   * Prints {@code value} with {@code --json}, and otherwise {@code text} without control
   * characters.
   */
  void printResult(Object value, String text) {
    var output = requireNonNull(spec).commandLine().getOut();
    try {
      output.println(
          json
              ? MAPPER.writeValueAsString(value)
              : text.replaceAll("\\s", " ").replaceAll("\\p{Cc}", "?"));
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
    checkState(!output.checkError(), "standard output is closed");
  }
}
