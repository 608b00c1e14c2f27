package io.epochstream.testkit.engine;

import static com.google.common.base.Preconditions.checkArgument;

/**
 * The course of one attempt.
 *
 * @param progress where {@code fault} stops the attempt: at 0 before its first record, and at 1
 *     after it has sent {@code prepare}
 */
public record AttemptScript(StepProfile profile, AttemptFault fault, double progress) {
  public AttemptScript {
    checkArgument(progress >= 0 && progress <= 1, "progress must be between 0 and 1: %s", progress);
  }

  public static AttemptScript ofSuccess(StepProfile profile) {
    return new AttemptScript(profile, AttemptFault.NONE, 1);
  }
}
