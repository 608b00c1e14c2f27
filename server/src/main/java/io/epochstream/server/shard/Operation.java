package io.epochstream.server.shard;

import io.epochstream.protocol.Command;
import io.epochstream.protocol.Response;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A command, or the maintenance of a stream whose deadline has passed, in a log entry. */
final class Operation {
  final CachedStream stream;

  /** Null for maintenance. */
  final @Nullable Command command;

  /** Set only for a command, on the leader that proposed it. */
  final @Nullable Consumer<Response> callback;

  /** The command's result, once it is applied. */
  @Nullable Response response;

  Operation(CachedStream stream, @Nullable Command command, @Nullable Consumer<Response> callback) {
    this.stream = stream;
    this.command = command;
    this.callback = callback;
  }
}
