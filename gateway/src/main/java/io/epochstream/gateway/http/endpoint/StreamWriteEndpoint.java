package io.epochstream.gateway.http.endpoint;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Strings;
import io.epochstream.client.cluster.GenerationDeleter;
import io.epochstream.gateway.http.connection.Access;
import io.epochstream.gateway.http.connection.HttpExchange;
import io.epochstream.gateway.http.format.JsonReplies;
import io.epochstream.gateway.http.request.IncomingRequest;
import io.epochstream.gateway.http.request.JsonBody;
import io.epochstream.gateway.http.request.RefusalException;
import io.epochstream.gateway.http.request.TextValues;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.ContentKind;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.PlainProducer;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamInfo;
import io.netty.handler.codec.http.HttpHeaders;
import java.time.DateTimeException;
import java.time.OffsetDateTime;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Serves PUT, POST and DELETE of the Durable Streams protocol. */
public final class StreamWriteEndpoint {
  private StreamWriteEndpoint() {}

  public static void createStream(HttpExchange exchange) {
    IncomingRequest request = exchange.getRequest();
    if (request.getHeader(StreamHeaders.FORKED_FROM) != null) {
      throw RefusalException.invalidRequest(
          "%s is set, but forks are not supported", StreamHeaders.FORKED_FROM);
    }
    if (request.getHeader(StreamHeaders.INCARNATION) != null) {
      throw RefusalException.invalidRequest(
          "%s is set, but applies only to POST and DELETE", StreamHeaders.INCARNATION);
    }
    String contentType =
        getContentType(request).isEmpty() ? "application/octet-stream" : getContentType(request);
    var create =
        new Command.Create(
            StreamHeaders.getStreamName(exchange),
            parseIncarnationHeader(request, StreamHeaders.CREATE_INCARNATION),
            contentType,
            parseExpiry(request),
            parseRecords(exchange, contentType),
            requestsClose(request));
    exchange.forwardRequest(
        create,
        response -> {
          if (response instanceof Response.Written written) {
            sendCreated(exchange, written);
          } else if (response instanceof Response.NotCreated notCreated) {
            sendNotCreated(exchange, create, notCreated);
          } else {
            exchange.sendRefusal((Response.Refused) response);
          }
        });
  }

  private static void sendCreated(HttpExchange exchange, Response.Written written) {
    HttpHeaders headers =
        exchange.getResponseHeaders().set("Content-Type", written.stream().contentType());
    setTail(exchange, written.stream());
    if (!written.duplicate()) {
      headers.set("Location", getLocation(exchange));
    }
    exchange.sendEmpty(written.duplicate() ? 200 : 201);
  }

  /** This is a lookup's normal result, so the metrics do not count it as a refusal. */
  private static void sendNotCreated(
      HttpExchange exchange, Command.Create create, Response.NotCreated notCreated) {
    Response.Refused refusal =
        new Response.Refused(
            ErrorCode.STREAM_REPLACED,
            "%s is %d, but a new stream of this name needs %d"
                .formatted(
                    StreamHeaders.CREATE_INCARNATION,
                    create.incarnation(),
                    notCreated.incarnation()));
    int status = refusal.code().getHttpStatus();
    exchange.sendBytes(
        status,
        "application/problem+json",
        JsonReplies.serialize(
            JsonReplies.createProblem(status, refusal)
                .put("incarnation", notCreated.incarnation())));
  }

