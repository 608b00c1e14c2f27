package io.epochstream.audit;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;

/** One event of {@code /v1/events}, with abbreviated records. */
record Event(String type, JsonNode data) {
  Event {
    if (data instanceof ObjectNode fields && fields.has("records")) {
      fields.set(
          "records",
          Json.toTree(Transcript.abbreviateRecords(Json.toStrings(data.path("records")))));
    }
  }

  int getOffset() {
    return data.path("offset").asInt(-1);
  }

  List<String> getRecords() {
    return Json.toStrings(data.path("records"));
  }
}
