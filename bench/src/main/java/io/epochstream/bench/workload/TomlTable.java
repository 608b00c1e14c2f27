package io.epochstream.bench.workload;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/** Reads typed, range-checked values from one TOML table, and rejects keys that were not read. */
final class TomlTable {
  /** Keeps every time in seconds representable in nanoseconds, and every count in an int. */
  private static final double MAX_NUMBER = 2e9;

  private final JsonNode table;
  private final String path;
  private final Set<String> knownKeys = new LinkedHashSet<>();
  private final List<String> missingKeys = new ArrayList<>();

  private TomlTable(JsonNode table, String path) {
    this.table = table;
    this.path = path;
  }

  /**
   * Maps {@code node} with {@code mapper}. An unknown key is reported before a missing one, because
   * a misspelling causes both.
   */
  static <T> T mapTable(JsonNode node, String path, Function<TomlTable, T> mapper) {
    if (!node.isObject()) {
      throw new WorkloadException(path + " must be a table, but is " + node);
    }
    TomlTable table = new TomlTable(node, path.isEmpty() ? "" : path + ".");
    T value = mapper.apply(table);
    table.checkKeys();
    return value;
  }

  private void checkKeys() {
    for (Map.Entry<String, JsonNode> entry : table.properties()) {
      if (!knownKeys.contains(entry.getKey())) {
        throw new WorkloadException(
            "unknown key %s%s; expected one of %s".formatted(path, entry.getKey(), knownKeys));
      }
    }
    if (!missingKeys.isEmpty()) {
      throw new WorkloadException("missing key " + path + missingKeys.get(0));
    }
  }

  private JsonNode findValue(String key) {
    knownKeys.add(key);
    return table.path(key);
  }

  /** Makes the absence of any of {@code keys} an error. */
  void requireKeys(String... keys) {
    Arrays.stream(keys).filter(key -> !table.has(key)).forEach(missingKeys::add);
  }

  WorkloadException createError(String key, String expected) {
    return new WorkloadException(
        "%s%s must be %s, but is %s"
            .formatted(path, key, expected, table.has(key) ? table.get(key) : "missing"));
  }

  double getNumber(String key, double min, double max, double defaultValue) {
    JsonNode value = findValue(key);
    if (value.isMissingNode()) {
      return defaultValue;
    }
    if (!value.isNumber() || !(value.doubleValue() >= min && value.doubleValue() <= max)) {
      throw createError(key, "a number from %d to %d".formatted((long) min, (long) max));
    }
    return value.doubleValue();
  }

  /** Returns a non-negative number, or 0 if {@code key} is absent. */
  double getNumber(String key) {
    return getNumber(key, 0, MAX_NUMBER, 0);
  }

  double getPositiveNumber(String key, double defaultValue) {
    double value = getNumber(key, 0, MAX_NUMBER, defaultValue);
    if (value == 0) {
      throw createError(key, "above 0");
    }
    return value;
  }

  double getFraction(String key) {
    return getNumber(key, 0, 1, 0);
  }

  long getLong(String key) {
    JsonNode value = findValue(key);
    if (!value.isMissingNode() && !(value.isIntegralNumber() && value.canConvertToLong())) {
      throw createError(key, "an integer");
    }
    return value.longValue();
  }

  /** Returns an integer of at least {@code min}, or {@code min} if {@code key} is absent. */
  int getCount(String key, int min) {
    double value = getNumber(key, min, MAX_NUMBER, min);
    if (value != Math.rint(value)) {
      throw createError(key, "an integer");
    }
    return (int) value;
  }

  boolean getBoolean(String key) {
    JsonNode value = findValue(key);
    if (!value.isMissingNode() && !value.isBoolean()) {
      throw createError(key, "true or false");
    }
    return value.booleanValue();
  }

  String getString(String key) {
    JsonNode value = findValue(key);
    if (!value.isMissingNode() && (!value.isTextual() || value.asText().isEmpty())) {
      throw createError(key, "a non-empty string");
    }
    return value.asText();
  }

  /** Returns the constant with the given lower-case name, or the first if {@code key} is absent. */
  <E extends Enum<E>> E getEnum(String key, E[] constants) {
    String name = getString(key);
    List<String> names =
        Arrays.stream(constants).map(constant -> constant.name().toLowerCase(Locale.ROOT)).toList();
    if (!name.isEmpty() && !names.contains(name)) {
      throw createError(key, "one of " + names);
    }
    return constants[Math.max(0, names.indexOf(name))];
  }

  /** Returns a distribution, or the constant {@code defaultValue} if {@code key} is absent. */
  Distribution getDistribution(String key, double defaultValue) {
    String[] names = {"min", "p50", "p90", "p99", "max"};
    double[] points = {defaultValue, defaultValue, defaultValue, defaultValue, defaultValue};
    if (!findValue(key).isMissingNode()) {
      points =
          getTable(
              key,
              quantiles -> {
                quantiles.requireKeys(names);
                return Arrays.stream(names).mapToDouble(quantiles::getNumber).toArray();
              });
    }
    for (int i = 1; i < points.length; i++) {
      if (points[i] < points[i - 1]) {
        throw createError(key, "ordered as min <= p50 <= p90 <= p99 <= max");
      }
    }
    return new Distribution(points);
  }

  /** Maps the table under {@code key}. An absent table is mapped as an empty one. */
  <T> T getTable(String key, Function<TomlTable, T> mapper) {
    JsonNode value = findValue(key);
    return mapTable(
        value.isMissingNode() ? JsonNodeFactory.instance.objectNode() : value, path + key, mapper);
  }

  <T> List<T> getTables(String key, Function<TomlTable, T> mapper) {
    JsonNode array = findValue(key);
    if (!array.isMissingNode() && !array.isArray()) {
      throw createError(key, "an array of tables, written [[" + key + "]]");
    }
    List<T> values = new ArrayList<>();
    for (JsonNode element : array) {
      values.add(mapTable(element, path + key + "[" + values.size() + "]", mapper));
    }
    return List.copyOf(values);
  }
}
