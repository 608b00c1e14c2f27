package io.epochstream.controller.metadata;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.dataformat.smile.databind.SmileMapper;
import com.fasterxml.jackson.datatype.guava.GuavaModule;
import com.google.common.hash.Hashing;
import io.epochstream.protocol.MalformedDataException;
import io.epochstream.replication.Membership;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * The disk and wire format of the control plane: a version byte, a CRC-32C, and the value as Smile
 * (binary JSON). The record declarations are the schema, so their component names are part of the
 * format.
 */
public final class MetadataCodec {
  private static final byte FORMAT_VERSION = 1;
  private static final int HEADER_BYTES = 1 + Integer.BYTES;
  private static final ObjectMapper MAPPER =
      SmileMapper.builder()
          .addModule(new GuavaModule())
          .withConfigOverride(
              Membership.class,
              override ->
                  override.setIgnorals(JsonIgnoreProperties.Value.forIgnoredProperties("members")))
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .defaultSetterInfo(JsonSetter.Value.construct(Nulls.FAIL, Nulls.FAIL))
          .build();

  private MetadataCodec() {}

  private record RecordList(List<MetadataRecord> records) {}

  public static byte[] encodeRecords(List<MetadataRecord> records) {
    return encodeValue(new RecordList(records));
  }

  public static List<MetadataRecord> decodeRecords(byte[] encoded) {
    return decodeValue(encoded, RecordList.class).records();
  }

  public static byte[] encodeValue(Object value) {
    try {
      byte[] body = MAPPER.writeValueAsBytes(value);
      return ByteBuffer.allocate(HEADER_BYTES + body.length)
          .put(FORMAT_VERSION)
          .putInt(Hashing.crc32c().hashBytes(body).asInt())
          .put(body)
          .array();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Throws {@link MalformedDataException} unless {@code encoded} holds a value of {@code type}. */
  public static <T> T decodeValue(byte[] encoded, Class<T> type) {
    int bodyBytes = encoded.length - HEADER_BYTES;
    if (bodyBytes < 0 || encoded[0] != FORMAT_VERSION) {
      throw new MalformedDataException(
          "cluster metadata of "
              + encoded.length
              + " bytes does not have format version "
              + FORMAT_VERSION);
    }
    if (ByteBuffer.wrap(encoded).getInt(1)
        != Hashing.crc32c().hashBytes(encoded, HEADER_BYTES, bodyBytes).asInt()) {
      throw new MalformedDataException("cluster metadata has a checksum mismatch");
    }
    try {
      return MAPPER.readValue(encoded, HEADER_BYTES, bodyBytes, type);
    } catch (IOException e) {
      throw new MalformedDataException("invalid cluster metadata: " + e.getMessage());
    }
  }
}
