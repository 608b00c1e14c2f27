package io.epochstream.shard.generation;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.epochstream.core.SeedPlan;
import io.epochstream.core.StreamState;
import io.epochstream.core.StreamUpdate;
import io.epochstream.protocol.CommitInfo;
import io.epochstream.protocol.CommittedRecords;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.Response.Refused;
import io.epochstream.protocol.SeedRange;
import io.epochstream.shard.request.RequestSender;
import io.epochstream.shard.state.AppliedState;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Copies the rest of a generation's {@link SeedPlan} on the leader, one page at a time, and then
 * answers {@link Response.Done}. Each copy names its position in the plan, so several copiers of
 * one generation are harmless. A copy shares no row with its source, so each can be trimmed and
 * deleted alone. See journal/generations.md.
 */
public final class SeedCopier {
  private static final int PAGE_BYTES = 512 << 10;

  private final AppliedState state;
  private final RequestSender sender;
  private final String stream;
  private final Consumer<Response> callback;

  private int pendingCount;
  private @Nullable Response failure;

  SeedCopier(AppliedState state, RequestSender sender, String stream, Consumer<Response> callback) {
    this.state = state;
    this.sender = sender;
    this.stream = stream;
    this.callback = callback;
  }

  /** Returns whether {@code response} says that the incarnation of a read no longer exists. */
  public static boolean isDeleted(Response response) {
    return response instanceof Refused refusal
        && (refusal.code() == ErrorCode.STREAM_NOT_FOUND
            || refusal.code() == ErrorCode.STREAM_REPLACED);
  }

  /** Returns whether {@code response} says that the records of a read are trimmed or deleted. */
  static boolean isRemoved(Response response) {
    return isDeleted(response)
        || (response instanceof Refused refusal && refusal.code() == ErrorCode.OFFSET_TRIMMED);
  }

  /**
   * The caller must have just had a response about the stream, so that its applied state is
   * current.
   */
  void copyNextPage() {
    state.loader.runWhenLoaded(
        streams -> {
          StreamState generation = streams.findStream(stream);
          if (generation == null) {
            return false;
          }
          SeedPlan plan = generation.getSeedPlan();
          if (plan == null && generation.hasContinuation()) {
            new SeedCopier(state, sender, requireNonNull(generation.getNext()), callback)
                .copyNextPage();
          } else if (plan == null) {
            callback.accept(new Response.Done());
          } else if (plan.getPart().isGap()) {
            skipRecords(plan, plan.offset());
          } else {
            readRecords(plan);
          }
          return true;
        },
        () -> callback.accept(new Response.NotLeader(false)));
  }

  private void readRecords(SeedPlan plan) {
    SeedRange range = plan.getPart().range();
    sender.send(
        new Query.Read(range.stream(), range.incarnation(), plan.offset(), PAGE_BYTES),
        response -> {
          if (response instanceof Response.Records page) {
            listCommits(plan, page.ranges());
          } else if (response instanceof Refused refusal
              && refusal.code() == ErrorCode.OFFSET_TRIMMED) {
            skipRecords(
                plan, Math.min(range.toOffset(), requireNonNull(refusal.stream()).firstOffset()));
          } else if (isDeleted(response)
              || (response instanceof Refused refusal
                  && refusal.code() == ErrorCode.INVALID_REQUEST)) {
            skipRecords(plan, range.toOffset());
          } else {
            callback.accept(response);
          }
        });
  }

  /** The commits have the conversation's offsets, which a page of records lacks. */
  private void listCommits(SeedPlan plan, List<CommittedRecords> ranges) {
    SeedRange range = plan.getPart().range();
    sender.send(
        new Query.ListCommits(range.stream(), range.incarnation(), plan.offset()),
        response -> {
          if (response instanceof Response.CommitPage page
              && page.stream().firstOffset() <= plan.offset()) {
            completeLastAppend(
                plan,
                ranges.subList(0, Math.min(ranges.size(), page.commits().size())),
                page.commits());
          } else if (response instanceof Response.CommitPage || isDeleted(response)) {
            readRecords(plan);
          } else {
            callback.accept(response);
          }
        });
  }

  /** A plain append has no epoch by which its parts could be joined, so it is copied whole. */
  private void completeLastAppend(
      SeedPlan plan, List<CommittedRecords> ranges, List<CommitInfo> commits) {
    SeedRange range = plan.getPart().range();
    CommittedRecords last = ranges.get(ranges.size() - 1);
    long endOffset = last.offset() + last.records().getRecordCount();
    if (!last.producer().isEmpty() || endOffset == commits.get(ranges.size() - 1).getEndOffset()) {
      sendCopies(createCopies(plan, ranges, commits));
      return;
    }
    sender.send(
        new Query.Read(range.stream(), range.incarnation(), endOffset, PAGE_BYTES),
        response -> {
          if (response instanceof Response.Records page) {
            List<CommittedRecords> extended = new ArrayList<>(ranges.subList(0, ranges.size() - 1));
            extended.add(
                new CommittedRecords(
                    last.offset(),
                    last.producer(),
                    last.epoch(),
                    RecordBatch.concat(List.of(last.records(), page.ranges().get(0).records())),
                    last.hasRollbacks(),
                    last.committedAtMs()));
            completeLastAppend(plan, extended, commits);
          } else if (isRemoved(response)) {
            readRecords(plan);
          } else {
            callback.accept(response);
          }
        });
  }

  /**
   * Both lists start at the plan's offset, and have one element for each commit. They serve all the
   * next parts that lie in them.
   */
  private List<StreamUpdate> createCopies(
      SeedPlan start, List<CommittedRecords> ranges, List<CommitInfo> commits) {
    List<StreamUpdate> copies = new ArrayList<>();
    long incarnation = start.getPart().range().incarnation();
    SeedPlan plan = start;
    for (int index = 0; index < ranges.size(); index++) {
      long firstOffset = ranges.get(index).offset();
      RecordBatch records = ranges.get(index).records();
      long endOffset = firstOffset + records.getRecordCount();
      while (plan != null
          && plan.getPart().range().incarnation() == incarnation
          && plan.offset() >= firstOffset
          && plan.offset() < endOffset) {
        CommitInfo source =
            commits
                .get(index)
                .slice(plan.offset(), Math.min(plan.getPart().range().toOffset(), endOffset));
        copies.add(
            new StreamUpdate.CopyCommit(
                stream,
                plan.partIndex(),
                source,
                records.slice(
                    (int) (source.offset() - firstOffset),
                    (int) (source.getEndOffset() - firstOffset))));
        plan = plan.skipRecords(source.recordCount());
      }
    }
    checkState(
        !copies.isEmpty(), "the source of %s has no record at offset %s", stream, start.offset());
    return copies;
  }

  private void skipRecords(SeedPlan plan, long toOffset) {
    CommitInfo skipped =
        new CommitInfo(
            plan.offset(),
            toOffset - plan.offset(),
            "",
            new Epoch(0, 0, 0),
            0,
            CommitInfo.NO_OFFSET);
    sendCopies(
        List.of(new StreamUpdate.CopyCommit(stream, plan.partIndex(), skipped, RecordBatch.EMPTY)));
  }

  private void sendCopies(List<StreamUpdate> copies) {
    pendingCount = copies.size();
    copies.forEach(copy -> sender.send(copy, this::onCopied));
  }

  private void onCopied(Response response) {
    if (failure == null && !(response instanceof Response.Done)) {
      failure = response;
    }
    if (--pendingCount > 0) {
      return;
    }
    if (failure == null) {
      copyNextPage();
    } else {
      callback.accept(failure);
    }
  }
}