  public static void appendRecords(HttpExchange exchange) {
    IncomingRequest request = exchange.getRequest();
    String contentType = getContentType(request);
    var append =
        new Command.PlainAppend(
            StreamHeaders.getStreamName(exchange),
            parseIncarnation(request),
            contentType,
            parseRecords(exchange, contentType),
            requestsClose(request),
            request.getHeader(StreamHeaders.SEQUENCE),
            parseProducer(request));
    boolean hasRecords = append.records().getRecordCount() > 0;
    String reason = request.getHeader(StreamHeaders.CLOSE_REASON);
    if (reason != null) {
      if (hasRecords || !append.close() || append.producer() != null) {
        throw RefusalException.invalidRequest(
            "%s needs %s: true, no body and no producer",
            StreamHeaders.CLOSE_REASON, StreamHeaders.CLOSED);
      }
      closeStream(
          exchange,
          new Command.Close(
              append.stream(),
              append.incarnation(),
              new String(reason.getBytes(ISO_8859_1), UTF_8)));
      return;
    }
    exchange.forwardRequest(
        append,
        response -> {
          if (response instanceof Response.Written written) {
            setTail(exchange, written.stream());
            PlainProducer producer = written.producer();
            if (producer != null) {
              exchange
                  .getResponseHeaders()
                  .set(StreamHeaders.PRODUCER_EPOCH, producer.epoch())
                  .set(StreamHeaders.PRODUCER_SEQUENCE, producer.sequence());
            }
            exchange.sendEmpty(producer != null && hasRecords && !written.duplicate() ? 200 : 204);
          } else {
            sendAppendRefusal(exchange, append.producer(), (Response.Refused) response);
          }
        });
  }

  public static void deleteStream(HttpExchange exchange) {
    if (!exchange.getRequest().getChoiceParameter("generations", "all").isEmpty()) {
      deleteGenerations(exchange);
      return;
    }
    exchange.forwardRequest(
        new Command.Delete(
            StreamHeaders.getStreamName(exchange), parseIncarnation(exchange.getRequest())),
        Response.Done.class,
        done -> exchange.sendEmpty(204));
  }

  private static void deleteGenerations(HttpExchange exchange) {
    if (exchange.getRequest().getHeader(StreamHeaders.INCARNATION) != null) {
      throw RefusalException.invalidRequest(
          "%s and generations=all are both set; remove one of them", StreamHeaders.INCARNATION);
    }
    new GenerationDeleter(
            exchange::forwardRequest,
            StreamHeaders.getStreamName(exchange),
            response -> {
              if (response instanceof Response.Refused refusal) {
                exchange.sendRefusal(refusal);
              } else {
                exchange.sendEmpty(204);
              }
            })
        .start();
  }

  private static void closeStream(HttpExchange exchange, Command.Close close) {
    exchange.forwardRequest(
        close,
        Response.Described.class,
        described -> {
          setTail(exchange, described.stream());
          exchange.sendEmpty(204);
        });
  }

  private static void sendAppendRefusal(
      HttpExchange exchange, @Nullable PlainProducer sent, Response.Refused refusal) {
    StreamInfo stream = refusal.stream();
    if (stream != null) {
      setTail(exchange, stream);
    }
    int status = refusal.code().getHttpStatus();
    PlainProducer accepted = refusal.producer();
    if (accepted != null && refusal.code() == ErrorCode.FENCED) {
      exchange.getResponseHeaders().set(StreamHeaders.PRODUCER_EPOCH, accepted.epoch());
      status = 403;
    } else if (accepted != null && sent != null) {
      exchange
          .getResponseHeaders()
          .set("Producer-Expected-Seq", accepted.sequence() + 1)
          .set("Producer-Received-Seq", sent.sequence());
    } else if (sent != null && refusal.code() == ErrorCode.STREAM_CLOSED) {
      // The stock client takes a 409 without this header for a gap, and waits or resends forever.
      exchange.getResponseHeaders().set("Producer-Expected-Seq", sent.sequence());
    }
    exchange.sendRefusal(status, refusal);
  }

  private static void setTail(HttpExchange exchange, StreamInfo stream) {
    HttpHeaders headers = exchange.getResponseHeaders();
    if (stream.closed() && !stream.hasEnded()) {
      // Clients would take an offset as final, but a prepared attempt may still commit.
      headers.set(StreamHeaders.CLOSED, "true");
    } else {
      StreamHeaders.setPosition(headers, stream, stream.nextOffset(), stream.closed());
    }
  }

  private static String getLocation(HttpExchange exchange) {
    IncomingRequest request = exchange.getRequest();
    String host = request.getHeader("Host");
    boolean usesTls = exchange.usesTls();
    String scheme =
        usesTls || "https".equals(request.getHeader("X-Forwarded-Proto")) ? "https://" : "http://";
    return (host == null ? "" : scheme + host) + request.getRawPath();
  }

