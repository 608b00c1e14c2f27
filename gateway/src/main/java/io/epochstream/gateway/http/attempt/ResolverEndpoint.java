package io.epochstream.gateway.http.attempt;

import io.epochstream.client.GenerationLocator;
import io.epochstream.gateway.http.connection.HttpExchange;
import io.epochstream.gateway.http.request.JsonFields;
import io.epochstream.gateway.http.request.RefusalException;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.Request;
import io.epochstream.protocol.ResolverRequest.Reason;
import io.epochstream.protocol.Response;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Serves {@code POST /v1/resolver/*}, with which a writer asks a resolver to act. */
public final class ResolverEndpoint {
  private ResolverEndpoint() {}

  public static void requestResolution(HttpExchange exchange) {
    JsonFields fields =
        exchange.parseBody(
            List.of("stream", "producer", "epoch", "writer", "reported", "reference"));
    Query query =
        fields.hasField("epoch") || fields.hasField("writer")
            ? Query.NotifyResolver.createForAttempt(
                AttemptCommandParser.parseAttemptId(fields), fields.getFlag("reported"))
            : new Query.NotifyResolver(
                Reason.RUN_ENDED, fields.getString("stream"), fields.getString("reference"), null);
    exchange.forwardRequest(
        query, Response.Notified.class, notified -> exchange.sendJson(200, Map.of()));
  }

  public static void locateStream(HttpExchange exchange) {
    JsonFields fields = exchange.parseBody(List.of("stream", "seed", "reference"));
    new GenerationLocator(
            (request, callback) -> forwardOrRefuse(exchange, request, callback),
            fields.getString("stream"),
            AttemptCommandParser.parseSeedPolicy(fields),
            fields.getString("reference"),
            stream -> exchange.sendJson(200, Map.of("stream", stream)),
            exchange::sendRefusal)
        .start();
  }

  /** Passes the gateway's own refusal to {@code callback}, like that of a leader. */
  private static void forwardOrRefuse(
      HttpExchange exchange, Request request, Consumer<Response> callback) {
    try {
      exchange.forwardRequest(request, callback);
    } catch (RefusalException e) {
      callback.accept(e.getRefusal());
    }
  }
}
