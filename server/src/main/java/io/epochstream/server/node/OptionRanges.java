package io.epochstream.server.node;

import static com.google.common.base.Preconditions.checkArgument;

/** Range checks whose messages name a command-line option. */
public final class OptionRanges {
  private OptionRanges() {}

  public static void checkAtLeast(String option, long value, long minimum) {
    checkArgument(value >= minimum, "%s is %s, but must be at least %s", option, value, minimum);
  }

  public static void checkBetween(String option, long value, long minimum, long maximum) {
    checkArgument(
        value >= minimum && value <= maximum,
        "%s is %s, but must be between %s and %s",
        option,
        value,
        minimum,
        maximum);
  }
}
