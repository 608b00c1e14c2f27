package io.epochstream.audit;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.http.HttpHeaders;

/** An HTTP response. */
record Reply(int status, HttpHeaders headers, String body) {
  static final String OK = "OK";

  JsonNode getField(String name) {
    return Json.parse(body).path(name);
  }

  /** Returns {@link #OK}, or the status and the problem's code, such as {@code 409 FENCED}. */
  String getResult() {
    return status < 300 ? OK : status + " " + getField("code").asText();
  }

  Reply requireSuccess() {
    assertThat(getResult()).as(body).isEqualTo(OK);
    return this;
  }

  /** Returns the value of the header {@code name}, or an empty string. */
  String getHeader(String name) {
    return headers.firstValue(name).orElse("");
  }
}
