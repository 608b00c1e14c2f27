package io.epochstream.protocol;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Composes and splits the names of generations. A generation is the stream {@code NAME} + U+001F +
 * {@code GENERATION}. A <em>plain</em> name has no separator.
 */
public final class StreamNames {
  public static final char SEPARATOR = '\u001F';

  /** The maximum number of bytes that {@link #removeSuffixes} removes. */
  @InternalApi public static final int MAX_SUFFIX_BYTES = 24;

  private static final String SIDE_SUFFIX = "~side";

  private static final String CONTINUATION_MARK = "~after-";

  /** A loss id is below 2^53, and so has at most 11 digits. */
  private static final Pattern CONTINUATION_SUFFIX =
      Pattern.compile(CONTINUATION_MARK + "([1-9a-z][0-9a-z]{0,10})(?=(" + SIDE_SUFFIX + ")?$)");

  private StreamNames() {}

  /** Returns the stream name of the generation {@code generation} of {@code plainName}. */
  public static String pinGeneration(String plainName, String generation) {
    return plainName + SEPARATOR + generation;
  }

  /** Returns {@code stream} without its generation. */
  public static String getPlainName(String stream) {
    int index = stream.indexOf(SEPARATOR);
    return index < 0 ? stream : stream.substring(0, index);
  }

  /** Returns the generation id in {@code stream}, or an empty string if it has none. */
  public static String getGeneration(String stream) {
    int index = stream.indexOf(SEPARATOR);
    return index < 0 ? "" : stream.substring(index + 1);
  }

  public static boolean isPlain(String stream) {
    return stream.indexOf(SEPARATOR) < 0;
  }

  public static boolean isGeneration(String stream) {
    return !isPlain(stream) && !isConversation(stream);
  }

  /**
   * Returns the read-only stream that has the commits of all generations of the plain name of
   * {@code stream}. It is also the prefix that lists those generations.
   */
  public static String getConversation(String stream) {
    return getPlainName(stream) + SEPARATOR;
  }

  public static boolean isConversation(String stream) {
    return !stream.isEmpty() && stream.charAt(stream.length() - 1) == SEPARATOR;
  }

  /** Returns the stream for the producers that the seed of {@code generation} has discarded. */
  public static String getSideGeneration(String generation) {
    return generation + SIDE_SUFFIX;
  }

  /**
   * Returns the generation in which the writers of {@code stream} continue after the data loss
   * {@code lossId}. The continuation of that continuation is the same generation.
   */
  @InternalApi
  public static String getContinuation(String stream, long lossId) {
    String generation = CONTINUATION_SUFFIX.matcher(getGeneration(stream)).replaceFirst("");
    String sideSuffix = isSideGeneration(stream) ? SIDE_SUFFIX : "";
    return pinGeneration(
        getPlainName(stream),
        generation.substring(0, generation.length() - sideSuffix.length())
            + CONTINUATION_MARK
            + Long.toString(lossId, Character.MAX_RADIX)
            + sideSuffix);
  }

  @InternalApi
  public static boolean isContinuation(String stream) {
    return getLossId(stream) != 0;
  }

  /** Returns whether the writers of {@code stream} continue in {@code next} after a data loss. */
  @InternalApi
  public static boolean isContinuationOf(@Nullable String next, String stream) {
    return next != null && isContinuation(next) && getOriginal(next).equals(getOriginal(stream));
  }

  /** Returns the id of the data loss after which {@code stream} is a continuation, or 0. */
  @InternalApi
  public static long getLossId(String stream) {
    if (!stream.contains(CONTINUATION_MARK)) {
      return 0;
    }
    Matcher suffix = CONTINUATION_SUFFIX.matcher(getGeneration(stream));
    return suffix.find() ? Long.parseLong(suffix.group(1), Character.MAX_RADIX) : 0;
  }

  /** Returns the stream that {@code stream} continues after data losses, or else {@code stream}. */
  @InternalApi
  public static String getOriginal(String stream) {
    if (!isContinuation(stream)) {
      return stream;
    }
    String generation = CONTINUATION_SUFFIX.matcher(getGeneration(stream)).replaceFirst("");
    String plainName = getPlainName(stream);
    return generation.isEmpty() ? plainName : pinGeneration(plainName, generation);
  }

  /**
   * Returns {@code stream} without the suffixes of a continuation and of a side generation. The
   * cluster adds those, so the limit on a name's size does not count them.
   */
  @InternalApi
  public static String removeSuffixes(String stream) {
    String original = getOriginal(stream);
    return isSideGeneration(original) && !getGeneration(original).equals(SIDE_SUFFIX)
        ? original.substring(0, original.length() - SIDE_SUFFIX.length())
        : original;
  }

  public static boolean isSideGeneration(String stream) {
    return stream.endsWith(SIDE_SUFFIX) && !isPlain(stream);
  }
}
