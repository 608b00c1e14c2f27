package io.epochstream.protocol.wire;

import static io.epochstream.protocol.Fields.getVarLongSize;

import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.AttemptInfo;
import io.epochstream.protocol.CommitInfo;
import io.epochstream.protocol.CommittedRecords;
import io.epochstream.protocol.ConversationEntry;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.ResolverRequest;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.RetentionAction;
import io.epochstream.protocol.SequencedFeedEntry;
import io.epochstream.protocol.StreamChange;
import io.epochstream.protocol.StreamInfo;
import io.netty.buffer.ByteBufUtil;
import java.util.List;

/** Estimates the memory that the records and lists of a response take, decoded or encoded. */
public final class ResponseSize {
  /** A response of at most this size is exempt from the limits on response memory. */
  public static final int MAX_SMALL_BYTES = 16 << 10;

  /** Replaces a larger response for which a node has no memory. */
  public static final Response.Refused BUFFERS_FULL =
      new Response.Refused(
          ErrorCode.OVERLOADED, "the node's response buffers are full; send the request again");

  private static final Response.Refused OPEN_REPLY_DISCARDED =
      new Response.Refused(
          ErrorCode.UNAVAILABLE,
          "the attempt is open, but its list of prepared attempts does not fit the response buffers; send the open again, with fewer other operations");

  private static final int ITEM_OVERHEAD_BYTES = 128;

  private ResponseSize() {}

  /** Returns the retryable refusal to send instead of {@code response}, which does not fit. */
  public static Response.Refused getReplacement(Response response) {
    // Only UNAVAILABLE admits that the request has taken effect.
    return response instanceof Response.Opened ? OPEN_REPLY_DISCARDED : BUFFERS_FULL;
  }

  /** Returns 0 for a response that has neither records nor list items. */
  public static long estimateBytes(Response response) {
    // Keeps this method small enough to be inlined on the path of an append.
    return response instanceof Response.Appended ? 0 : estimateContentBytes(response);
  }

  public static long estimateBytes(StreamChange.Snapshot snapshot) {
    return snapshot.attempts().stream()
        .mapToLong(attempt -> ITEM_OVERHEAD_BYTES + attempt.producer().length())
        .sum();
  }

  /** Returns the encoded size of the attempts of {@code snapshot}. */
  public static long getEncodedAttemptBytes(StreamChange.Snapshot snapshot) {
    long sizeBytes = 0;
    for (StreamChange.StagedAttempt attempt : snapshot.attempts()) {
      int producerBytes = ByteBufUtil.utf8Bytes(attempt.producer());
      sizeBytes += getVarLongSize(producerBytes) + producerBytes;
      sizeBytes += getVarLongSize(attempt.epoch().run()) + getVarLongSize(attempt.epoch().task());
      sizeBytes +=
          getVarLongSize(attempt.epoch().attempt()) + getVarLongSize(attempt.recordCount());
      sizeBytes += attempt.rollbackCount() == 0 ? 0 : 1 + getVarLongSize(attempt.rollbackCount());
    }
    return sizeBytes;
  }

  private static long estimateContentBytes(Response response) {
    if (response instanceof Response.Opened opened) {
      return estimateAttemptBytes(opened.prepared());
    } else if (response instanceof Response.Refused refusal) {
      return estimateAttemptBytes(refusal.prepared());
    } else if (response instanceof Response.AttemptPage page) {
      return estimateAttemptBytes(page.attempts());
    } else if (response instanceof Response.StagedRecords staged) {
      return staged.records().getSizeBytes();
    }
    long sizeBytes = 0;
    if (response instanceof Response.Records page) {
      for (CommittedRecords range : page.ranges()) {
        sizeBytes += ITEM_OVERHEAD_BYTES + page.stream().name().length();
        sizeBytes += range.producer().length() + range.records().getSizeBytes();
      }
    } else if (response instanceof Response.ConversationPage page) {
      for (ConversationEntry entry : page.entries()) {
        sizeBytes += ITEM_OVERHEAD_BYTES + entry.generation().length();
        if (entry instanceof ConversationEntry.Records records) {
          sizeBytes += records.producer().length() + records.records().getSizeBytes();
        } else if (entry instanceof ConversationEntry.Fork fork) {
          sizeBytes += (long) ITEM_OVERHEAD_BYTES * fork.discarded().size();
        }
      }
    } else if (response instanceof Response.CommitPage page) {
      for (CommitInfo commit : page.commits()) {
        sizeBytes += ITEM_OVERHEAD_BYTES + commit.producer().length();
      }
    } else if (response instanceof Response.ResolverRequests page) {
      for (ResolverRequest request : page.requests()) {
        // A request about an attempt has both strings twice.
        sizeBytes +=
            2L * (ITEM_OVERHEAD_BYTES + request.stream().length() + request.reference().length());
      }
    } else if (response instanceof Response.FeedEntries page) {
      for (SequencedFeedEntry item : page.entries()) {
        sizeBytes += FeedCodec.estimateBytes(item.entry());
      }
    } else if (response instanceof Response.RetentionPage page) {
      for (RetentionAction action : page.actions()) {
        sizeBytes += ITEM_OVERHEAD_BYTES + action.stream().length();
      }
    } else if (response instanceof Response.StreamPage page) {
      for (StreamInfo stream : page.streams()) {
        sizeBytes += ITEM_OVERHEAD_BYTES + stream.name().length() + stream.reference().length();
      }
    }
    return sizeBytes;
  }

  private static long estimateAttemptBytes(List<AttemptInfo> attempts) {
    long sizeBytes = 0;
    for (int i = 0; i < attempts.size(); i++) {
      AttemptId id = attempts.get(i).id();
      sizeBytes += ITEM_OVERHEAD_BYTES + attempts.get(i).reference().length();
      sizeBytes += id.stream().length() + id.producer().length() + id.writer().length();
    }
    return sizeBytes;
  }
}
