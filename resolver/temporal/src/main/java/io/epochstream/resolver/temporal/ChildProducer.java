package io.epochstream.resolver.temporal;

import io.epochstream.resolver.temporal.format.RunScope;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The start of the producer of a child, which its descendants share.
 *
 * @param runId the child's first run
 * @param parentRunNumber the number of the run that started the child, if a header recorded it
 */
record ChildProducer(String prefix, String runId, OptionalLong parentRunNumber) {
  private static final Pattern FORMAT =
      Pattern.compile(
          "(?:"
              + Location.RUN_OFFSET_PREFIX
              + "(?<offset>\\d+)/)?"
              + RunScope.CHILD_PREFIX
              + "(?:(?<run>\\d+)\\.)?(?<runId>[^/#]+)");

  /** Returns empty unless {@code producer} is that of a child or of one of its descendants. */
  static Optional<ChildProducer> fromProducer(String producer) {
    Matcher fields = FORMAT.matcher(producer);
    if (!fields.lookingAt()) {
      return Optional.empty();
    }
    long offset = fields.group("offset") == null ? 0 : Long.parseLong(fields.group("offset"));
    return Optional.of(
        new ChildProducer(
            fields.group(),
            fields.group("runId"),
            fields.group("run") == null
                ? OptionalLong.empty()
                : OptionalLong.of(offset + Long.parseLong(fields.group("run")))));
  }
}
