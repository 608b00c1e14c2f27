package io.epochstream.gateway.session;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.Request;
import org.jspecify.annotations.Nullable;

/**
 * The streams for which one connection has an unacknowledged refusal. Their attempt commands are
 * refused too: the client sent them before it knew that it must resend an earlier one. Owned by one
 * loop.
 */
final class ResendBarrier {
  private @Nullable Multiset<Long> streamKeys;

  /** Returns a fingerprint of the stream's name. A collision costs only a resend. */
  static long computeStreamKey(Command command) {
    return (command.getRoutingHash() << Integer.SIZE)
        | Integer.toUnsignedLong(command.stream().hashCode());
  }

  boolean blocksRequest(Request request) {
    return streamKeys != null
        && request instanceof Command.AttemptCommand command
        && streamKeys.contains(computeStreamKey(command));
  }

  void addRefusal(long streamKey) {
    if (streamKeys == null) {
      streamKeys = HashMultiset.create();
    }
    streamKeys.add(streamKey);
  }

  void removeRefusal(long streamKey) {
    if (streamKeys != null && streamKeys.remove(streamKey) && streamKeys.isEmpty()) {
      streamKeys = null;
    }
  }
}
