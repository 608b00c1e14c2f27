package io.epochstream.client.cluster;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.Command.IncarnationCommand;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Request;
import io.epochstream.protocol.Response;
import java.util.Objects;

/**
 * Chooses the incarnation of the commands whose caller accepts any.
 *
 * <p>A transmission that the channel has abandoned can still reach a leader, arbitrarily late. If
 * it matched any incarnation, it could create a deleted stream again, or change the next stream of
 * that name. So every transmission names an incarnation: the last one seen, or one that no stream
 * has. If that incarnation is wrong, the leader changes nothing and returns the right one for the
 * resend.
 */
final class IncarnationBinder {
  private static final int MAX_CACHED_STREAMS = 16_384;

  /** Saves plain appends the additional round trip. */
  private final Cache<String, Long> incarnations =
      CacheBuilder.newBuilder().concurrencyLevel(1).maximumSize(MAX_CACHED_STREAMS).build();

  static boolean needsBinding(Request request) {
    return request instanceof IncarnationCommand command
        && command.incarnation() == IncarnationCommand.ANY;
  }

  IncarnationCommand bindCommand(IncarnationCommand command) {
    Long cached =
        command instanceof Command.PlainAppend ? incarnations.getIfPresent(command.stream()) : null;
    return command.withIncarnation(Objects.requireNonNullElse(cached, IncarnationCommand.UNKNOWN));
  }

  void onWritten(Response.Written written) {
    incarnations.put(written.stream().name(), written.stream().incarnation());
  }

  /** Returns the incarnation that {@code response} requires of a resend, or {@code ANY} if none. */
  static long findRequiredIncarnation(Response response) {
    if (response instanceof Response.NotCreated notCreated) {
      return notCreated.incarnation();
    }
    return response instanceof Response.Refused refusal
            && refusal.code() == ErrorCode.STREAM_REPLACED
            && refusal.stream() != null
        ? refusal.stream().incarnation()
        : IncarnationCommand.ANY;
  }
}
