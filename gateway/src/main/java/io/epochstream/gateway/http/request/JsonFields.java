package io.epochstream.gateway.http.request;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Utf8;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.RecordBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The fields of a request object. A getter refuses the request if its field has the wrong type, or
 * is missing and has no default. A null field counts as missing.
 */
public final class JsonFields {
  private final Map<String, JsonNode> values;
  private final @Nullable RecordBatch records;

  /** The elements of the object's array of objects. No object has two. */
  private final @Nullable List<JsonFields> objects;

  JsonFields(
      Map<String, JsonNode> values,
      @Nullable RecordBatch records,
      @Nullable List<JsonFields> objects) {
    this.values = values;
    this.records = records;
    this.objects = objects;
  }

  public String getString(String name) {
    return checkWellFormed(name, getValue(name, "a string", JsonNode::isTextual).textValue());
  }

  public String getString(String name, String defaultValue) {
    return hasField(name) ? getString(name) : defaultValue;
  }

  public long getInteger(String name) {
    return getValue(name, "an integer from 0 to 2^53-1", JsonFields::isSafeInteger).longValue();
  }

  public long getInteger(String name, long defaultValue) {
    return hasField(name) ? getInteger(name) : defaultValue;
  }

  public boolean getFlag(String name) {
    return hasField(name) && getValue(name, "true or false", JsonNode::isBoolean).booleanValue();
  }

  public List<Long> getIntegers(String name) {
    String expected = "an array of integers from 0 to 2^53-1";
    JsonNode array = getValue(name, expected, JsonNode::isArray);
    Long[] integers = new Long[array.size()];
    for (int index = 0; index < integers.length; index++) {
      if (!isSafeInteger(array.get(index))) {
        throw createTypeRefusal(name, expected);
      }
      integers[index] = array.get(index).longValue();
    }
    return List.of(integers);
  }

  /** Returns an empty list if the field is missing. */
  public List<String> getStrings(String name) {
    String expected = "an array of strings";
    List<String> strings = new ArrayList<>();
    if (hasField(name)) {
      for (JsonNode element : getValue(name, expected, JsonNode::isArray)) {
        if (!element.isTextual()) {
          throw createTypeRefusal(name, expected);
        }
        strings.add(checkWellFormed(name, element.textValue()));
      }
    }
    return strings;
  }

  /** Returns an empty list if the field is missing. */
  public List<JsonFields> getRanges() {
    if (hasField("ranges")) {
      throw createTypeRefusal("ranges", "an array of objects");
    }
    return objects == null ? List.of() : objects;
  }

  public boolean hasRecords() {
    return records != null;
  }

  /** Returns the JSON text of each element of {@code records}. */
  public RecordBatch getRecords() {
    if (records == null) {
      throw createTypeRefusal("records", "an array");
    }
    return records;
  }

  public List<JsonFields> getOperations() {
    return getObjects("operations");
  }

  public boolean hasObjects() {
    return objects != null;
  }

  public List<JsonFields> getObjects(String name) {
    if (objects == null) {
      throw createTypeRefusal(name, "an array of objects");
    }
    return objects;
  }

  public boolean hasField(String name) {
    JsonNode value = values.get(name);
    return value != null && !value.isNull();
  }

  /** Refuses an unpaired surrogate, which UTF-8 would store as a question mark. */
  public static String checkWellFormed(String name, String text) {
    try {
      int unused = Utf8.encodedLength(text);
      return text;
    } catch (IllegalArgumentException e) {
      throw RefusalException.invalidRequest(
          "%s is not valid Unicode: %s", name, String.valueOf(e.getMessage()));
    }
  }

  private JsonNode getValue(String name, String expected, Predicate<JsonNode> isValid) {
    JsonNode value = values.get(name);
    if (value == null || !isValid.test(value)) {
      throw createTypeRefusal(name, expected);
    }
    return value;
  }

  private RefusalException createTypeRefusal(String name, String expected) {
    JsonNode value = values.get(name);
    String actual =
        value == null ? "missing" : value.isMissingNode() ? "an object" : value.toString();
    return RefusalException.invalidRequest("%s must be %s, but is %s", name, expected, actual);
  }

  private static boolean isSafeInteger(JsonNode value) {
    return value.isLong() && value.longValue() >= 0 && value.longValue() <= Epoch.MAX_COMPONENT;
  }
}
