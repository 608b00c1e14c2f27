package io.epochstream.bench.measure;

import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The JSON form of plans, samples and reports. */
public final class Json {
  /** Writes only the components of a record, and none of its derived getters. */
  public static final ObjectMapper MAPPER =
      JsonMapper.builder().enable(MapperFeature.REQUIRE_SETTERS_FOR_GETTERS).build();

  private Json() {}

  public static void writeFile(Path file, Object value) throws IOException {
    Files.writeString(
        file, MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(value) + "\n");
  }
}
