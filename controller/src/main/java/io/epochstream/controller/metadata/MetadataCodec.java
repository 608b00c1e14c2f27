package io.epochstream.controller.metadata;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.dataformat.smile.databind.SmileMapper;
import com.fasterxml.jackson.datatype.guava.GuavaModule;
import com.google.common.hash.Hashing;
import io.epochstream.protocol.MalformedDataException;
import io.epochstream.protocol.NodeInfo;
import io.epochstream.replication.group.Membership;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * The disk and wire format of the control plane: a version byte, a CRC-32C, and the value as Smile
 * (binary JSON). The record declarations are the schema, so the names and the order of their
 * components are part of the format.
 */
public final class MetadataCodec {
  private static final byte FORMAT_VERSION = 5;
  private static final byte VERSION_WITHOUT_GENERATION = 3;
  private static final int HEADER_BYTES = 1 + Integer.BYTES;

  /** The types that a map holds thousands of. They are written as arrays, without names. */
  private static final List<Class<?>> POSITIONAL_TYPES =
      List.of(
          NodeRecord.class, NodeInfo.class, ShardPlan.class, ShardDescriptor.class, Version.class);

  private static final ObjectMapper MAPPER = createMapper();

  private MetadataCodec() {}

  private static ObjectMapper createMapper() {
    SmileMapper.Builder builder =
        SmileMapper.builder()
            .addModule(new GuavaModule())
            .withConfigOverride(
                Membership.class,
                override ->
                    override.setIgnorals(
                        JsonIgnoreProperties.Value.forIgnoredProperties("members")))
            .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .defaultSetterInfo(JsonSetter.Value.construct(Nulls.FAIL, Nulls.FAIL));
    for (Class<?> type : POSITIONAL_TYPES) {
      builder.withConfigOverride(
          type, override -> override.setFormat(JsonFormat.Value.forShape(JsonFormat.Shape.ARRAY)));
    }
    return builder.build();
  }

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
    if (bodyBytes < 0 || encoded[0] > FORMAT_VERSION || encoded[0] < VERSION_WITHOUT_GENERATION) {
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
