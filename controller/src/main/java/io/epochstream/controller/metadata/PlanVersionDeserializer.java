package io.epochstream.controller.metadata;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;

/** Reads a descriptor's plan version. Release 0.3.0 stored a list of objects at its position. */
final class PlanVersionDeserializer extends JsonDeserializer<Version> {
  @Override
  public Version deserialize(JsonParser parser, DeserializationContext context) throws IOException {
    JsonNode array = context.readTree(parser);
    return array.path(0).isNumber()
        ? new Version(array.path(0).asLong(), array.path(1).asLong())
        : Version.INITIAL;
  }
}
