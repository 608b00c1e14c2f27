package io.epochstream.client.cluster;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.Command.IncarnationCommand;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Request;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.wire.WireProtocol;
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

  /** A lookup keeps records of up to this size, which fit its packet. */
  private static final int MAX_LOOKUP_PAYLOAD_BYTES = 1 << 10;

  /** An append needs a record, and this one is valid for every content type. */
  private static final RecordBatch PLACEHOLDER_RECORDS = RecordBatch.ofStrings("0");

  /** Saves plain appends the additional round trip. */
  private final Cache<String, Long> incarnations =
      CacheBuilder.newBuilder().concurrencyLevel(1).maximumSize(MAX_CACHED_STREAMS).build();

  static boolean needsBinding(Request request) {
    return request instanceof IncarnationCommand command
        && command.incarnation() == IncarnationCommand.ANY;
  }

  IncarnationCommand bindCommand(IncarnationCommand command) {
    // A generation can take the incarnation of a plain name, and keeps it after the alias has
    // moved.
    Long cached =
        command instanceof Command.PlainAppend append && !append.close()
            ? incarnations.getIfPresent(command.stream())
            : null;
    return command.withIncarnation(Objects.requireNonNullElse(cached, IncarnationCommand.UNKNOWN));
  }

  /**
   * Replaces the large payload of a command with the incarnation {@code UNKNOWN}, which never
   * applies.
   */
  static Request stripPayload(Request lookup) {
    if (WireProtocol.getPayloadBytes(lookup) <= MAX_LOOKUP_PAYLOAD_BYTES) {
      return lookup;
    }
    if (lookup instanceof Command.PlainAppend append) {
      return new Command.PlainAppend(
          append.stream(),
          IncarnationCommand.UNKNOWN,
          append.contentType(),
          PLACEHOLDER_RECORDS,
          append.close(),
          append.streamSequence(),
          append.producer());
    }
    return lookup instanceof Command.Create create
        ? new Command.Create(
            create.stream(),
            IncarnationCommand.UNKNOWN,
            create.contentType(),
            create.expiry(),
            RecordBatch.EMPTY,
            create.close())
        : lookup;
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
