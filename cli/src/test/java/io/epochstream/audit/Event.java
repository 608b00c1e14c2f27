package io.epochstream.audit;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;

/** One event of {@code /v1/events}. */
record Event(String type, JsonNode data) {
  int getOffset() {
    return data.path("offset").asInt(-1);
  }

  List<String> getRecords() {
    return Json.toStrings(data.path("records"));
  }
}
