package io.epochstream.gateway.http.endpoint;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.epochstream.gateway.http.connection.HttpExchange;
import io.epochstream.gateway.http.format.JsonReplies;
import io.epochstream.gateway.http.request.IncomingRequest;
import io.epochstream.gateway.http.request.JsonFields;
import io.epochstream.gateway.http.request.TextValues;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.CommitInfo;
import io.epochstream.protocol.ContentKind;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.Redirection;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.SeedRange;
import io.epochstream.protocol.StreamInfo;
import java.util.List;

/** Serves the operations that fork a stream, and the listing of its commits. */
public final class GenerationEndpoint {
  private GenerationEndpoint() {}

  public static void supersedeStream(HttpExchange exchange) {
    JsonFields fields = exchange.parseBody(List.of("stream", "next"));
    exchange.forwardRequest(
        new Command.Supersede(fields.getString("stream"), fields.getString("next")),
        Response.Superseded.class,
        reply -> {
          StreamInfo stream = reply.stream();
          exchange.sendJson(
              200,
              (stream == null ? JsonReplies.createObject() : JsonReplies.describeStream(stream))
                  .put("next", reply.next()));
        });
  }

  public static void seedStream(HttpExchange exchange) {
    JsonFields fields =
        exchange.parseBody(
            List.of(
                "stream",
                "predecessor",
                "ranges",
                "producerPrefixes",
                "contentType",
                "reference",
                "startedAtMs"));
    sendCommand(
        exchange,
        new Command.Seed(
            fields.getString("stream"),
            fields.getString("predecessor", ""),
            fields.getRanges().stream()
                .map(
                    range ->
                        new SeedRange(
                            range.getString("stream"),
                            range.getInteger("incarnation"),
                            range.getInteger("fromOffset"),
                            range.getInteger("toOffset")))
                .toList(),
            fields.getStrings("producerPrefixes"),
            fields.getString("contentType", ContentKind.DEFAULT_CONTENT_TYPE),
            fields.getString("reference", ""),
            fields.getInteger("startedAtMs")));
  }

  public static void redirectStream(HttpExchange exchange) {
    JsonFields fields =
        exchange.parseBody(
            List.of("stream", "next", "ownerProducer", "producerPrefix", "runOffset"));
    sendCommand(
        exchange,
        new Command.Redirect(
            fields.getString("stream"),
            fields.getString("next"),
            new Redirection(
                fields.getString("ownerProducer", AttemptId.DEFAULT_PRODUCER),
                fields.getString("producerPrefix", ""),
                fields.getInteger("runOffset", 0))));
  }

  private static void sendCommand(HttpExchange exchange, Command command) {
    exchange.forwardRequest(
        command, Response.Done.class, done -> exchange.sendJson(200, JsonReplies.createObject()));
  }

  public static void listCommits(HttpExchange exchange) {
    IncomingRequest request = exchange.getRequest();
    exchange.forwardRequest(
        new Query.ListCommits(
            getStreamParameter(exchange),
            request.getIntegerParameter("incarnation", 0, 0, Epoch.MAX_COMPONENT),
            request.getIntegerParameter("offset", 0, 0, Epoch.MAX_COMPONENT)),
        Response.CommitPage.class,
        page -> {
          ObjectNode reply = JsonReplies.describeStream(page.stream());
          ArrayNode commits = reply.putArray("commits");
          for (CommitInfo commit : page.commits()) {
            ObjectNode node =
                commits
                    .addObject()
                    .put("offset", commit.offset())
                    .put("recordCount", commit.recordCount())
                    .put("producer", commit.producer());
            node.putArray("epoch")
                .add(commit.epoch().run())
                .add(commit.epoch().task())
                .add(commit.epoch().attempt());
            if (commit.committedAtMs() != 0) {
              node.put("committedAtMs", commit.committedAtMs());
            }
          }
          exchange.sendJson(200, reply);
        });
  }

  private static String getStreamParameter(HttpExchange exchange) {
    return TextValues.checkStreamName(
        exchange.getRequest().getParameter("stream"), exchange.getSettings().limits());
  }
}
