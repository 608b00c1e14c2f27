package io.epochstream.gateway.http.request;

import com.google.common.base.Strings;
import com.google.common.base.Utf8;
import io.epochstream.client.tail.TailPosition;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.Limits;
import io.epochstream.protocol.StreamNames;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses and formats the values that appear in URLs and headers. */
public final class TextValues {
  private static final Pattern INTEGER = Pattern.compile("0|[1-9][0-9]{0,17}");
  private static final Pattern OFFSET_TOKEN = Pattern.compile("([0-9]{16})_([0-9]{16})");

  private TextValues() {}

  public static long parseInteger(String name, String text, long min, long max) {
    long value = INTEGER.matcher(text).matches() ? Long.parseLong(text) : -1;
    if (value < min || value > max) {
      throw RefusalException.invalidRequest(
          "%s is \"%s\", expected a decimal integer from %d to %d", name, text, min, max);
    }
    return value;
  }

  /** Like {@link #parseRangeStart}, for a read that has no end position. */
  public static TailPosition parseStart(IncomingRequest request) {
    if (request.getParameter("before") != null) {
      throw RefusalException.invalidRequest(
          "before applies only to /v1/streams/history and /v1/streams/conversation");
    }
    return parseRangeStart(request);
  }

  /** Parses the parameter {@code offset}, {@code last} or {@code lastAttempts}. */
  public static TailPosition parseRangeStart(IncomingRequest request) {
    String offset = request.getParameter("offset");
    String last = request.getParameter("last");
    String lastAttempts = request.getParameter("lastAttempts");
    if (lastAttempts != null) {
      if (offset != null || last != null) {
        throw RefusalException.invalidRequest(
            "%s and lastAttempts both set the start; remove one of them",
            offset != null ? "offset" : "last");
      }
      return TailPosition.lastAttempts(
          parseInteger("lastAttempts", lastAttempts, 0, Epoch.MAX_COMPONENT));
    }
    if (last == null) {
      return parseOffset(offset);
    }
    if (offset != null) {
      throw RefusalException.invalidRequest(
          "offset and last both set the start; remove one of them");
    }
    return TailPosition.last(parseInteger("last", last, 0, Epoch.MAX_COMPONENT));
  }

  public static void checkNoLimit(IncomingRequest request) {
    if (request.getParameter("limit") != null) {
      throw RefusalException.invalidRequest(
          "limit does not apply to server-sent events; use last, or GET /v1/stream/{name}?limit=N");
    }
  }

  /** Parses an offset token, {@code -1} or {@code now}. No text means the start. */
  public static TailPosition parseOffset(@Nullable String text) {
    return parseOffset("offset", text);
  }

  public static TailPosition parseOffset(String name, @Nullable String text) {
    if (text == null || text.equals("-1")) {
      return TailPosition.START;
    }
    if (text.equals("now")) {
      return TailPosition.NOW;
    }
    Matcher token = OFFSET_TOKEN.matcher(text);
    if (!token.matches()) {
      throw RefusalException.invalidRequest(
          "%s is \"%s\", expected -1, now or <16 digits>_<16 digits>", name, text);
    }
    return new TailPosition(Long.parseLong(token.group(1)), Long.parseLong(token.group(2)));
  }

  public static String formatOffset(long incarnation, long offset) {
    return Strings.padStart(Long.toString(incarnation), 16, '0')
        + '_'
        + Strings.padStart(Long.toString(offset), 16, '0');
  }

  public static String checkStreamName(@Nullable String name, Limits limits) {
    if (name == null || name.isEmpty()) {
      throw RefusalException.invalidRequest("the stream name is missing or empty");
    }
    if (StreamNames.isConversation(name)) {
      throw RefusalException.invalidRequest(
          "the stream name ends with U+001F, expected a generation after it");
    }
    int size = Utf8.encodedLength(StreamNames.removeSuffixes(name));
    if (size > limits.maxNameBytes()) {
      throw RefusalException.limitExceeded(
          "the stream name has %d bytes, the limit is %d", size, limits.maxNameBytes());
    }
    return name;
  }

  /** Returns the conversation of the plain name {@code name}. */
  public static String toConversation(String name) {
    if (!StreamNames.isPlain(name)) {
      throw RefusalException.invalidRequest(
          "stream is \"%s\", but a conversation needs a name without a generation", name);
    }
    return StreamNames.getConversation(name);
  }
}
