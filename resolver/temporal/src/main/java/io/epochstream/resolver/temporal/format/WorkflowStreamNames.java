package io.epochstream.resolver.temporal.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.hash.Hashing;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;

/** Turns any result of a stream namer into a valid name that has room for a generation. */
public final class WorkflowStreamNames {
  private static final int MAX_UNCHANGED_BYTES = 960;
  private static final int MAX_PREFIX_BYTES = 900;
  private static final int HASH_DIGIT_COUNT = 16;

  private WorkflowStreamNames() {}

  public static String toPlainName(String name) {
    return CharMatcher.javaIsoControl().matchesNoneOf(name)
            && name.getBytes(UTF_8).length <= MAX_UNCHANGED_BYTES
        ? name
        : sanitizeName(name, MAX_PREFIX_BYTES) + "~" + hashText(name);
  }

  /** Replaces control characters, and cuts {@code name} at a character boundary. */
  public static String sanitizeName(String name, int maxBytes) {
    CharBuffer prefix = CharBuffer.wrap(CharMatcher.javaIsoControl().replaceFrom(name, '_'));
    UTF_8.newEncoder().encode(prefix, ByteBuffer.allocate(maxBytes), true);
    return prefix.flip().toString();
  }

  public static String hashText(String text) {
    return Hashing.sha256().hashString(text, UTF_8).toString().substring(0, HASH_DIGIT_COUNT);
  }
}
