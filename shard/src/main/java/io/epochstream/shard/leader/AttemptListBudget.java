package io.epochstream.shard.leader;

import io.epochstream.core.StreamState;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.wire.ResponseSize;
import java.util.function.Consumer;

/**
 * Bounds the lists of prepared attempts in one leader's unsent responses. Such a list can be
 * thousands of times as large as its command, by whose size {@link Admission} decides.
 */
final class AttemptListBudget {
  private static final long LIMIT_BYTES = 4 << 20;

  /** A stream with at most this many undecided attempts has short lists, and is never refused. */
  private static final int MAX_EXEMPT_ATTEMPT_COUNT = 16;

  private long usedBytes;

  boolean admitsCommand(Command command, StreamState stream) {
    return usedBytes < LIMIT_BYTES
        || stream.getUndecidedAttemptCount() <= MAX_EXEMPT_ATTEMPT_COUNT
        || !(command instanceof Command.Open || command instanceof Command.Prepare);
  }

  /** Accounts for {@code expectedResponse} until the returned callback is called. */
  Consumer<Response> trackResponse(Response expectedResponse, Consumer<Response> callback) {
    long sizeBytes = ResponseSize.estimateBytes(expectedResponse);
    if (sizeBytes == 0) {
      return callback;
    }
    usedBytes += sizeBytes;
    return response -> {
      usedBytes -= sizeBytes;
      callback.accept(response);
    };
  }
}