  private static String getContentType(IncomingRequest request) {
    return Strings.nullToEmpty(request.getHeader("Content-Type"));
  }

  private static boolean requestsClose(IncomingRequest request) {
    return Boolean.parseBoolean(request.getHeader(StreamHeaders.CLOSED));
  }

  /** Accepts leading zeros, so that the first part of an offset token is a valid value. */
  private static long parseIncarnation(IncomingRequest request) {
    if (request.getHeader("If-Match") != null || request.getParameter("incarnation") != null) {
      throw RefusalException.invalidRequest(
          "If-Match and the parameter incarnation are not supported; send the precondition in the header %s",
          StreamHeaders.INCARNATION);
    }
    return parseIncarnationHeader(request, StreamHeaders.INCARNATION);
  }

  private static long parseIncarnationHeader(IncomingRequest request, String header) {
    String text = request.getHeader(header);
    return text == null
        ? Command.IncarnationCommand.ANY
        : TextValues.parseInteger(
            header, text.replaceFirst("^0+(?=[1-9])", ""), 1, Epoch.MAX_COMPONENT);
  }

  /** Checks the grant first, so that only a writer's body is parsed. */
  private static RecordBatch parseRecords(HttpExchange exchange, String contentType) {
    exchange.checkAccess(new Access(Access.Action.WRITE, StreamHeaders.getStreamName(exchange)));
    byte[] body = exchange.getRequest().getBody();
    if (body.length == 0) {
      return RecordBatch.EMPTY;
    }
    return ContentKind.of(contentType) == ContentKind.JSON
        ? JsonBody.parseRecords(body)
        : RecordBatch.of(List.of(body));
  }

  private static Expiry parseExpiry(IncomingRequest request) {
    String ttl = request.getHeader(StreamHeaders.TTL);
    String expiresAt = request.getHeader(StreamHeaders.EXPIRES_AT);
    if (ttl != null && expiresAt != null) {
      throw RefusalException.invalidRequest(
          "%s and %s exclude each other", StreamHeaders.TTL, StreamHeaders.EXPIRES_AT);
    }
    if (ttl != null) {
      return new Expiry(
          1000 * TextValues.parseInteger(StreamHeaders.TTL, ttl, 0, Epoch.MAX_COMPONENT / 1000),
          Expiry.UNSET);
    }
    if (expiresAt == null) {
      return Expiry.NEVER;
    }
    try {
      return new Expiry(
          Expiry.UNSET, Math.max(0, OffsetDateTime.parse(expiresAt).toInstant().toEpochMilli()));
    } catch (DateTimeException | ArithmeticException e) {
      throw RefusalException.invalidRequest(
          "%s is \"%s\", expected an RFC 3339 timestamp", StreamHeaders.EXPIRES_AT, expiresAt);
    }
  }

  private static @Nullable PlainProducer parseProducer(IncomingRequest request) {
    String id = request.getHeader(StreamHeaders.PRODUCER_ID);
    String epoch = request.getHeader(StreamHeaders.PRODUCER_EPOCH);
    String sequence = request.getHeader(StreamHeaders.PRODUCER_SEQUENCE);
    if (id == null && epoch == null && sequence == null) {
      return null;
    }
    if (id == null || id.isEmpty() || epoch == null || sequence == null) {
      throw RefusalException.invalidRequest(
          "%s, %s and %s must be set together, and not be empty",
          StreamHeaders.PRODUCER_ID, StreamHeaders.PRODUCER_EPOCH, StreamHeaders.PRODUCER_SEQUENCE);
    }
    return new PlainProducer(
        id,
        TextValues.parseInteger(StreamHeaders.PRODUCER_EPOCH, epoch, 0, Epoch.MAX_COMPONENT),
        TextValues.parseInteger(StreamHeaders.PRODUCER_SEQUENCE, sequence, 0, Epoch.MAX_COMPONENT));
  }
}
