package io.epochstream.server.backup;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import com.google.common.primitives.Longs;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Object names that consist of non-negative numbers, and sort by the first. */
final class KeyFields {
  private KeyFields() {}

  static String formatName(long first, long... others) {
    StringBuilder name = new StringBuilder(Strings.padStart(Long.toString(first), 19, '0'));
    Arrays.stream(others).forEach(number -> name.append('-').append(number));
    return name.toString();
  }

  /**
   * Returns the numbers of {@code path}, which "/" or "-" separate, or null unless there are {@code
   * count}.
   */
  static long @Nullable [] parseNumbers(String path, int count) {
    List<String> fields = Splitter.on(CharMatcher.anyOf("/-")).splitToList(path);
    long[] numbers =
        fields.stream()
            .map(Longs::tryParse)
            .filter(Objects::nonNull)
            .mapToLong(Long::longValue)
            .toArray();
    return fields.size() == count && numbers.length == count ? numbers : null;
  }
}
