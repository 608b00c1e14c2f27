package io.epochstream.gateway.http.connection;

import io.epochstream.gateway.http.request.IncomingRequest;
import io.epochstream.gateway.session.ForkAuthorizer.ForkRead;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.Request;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamNames;
import org.jspecify.annotations.Nullable;

/**
 * What a request is about to do.
 *
 * @param stream the stream's name, or with {@code isPrefix} the start of all affected names
 */
public record Access(Action action, String stream, boolean isPrefix) {
  /** Creates an access to one stream, or to the whole cluster if {@code stream} is null. */
  public Access(Action action, @Nullable String stream) {
    this(action, stream == null ? "" : stream, stream == null);
  }

  /** The kinds of permission. */
  public enum Action {
    /** Needs no token: health checks and static files. */
    NONE,
    READ,
    WRITE,
    ADMIN
  }

  /** Decides each access before the gateway contacts the cluster. */
  @FunctionalInterface
  public interface Policy {
    /** Returns why {@code access} is refused, or null to allow it. */
    Response.@Nullable Refused findRefusal(HttpExchange exchange, Access access);

    /** For a refused {@code access}, returns the condition that would still allow it, or null. */
    default @Nullable ForkRead findForkRead(HttpExchange exchange, Access access) {
      return null;
    }

    /** Returns why the token of {@code request} is not valid, or null. Needs only the headers. */
    default Response.@Nullable Refused findAuthenticationFailure(
        IncomingRequest request, long nowMs) {
      return null;
    }

    /** Sets the CORS headers before routing. Returns why the origin or host is refused, or null. */
    default Response.@Nullable Refused checkOrigin(HttpExchange exchange) {
      return null;
    }
  }

  public static Access of(Request request) {
    if (request instanceof Query.ListStreams listing) {
      return new Access(Action.ADMIN, listing.prefix(), true);
    }
    if (request instanceof Query.ListAttempts listing) {
      return new Access(Action.ADMIN, listing.name(), listing.isPrefix());
    }
    if (request instanceof Query.FeedQuery query) {
      return new Access(Action.READ, query.prefix(), true);
    }
    if (request instanceof Command.Seed seed) {
      // It copies records of the name's other streams.
      return new Access(Action.ADMIN, StreamNames.getPlainName(seed.stream()));
    }
    if (request instanceof Command.Supersede supersede) {
      // It makes readers drop records, and lets the stream's readers read the successor.
      return new Access(Action.ADMIN, StreamNames.getPlainName(supersede.stream()));
    }
    if (request instanceof Command.RenewTtl renewal) {
      return new Access(Action.READ, renewal.stream());
    }
    if (request instanceof Query.NotifyResolver notification) {
      return new Access(Action.WRITE, notification.stream());
    }
    if (request instanceof Query.ReportRunning report) {
      return new Access(Action.ADMIN, report.stream());
    }
    if (request instanceof Query.StreamQuery query) {
      return new Access(Action.READ, query.stream());
    }
    if (request instanceof Command command) {
      boolean dropsRecords = command instanceof Command.Delete || command instanceof Command.Trim;
      // A redirect sends writers to another name.
      boolean redirects = command instanceof Command.Redirect;
      return new Access(dropsRecords || redirects ? Action.ADMIN : Action.WRITE, command.stream());
    }
    return new Access(Action.ADMIN, null);
  }
}
