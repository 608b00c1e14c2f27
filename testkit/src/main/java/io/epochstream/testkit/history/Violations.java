package io.epochstream.testkit.history;

import com.google.common.collect.EnumMultiset;
import com.google.common.collect.Multiset;
import com.google.errorprone.annotations.FormatMethod;
import java.util.ArrayList;
import java.util.List;

/** Counts all violations and keeps the first ones. */
final class Violations {
  final Multiset<Promise> counts = EnumMultiset.create(Promise.class);
  final List<Violation> listed = new ArrayList<>();

  @FormatMethod
  void report(Promise promise, StreamModel stream, String format, Object... arguments) {
    counts.add(promise);
    if (listed.size() < CheckResult.MAX_LISTED_VIOLATIONS) {
      listed.add(new Violation(promise, stream.name, String.format(format, arguments)));
    }
  }
}
