package io.epochstream.testkit.history;

import com.google.common.base.CharMatcher;
import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.Multisets;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The verdict on a history.
 *
 * @param violations the first violations, at most {@link #MAX_LISTED_VIOLATIONS}
 * @param unverifiedStreamCount the streams whose final state no read-back observed
 * @param visibilitySampleCount the deliveries that were timed while a visibility limit was set
 */
public record CheckResult(
    ImmutableMultiset<Promise> brokenPromises,
    List<Violation> violations,
    long streamCount,
    long unverifiedStreamCount,
    long attemptCount,
    long completedRecordCount,
    long receivedRecordCount,
    long visibilitySampleCount) {
  public static final int MAX_LISTED_VIOLATIONS = 50;
  public static final CheckResult EMPTY =
      new CheckResult(ImmutableMultiset.of(), List.of(), 0, 0, 0, 0, 0, 0);

  public int violationCount() {
    return brokenPromises.size();
  }

  /** Returns whether no promise was broken and every stream was read back. */
  public boolean isPassed() {
    return brokenPromises.isEmpty() && unverifiedStreamCount == 0;
  }

  /** Combines the results of two histories that share no stream. */
  public CheckResult merge(CheckResult other) {
    return new CheckResult(
        ImmutableMultiset.copyOf(Multisets.sum(brokenPromises, other.brokenPromises)),
        Stream.concat(violations.stream(), other.violations.stream())
            .limit(MAX_LISTED_VIOLATIONS)
            .toList(),
        streamCount + other.streamCount,
        unverifiedStreamCount + other.unverifiedStreamCount,
        attemptCount + other.attemptCount,
        completedRecordCount + other.completedRecordCount,
        receivedRecordCount + other.receivedRecordCount,
        visibilitySampleCount + other.visibilitySampleCount);
  }

  /** Returns one line per promise, the listed violations and a summary, safe for a terminal. */
  public String formatReport() {
    List<String> lines = new ArrayList<>();
    for (Promise promise : Promise.values()) {
      lines.add(
          "%-9s %-15s %s".formatted(formatVerdict(promise), promise, promise.getDescription()));
    }
    violations.forEach(
        violation ->
            lines.add("  " + CharMatcher.javaIsoControl().replaceFrom(violation.toString(), '?')));
    if (unverifiedStreamCount > 0) {
      lines.add("INCOMPLETE: %d streams were not read back".formatted(unverifiedStreamCount));
    }
    lines.add(
        "%d violations in %d streams, %d attempts, %d completed records and %d delivered records"
            .formatted(
                violationCount(),
                streamCount,
                attemptCount,
                completedRecordCount,
                receivedRecordCount));
    return String.join("\n", lines);
  }

  private String formatVerdict(Promise promise) {
    if (brokenPromises.contains(promise)) {
      return "BROKEN";
    }
    return promise == Promise.VISIBILITY && visibilitySampleCount == 0 ? "unchecked" : "ok";
  }
}
