package io.epochstream.testkit.history;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.Stream;

/**
 * The history file format: gzip-compressed JSON lines, a {@link Header} and then one {@link Entry}
 * per event. The gzip trailer reveals truncation and damage.
 */
final class HistoryFormat {
  static final int VERSION = 1;

  static final ObjectMapper MAPPER =
      JsonMapper.builder()
          .registerSubtypes(findRecordTypes(HistoryEvent.class).toList())
          .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
          .defaultSetterInfo(JsonSetter.Value.construct(Nulls.FAIL, Nulls.FAIL))
          .disable(SerializationFeature.FLUSH_AFTER_WRITE_VALUE)
          .build();

  record Header(int version, int partitionIndex, int partitionCount) {}

  record Entry(long timeNanos, HistoryEvent event) {}

  private HistoryFormat() {}

  static Path getFile(Path directory, int partitionIndex) {
    return directory.resolve("partition-" + partitionIndex + ".jsonl.gz");
  }

  private static Stream<Class<?>> findRecordTypes(Class<?> type) {
    return type.isSealed()
        ? Arrays.stream(type.getPermittedSubclasses()).flatMap(HistoryFormat::findRecordTypes)
        : Stream.of(type);
  }
}
