package io.epochstream.client.cluster;

import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Fields;
import io.epochstream.protocol.PlainProducer;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.Request;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.RetentionPolicy;
import io.epochstream.protocol.SeedRange;
import org.jspecify.annotations.Nullable;

/**
 * Checks that a request can be encoded unchanged. A null field would fail the encoder, which all
 * requests of a connection share. An unpaired surrogate would become '?', and so another name.
 * Nodes check everything else.
 */
final class RequestFields {
  private RequestFields() {}

  /** Returns the refusal of {@code request}, or null if it can be encoded. */
  static Response.@Nullable Refused findRefusal(Request request) {
    try {
      if (request instanceof Command.AttemptCommand command) {
        checkAttemptCommand(command);
      } else if (request instanceof Command command) {
        checkPlainCommand(command);
      } else {
        checkQuery((Query) request);
      }
      return null;
    } catch (IllegalArgumentException violation) {
      return new Response.Refused(
          ErrorCode.INVALID_REQUEST, String.valueOf(violation.getMessage()));
    }
  }

  private static void checkAttemptId(AttemptId attempt) {
    checkPresent("attempt", attempt);
    checkText("stream", attempt.stream());
    checkText("producer", attempt.producer());
    checkPresent("epoch", attempt.epoch());
    checkText("writer", attempt.writer());
  }

  private static void checkAttemptCommand(Command.AttemptCommand command) {
    checkAttemptId(command.attempt());
    if (command instanceof Command.Append append) {
      checkPresent("records", append.records());
    } else if (command instanceof Command.Open open) {
      checkPresent("concurrentTasks", open.concurrentTasks());
      open.concurrentTasks().forEach(task -> checkPresent("an element of concurrentTasks", task));
      checkText("contentType", open.contentType());
      checkText("reference", open.reference());
      checkPresent("seed", open.seed());
    } else if (command instanceof Command.Rollback rollback) {
      checkPresent("sequences", rollback.sequences());
    } else if (command instanceof Command.Abort abort) {
      checkText("contentType", abort.contentType());
    }
  }

  private static void checkPlainCommand(Command command) {
    checkText("stream", command.stream());
    if (command instanceof Command.PlainAppend append) {
      checkText("contentType", append.contentType());
      checkPresent("records", append.records());
      String streamSequence = append.streamSequence();
      if (streamSequence != null) {
        checkText("streamSequence", streamSequence);
      }
      PlainProducer producer = append.producer();
      if (producer != null) {
        checkText("the producer's id", producer.id());
      }
    } else if (command instanceof Command.Create create) {
      checkText("contentType", create.contentType());
      checkPresent("expiry", create.expiry());
      checkPresent("records", create.records());
    } else if (command instanceof Command.Close close) {
      checkText("reason", close.reason());
    } else if (command instanceof Command.Supersede supersede) {
      checkText("next", supersede.next());
    } else if (command instanceof Command.Register register) {
      checkText("reference", register.reference());
    } else if (command instanceof Command.Redirect redirect) {
      checkText("next", redirect.next());
      checkPresent("redirection", redirect.redirection());
      checkText("ownerProducer", redirect.redirection().ownerProducer());
      checkText("producerPrefix", redirect.redirection().producerPrefix());
    } else if (command instanceof Command.Seed seed) {
      checkSeed(seed);
    }
  }

  private static void checkSeed(Command.Seed seed) {
    checkText("predecessor", seed.predecessor());
    checkPresent("ranges", seed.ranges());
    for (SeedRange range : seed.ranges()) {
      checkPresent("an element of ranges", range);
      checkText("the stream of a range", range.stream());
    }
    checkPresent("producerPrefixes", seed.producerPrefixes());
    seed.producerPrefixes().forEach(prefix -> checkText("an element of producerPrefixes", prefix));
    checkText("contentType", seed.contentType());
    checkText("reference", seed.reference());
  }

  private static void checkQuery(Query query) {
    if (query instanceof Query.StreamQuery streamQuery) {
      checkText("stream", streamQuery.stream());
    } else if (query instanceof Query.ScanQuery scan) {
      checkPresent("cursor", scan.cursor());
      checkText("the cursor's position", scan.cursor().position());
    }
    if (query instanceof Query.ReadStaged read) {
      checkText("producer", read.producer());
      checkPresent("epoch", read.epoch());
    } else if (query instanceof Query.NotifyResolver notification) {
      checkText("reference", notification.reference());
      AttemptId attempt = notification.attempt();
      if (attempt != null) {
        checkAttemptId(attempt);
      }
    } else if (query instanceof Query.ListAttempts list) {
      checkText("name", list.name());
    } else if (query instanceof Query.ListStreams list) {
      checkText("prefix", list.prefix());
    } else if (query instanceof Query.FeedQuery feedQuery) {
      checkText("prefix", feedQuery.prefix());
    } else if (query instanceof Query.PreviewRetention preview) {
      checkPresent("policies", preview.policies());
      for (RetentionPolicy policy : preview.policies()) {
        checkPresent("a policy", policy);
        checkText("prefix", policy.prefix());
      }
    } else if (query instanceof Query.ListTailed list) {
      checkPresent("kind", list.kind());
    }
  }

  private static void checkText(String field, String text) {
    checkPresent(field, text);
    Fields.checkUnicode(field, text);
  }

  private static void checkPresent(String field, @Nullable Object value) {
    if (value == null) {
      throw new IllegalArgumentException(field + " must not be null");
    }
  }
}
