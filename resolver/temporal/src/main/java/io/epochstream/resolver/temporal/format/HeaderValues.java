package io.epochstream.resolver.temporal.format;

import io.temporal.api.common.v1.Payload;
import io.temporal.common.converter.DataConverterException;
import io.temporal.common.converter.DefaultDataConverter;
import java.util.Optional;

/**
 * Encodes the plugin's headers as JSON strings. A context propagator receives all headers, and the
 * one in the SDK's documentation fails the task unless each is a string.
 */
public final class HeaderValues {
  private HeaderValues() {}

  public static Payload encodeValue(String value) {
    return DefaultDataConverter.STANDARD_INSTANCE.toPayload(value).orElseThrow();
  }

  /** Returns empty if {@code payload} is not a JSON string. */
  public static Optional<String> decodeValue(Payload payload) {
    try {
      return Optional.ofNullable(
          DefaultDataConverter.STANDARD_INSTANCE.fromPayload(payload, String.class, String.class));
    } catch (DataConverterException e) {
      return Optional.empty();
    }
  }
}
