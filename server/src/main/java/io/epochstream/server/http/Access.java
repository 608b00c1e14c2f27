package io.epochstream.server.http;

import io.epochstream.protocol.Command;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.Request;
import io.epochstream.protocol.Response;
import org.jspecify.annotations.Nullable;

/**
 * What a request is about to do.
 *
 * @param stream the stream's name, or null for a listing or an added route
 */
public record Access(Action action, @Nullable String stream) {
  /** The kinds of permission. */
  public enum Action {
    READ,
    WRITE,
    ADMIN
  }

  /** Decides each access before the gateway contacts the cluster. */
  @FunctionalInterface
  public interface Policy {
    /** Returns why {@code access} is refused, or null to allow it. */
    Response.@Nullable Refused findRefusal(HttpExchange exchange, Access access);
  }

  static Access of(Request request) {
    if (request instanceof Query.StreamQuery query) {
      return new Access(Action.READ, query.stream());
    }
    if (request instanceof Command command) {
      boolean dropsRecords = command instanceof Command.Delete || command instanceof Command.Trim;
      return new Access(dropsRecords ? Action.ADMIN : Action.WRITE, command.stream());
    }
    return new Access(Action.ADMIN, null);
  }
}
