package io.epochstream.temporal;

import io.temporal.common.interceptors.Header;
import io.temporal.common.interceptors.WorkflowOutboundCallsInterceptor.LocalActivityInput;
import java.util.Arrays;

/** Copies a {@link LocalActivityInput} with the constructor that the loaded SDK has. */
final class LocalActivityInputs {
  /** False for SDK 1.38.0, which also lacks the constructor with that parameter. */
  private static final boolean HAS_ACTIVITY_ID =
      Arrays.stream(LocalActivityInput.class.getMethods())
          .anyMatch(method -> method.getName().equals("getActivityId"));

  private LocalActivityInputs() {}

  @SuppressWarnings("deprecation") // An SDK without activity ids has no other constructor.
  static <R> LocalActivityInput<R> replaceHeader(LocalActivityInput<R> input, Header header) {
    return HAS_ACTIVITY_ID
        ? new LocalActivityInput<>(
            input.getActivityName(),
            input.getActivityId(),
            input.getResultClass(),
            input.getResultType(),
            input.getArgs(),
            input.getOptions(),
            header)
        : new LocalActivityInput<>(
            input.getActivityName(),
            input.getResultClass(),
            input.getResultType(),
            input.getArgs(),
            input.getOptions(),
            header);
  }
}
