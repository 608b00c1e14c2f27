package io.epochstream.protocol.wire;

import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.Request;
import org.jspecify.annotations.Nullable;

/** Estimates the memory that a decoded request takes besides its records. */
public final class RequestSize {
  /** A boxed number and the reference to it. */
  private static final int TASK_BYTES = 32;

  /** A list element with a string, without its characters. */
  private static final int ELEMENT_BYTES = 96;

  private RequestSize() {}

  /**
   * Returns the size of the strings and lists of {@code request}. For an append it returns 0,
   * because the appends of an attempt share their names.
   */
  public static long estimateFieldBytes(Request request) {
    // Keeps this method small enough to be inlined on the path of an append.
    return request instanceof Command.Append ? 0 : estimateOtherFieldBytes(request);
  }

  /** Returns the size of the names in {@code id}. */
  public static long estimateNameBytes(AttemptId id) {
    return estimateBytes(id.stream()) + estimateBytes(id.producer()) + estimateBytes(id.writer());
  }

  private static long estimateOtherFieldBytes(Request request) {
    if (request instanceof Command.Open open) {
      return estimateNameBytes(open.attempt())
          + estimateBytes(open.contentType())
          + estimateBytes(open.reference())
          + (long) TASK_BYTES * open.concurrentTasks().size();
    } else if (request instanceof Command.Abort abort) {
      return estimateNameBytes(abort.attempt()) + estimateBytes(abort.contentType());
    } else if (request instanceof Command.Rollback rollback) {
      return estimateNameBytes(rollback.attempt()) + rollback.sequences().getSizeBytes();
    } else if (request instanceof Command.Seed seed) {
      return estimateSeedBytes(seed);
    } else if (request instanceof Command.Supersede supersede) {
      return estimateBytes(supersede.stream()) + estimateBytes(supersede.next());
    } else if (request instanceof Command.Register register) {
      return estimateBytes(register.stream()) + estimateBytes(register.reference());
    } else if (request instanceof Command.Redirect redirect) {
      return estimateBytes(redirect.stream())
          + estimateBytes(redirect.next())
          + estimateBytes(redirect.redirection().ownerProducer())
          + estimateBytes(redirect.redirection().producerPrefix());
    } else if (request instanceof Command.AttemptCommand command) {
      return estimateNameBytes(command.attempt());
    } else if (request instanceof Command.PlainAppend append) {
      return estimateBytes(append.stream())
          + estimateBytes(append.contentType())
          + estimateBytes(append.streamSequence())
          + (append.producer() == null ? 0 : estimateBytes(append.producer().id()));
    } else if (request instanceof Command.Create create) {
      return estimateBytes(create.stream()) + estimateBytes(create.contentType());
    } else if (request instanceof Command.Close close) {
      return estimateBytes(close.stream()) + estimateBytes(close.reason());
    } else if (request instanceof Command command) {
      return estimateBytes(command.stream());
    } else if (request instanceof Query.NotifyResolver notification) {
      AttemptId attempt = notification.attempt();
      return estimateBytes(notification.stream())
          + estimateBytes(notification.reference())
          + (attempt == null ? 0 : estimateNameBytes(attempt));
    } else if (request instanceof Query.ReportRunning report) {
      return estimateNameBytes(report.attempt());
    } else if (request instanceof Query.ReadStaged read) {
      return estimateBytes(read.stream()) + estimateBytes(read.producer());
    } else if (request instanceof Query.StreamQuery query) {
      return estimateBytes(query.stream());
    } else if (request instanceof Query.ListStreams listing) {
      return estimateBytes(listing.prefix()) + estimateBytes(listing.cursor().position());
    } else if (request instanceof Query.FeedQuery query) {
      return estimateBytes(query.prefix());
    } else if (request instanceof Query.PreviewRetention preview) {
      return estimateBytes(preview.cursor().position())
          + preview.policies().stream()
              .mapToLong(policy -> ELEMENT_BYTES + estimateBytes(policy.prefix()))
              .sum();
    } else if (request instanceof Query.ListAttempts listing) {
      return estimateBytes(listing.name()) + estimateBytes(listing.cursor().position());
    }
    return estimateBytes(((Query.ScanQuery) request).cursor().position());
  }

  private static long estimateSeedBytes(Command.Seed seed) {
    return estimateBytes(seed.stream())
        + estimateBytes(seed.predecessor())
        + estimateBytes(seed.contentType())
        + estimateBytes(seed.reference())
        + seed.ranges().stream()
            .mapToLong(range -> ELEMENT_BYTES + estimateBytes(range.stream()))
            .sum()
        + seed.producerPrefixes().stream()
            .mapToLong(prefix -> ELEMENT_BYTES + estimateBytes(prefix))
            .sum();
  }

  private static long estimateBytes(@Nullable String text) {
    return text == null ? 0 : (long) Character.BYTES * text.length();
  }
}
