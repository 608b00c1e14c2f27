package io.epochstream.shard.generation;

import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.epochstream.core.ForkNotice;
import io.epochstream.core.NameDirectory.Position;
import io.epochstream.protocol.CommitInfo;
import io.epochstream.protocol.ConversationEntry;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamInfo;
import io.epochstream.protocol.StreamNames;
import io.epochstream.shard.request.RequestSender;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the offsets at which a conversation has the current records of one execution: those of its
 * generations' segments that no fork has discarded. The conversation's rows outlive the trims and
 * deletes of those generations.
 */
final class ExecutionRecords {
  private final RequestSender sender;

  /** The conversation without its open segment. */
  private final StreamInfo conversation;

  private final Consumer<Response> onFailure;

  /** The execution's streams, without the suffixes of continuations. */
  private final Set<String> streams = new HashSet<>();

  private final List<ConversationEntry.Fork> forks = new ArrayList<>();
  private final List<Segment> segments = new ArrayList<>();
  private final RangeSet<Long> discardedOffsets = TreeRangeSet.create();

  /**
   * The conversation's {@code offsets}, which refer to the storage incarnation {@code incarnation}
   * from its {@code streamOffset} on.
   */
  record Segment(String stream, long incarnation, long streamOffset, Range<Long> offsets) {}

  /** The execution has {@code knownStreams}, and the generations that they have replaced. */
  ExecutionRecords(
      RequestSender sender,
      StreamInfo conversation,
      Collection<String> knownStreams,
      Consumer<Response> onFailure) {
    this.sender = sender;
    this.conversation = conversation;
    this.onFailure = onFailure;
    knownStreams.forEach(stream -> streams.add(StreamNames.getOriginal(stream)));
  }

  /** Passes the first closed segment of the known streams that {@code filter} accepts, if any. */
  void findSegment(Predicate<Segment> filter, Consumer<Optional<Segment>> callback) {
    visitRows(
        conversation.firstOffset(),
        (rows, onDone) ->
            rows.stream()
                .flatMap(row -> Stream.ofNullable(toSegment(row)))
                .filter(filter)
                .findFirst()
                .ifPresentOrElse(segment -> callback.accept(Optional.of(segment)), onDone),
        () -> callback.accept(Optional.empty()));
  }

  /** Takes two passes, so that the segments of other executions take no memory. */
  void readRows(Runnable onEnd) {
    visitRows(
        conversation.firstOffset(),
        (rows, onDone) ->
            readNotices(
                rows.stream().filter(row -> Position.ofSegmentRow(row) == null).iterator(), onDone),
        () -> {
          addPredecessors();
          visitRows(conversation.firstOffset(), this::addSegmentRows, onEnd);
        });
  }

  /** Adds the {@code recordCount} records from {@code start} on, if the execution has them. */
  void addSegment(Position start, long conversationOffset, long recordCount) {
    Stream.ofNullable(toSegment(start, conversationOffset, recordCount)).forEach(segments::add);
  }

  /** Returns null for a notice, and for a segment of another execution. */
  private @Nullable Segment toSegment(CommitInfo row) {
    Position start = Position.ofSegmentRow(row);
    return start == null ? null : toSegment(start, row.offset(), row.recordCount());
  }

  private @Nullable Segment toSegment(Position start, long conversationOffset, long recordCount) {
    String stream = conversation.name() + start.generation();
    return streams.contains(StreamNames.getOriginal(stream))
        ? new Segment(
            stream,
            start.incarnation(),
            start.offset(),
            Range.closedOpen(conversationOffset, conversationOffset + recordCount))
        : null;
  }

  /** Returns whether the rows prove that {@code stream} has only copies below {@code offset}. */
  boolean hasOnlyCopiesBelow(String stream, long offset) {
    return conversation.firstOffset() == 0
        && segments.stream()
            .noneMatch(segment -> segment.stream.equals(stream) && segment.streamOffset < offset);
  }

  /** Returns the current offsets in the segments that {@code filter} accepts. */
  RangeSet<Long> selectOffsets(Predicate<Segment> filter) {
    RangeSet<Long> offsets = TreeRangeSet.create();
    segments.stream().filter(filter).forEach(segment -> offsets.add(segment.offsets()));
    offsets.removeAll(discardedOffsets);
    return offsets;
  }

  /** {@code onPage} gets each page of rows, and an action that continues after them. */
  private void visitRows(
      long offset, BiConsumer<List<CommitInfo>, Runnable> onPage, Runnable onEnd) {
    if (offset >= conversation.nextOffset()) {
      onEnd.run();
      return;
    }
    sender.send(
        new Query.ListCommits(conversation.name(), conversation.incarnation(), offset),
        response -> {
          if (!(response instanceof Response.CommitPage page)) {
            onFailure.accept(response);
          } else if (page.commits().isEmpty()) {
            onEnd.run();
          } else {
            long endOffset = page.commits().get(page.commits().size() - 1).getEndOffset();
            onPage.accept(page.commits(), () -> visitRows(endOffset, onPage, onEnd));
          }
        });
  }

  private void readNotices(Iterator<CommitInfo> rows, Runnable onDone) {
    if (!rows.hasNext()) {
      onDone.run();
      return;
    }
    long offset = rows.next().offset();
    sender.send(
        new Query.Read(conversation.name(), conversation.incarnation(), offset, 1),
        response -> {
          if (!(response instanceof Response.Records page)) {
            onFailure.accept(response);
            return;
          }
          byte[] notice = page.ranges().get(0).records().toList().get(0);
          if (ForkNotice.decodeEntry(offset, notice) instanceof ConversationEntry.Fork fork) {
            forks.add(fork);
          }
          readNotices(rows, onDone);
        });
  }

  private void addPredecessors() {
    for (ConversationEntry.Fork fork : Lists.reverse(forks)) {
      if (streams.contains(StreamNames.getOriginal(conversation.name() + fork.next()))) {
        streams.add(StreamNames.getOriginal(conversation.name() + fork.generation()));
        fork.discarded()
            .forEach(
                range ->
                    discardedOffsets.add(Range.closedOpen(range.fromOffset(), range.toOffset())));
      }
    }
  }

  private void addSegmentRows(List<CommitInfo> rows, Runnable onDone) {
    rows.stream().flatMap(row -> Stream.ofNullable(toSegment(row))).forEach(segments::add);
    onDone.run();
  }
}
