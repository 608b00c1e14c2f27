package io.epochstream.shard.generation;

import com.google.common.collect.Range;
import com.google.common.math.LongMath;
import io.epochstream.core.ForkNotice;
import io.epochstream.core.NameDirectory;
import io.epochstream.core.StreamLookup;
import io.epochstream.core.StreamState;
import io.epochstream.core.SuccessorChain;
import io.epochstream.protocol.CommitInfo;
import io.epochstream.protocol.CommittedRecords;
import io.epochstream.protocol.ContentKind;
import io.epochstream.protocol.ConversationEntry;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.Response.Refused;
import io.epochstream.protocol.StreamInfo;
import io.epochstream.protocol.StreamNames;
import io.epochstream.shard.request.RequestSender;
import io.epochstream.shard.state.AppliedState;
import io.epochstream.shard.store.RecordReader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Serves one query about a conversation.
 *
 * <p>A conversation stores no records but its fork notices. Each of its commit rows is a
 * <em>segment</em>, which refers to consecutive records of one generation. The last segment is in
 * the {@link NameDirectory}, and grows with its generation.
 */
final class ConversationReader {
  /** Bounds the reads of generations for one page. */
  private static final int MAX_STEP_COUNT = 64;

  private static final int MAX_PAGE_BYTES = 4 << 20;
  private static final int MAX_COMMIT_PAGE_BYTES = 128 << 10;

  /**
   * A read of a generation cannot stop at the end of a segment, so a short segment asks for this
   * much per record.
   */
  private static final int EXPECTED_RECORD_BYTES = 1024;

  private final AppliedState state;
  private final RequestSender sender;
  private final Query.StreamQuery query;
  private final Consumer<Response> callback;

  private final ArrayDeque<Segment> segments = new ArrayDeque<>();
  private final List<ConversationEntry> entries = new ArrayList<>();

  /** Takes the place of {@link #entries} for a {@link Query.ListCommits}. */
  private final List<CommitInfo> commits = new ArrayList<>();

  private long offset;
  private long remainingBytes;
  private int stepCount;

  /** By the name of a deleted generation. */
  private final Map<String, ForkCopies> copiesByGeneration = new HashMap<>();

  /**
   * The conversation's offsets from {@code offset} to {@code endOffset}. {@code start} is null for
   * a fork notice.
   */
  private record Segment(long offset, long endOffset, NameDirectory.@Nullable Position start) {}

  ConversationReader(
      AppliedState state,
      RequestSender sender,
      Query.StreamQuery query,
      Consumer<Response> callback) {
    this.state = state;
    this.sender = sender;
    this.query = query;
    this.callback = callback;
  }

  /**
   * Returns the description of an existing conversation with its open segment, or null while that
   * segment's generation loads.
   */
  static @Nullable StreamInfo findInfo(StreamState conversation, StreamLookup streams, long nowMs) {
    StreamInfo row = conversation.getInfo(nowMs);
    NameDirectory.Position segment = conversation.getDirectory().openSegment();
    if (segment == null) {
      return row;
    }
    StreamState generation = streams.findStream(row.name() + segment.generation());
    return generation == null
        ? null
        : new StreamInfo(
            row.name(),
            row.incarnation(),
            row.contentType(),
            row.firstOffset(),
            row.nextOffset() + segment.countRecords(generation),
            false,
            null,
            Expiry.NEVER,
            "",
            0,
            Math.min(row.idleMs(), generation.getInfo(nowMs).idleMs()));
  }

  /** Returns the refusal of a position that is not in the conversation {@code info}. */
  static Refused refusePosition(StreamInfo info, long incarnation, long offset) {
    ErrorCode code =
        offset < info.firstOffset() ? ErrorCode.OFFSET_TRIMMED : ErrorCode.INVALID_REQUEST;
    String detail =
        "the conversation has incarnation %d and the offsets %d to %d, but the request has incarnation %d and offset %d"
            .formatted(
                info.incarnation(), info.firstOffset(), info.nextOffset(), incarnation, offset);
    return new Refused(
        incarnation != 0 && incarnation != info.incarnation() ? ErrorCode.STREAM_REPLACED : code,
        detail,
        List.of(),
        info,
        null);
  }

  void start() {
    if (query instanceof Query.ReadStaged) {
      callback.accept(
          new Refused(
              ErrorCode.INVALID_REQUEST,
              "a conversation has only committed records; name one of its generations"));
      return;
    }
    Query.Read read = findRead(/* firstOffset= */ 0);
    sender.send(
        read != null ? new Query.Describe(read.stream(), read.incarnation()) : query,
        response -> {
          if (response instanceof Response.Described) {
            runWhenLoaded(this::tryAnswer);
          } else {
            callback.accept(response);
          }
        });
  }

  /** Returns the read with the range of {@link #query}, or null for a description. */
  private Query.@Nullable Read findRead(long firstOffset) {
    if (query instanceof Query.ListCommits list) {
      return new Query.Read(
          list.stream(),
          list.incarnation(),
          Math.max(list.offset(), firstOffset),
          MAX_COMMIT_PAGE_BYTES);
    }
    return query instanceof Query.Read read ? read : null;
  }

  private boolean tryAnswer(StreamLookup streams) {
    StreamState conversation = streams.findStream(query.stream());
    if (conversation == null) {
      return false;
    }
    if (!conversation.exists()) {
      callback.accept(
          new Refused(
              ErrorCode.STREAM_NOT_FOUND,
              "the conversation of \"%s\" has no generation left"
                  .formatted(StreamNames.getPlainName(query.stream()))));
      return true;
    }
    StreamInfo info = findInfo(conversation, streams, state.clock.getTimeMs());
    if (info == null) {
      return false;
    }
    Query.Read read = findRead(info.firstOffset());
    if (read != null) {
      startRead(
          read,
          info,
          new Segment(
              conversation.getNextOffset(),
              info.nextOffset(),
              conversation.getDirectory().openSegment()));
    } else {
      callback.accept(new Response.Described(info));
    }
    return true;
  }

  private void startRead(Query.Read read, StreamInfo info, Segment openSegment) {
    if ((read.incarnation() != 0 && read.incarnation() != info.incarnation())
        || read.offset() < info.firstOffset()
        || read.offset() > info.nextOffset()) {
      callback.accept(refusePosition(info, read.incarnation(), read.offset()));
      return;
    }
    offset = read.offset();
    remainingBytes = Math.max(1, Math.min(read.maxBytes(), MAX_PAGE_BYTES));
    if (offset >= openSegment.offset()) {
      segments.add(openSegment);
      readNextEntries(info);
      return;
    }
    sender.send(
        new Query.ListCommits(info.name(), info.incarnation(), offset),
        response -> {
          if (!(response instanceof Response.CommitPage page)) {
            callback.accept(response);
            return;
          }
          if (page.stream().firstOffset() > offset) {
            callback.accept(refusePosition(page.stream(), info.incarnation(), offset));
            return;
          }
          page.commits().stream()
              .takeWhile(row -> row.offset() < openSegment.offset())
              .forEach(
                  row ->
                      segments.add(
                          new Segment(
                              row.offset(),
                              row.getEndOffset(),
                              NameDirectory.Position.ofSegmentRow(row))));
          if (segments.getLast().endOffset() == openSegment.offset()) {
            segments.add(openSegment);
          }
          readNextEntries(info);
        });
  }

  private void readNextEntries(StreamInfo info) {
    while (!segments.isEmpty() && segments.element().endOffset() <= offset) {
      segments.remove();
    }
    if (segments.isEmpty() || remainingBytes <= 0 || ++stepCount > MAX_STEP_COUNT) {
      callback.accept(createPage(info));
      return;
    }
    Segment segment = segments.element();
    NameDirectory.Position start = segment.start();
    if (start == null && query instanceof Query.ListCommits) {
      addRangeWithoutRecords(segment.endOffset() - offset);
      readNextEntries(info);
    } else if (start == null) {
      sendRead(
          info,
          new Query.Read(info.name(), info.incarnation(), offset, 1, /* live= */ true),
          range -> addNotice(range.records().toList().get(0)));
    } else {
      runWhenLoaded(streams -> tryReadSegment(info, segment, start, streams));
    }
  }

  private boolean tryReadSegment(
      StreamInfo info, Segment segment, NameDirectory.Position start, StreamLookup streams) {
    StreamState generation = streams.findStream(info.name() + start.generation());
    if (generation == null) {
      return false;
    }
    if (generation.exists() || !SuccessorChain.hasSuccessor(generation)) {
      readSegment(info, segment, start, generation, start.generation());
      return true;
    }
    ForkCopies copies = copiesByGeneration.get(generation.getName());
    if (copies != null) {
      return tryReadCopies(info, segment, start.generation(), copies, streams);
    }
    List<StreamState> chain = SuccessorChain.findChain(generation, streams, successor -> false);
    if (chain == null) {
      return false;
    }
    copies = new ForkCopies(sender, failure -> answerFailure(info, failure));
    copiesByGeneration.put(generation.getName(), copies);
    copies.selectFork(chain);
    copies.listCopies(
        info.name(),
        Range.closedOpen(segment.offset(), segments.getLast().endOffset()),
        () -> readNextEntries(info));
    return true;
  }

  /** Reads or omits the next records of a segment of the deleted generation {@code origin}. */
  private boolean tryReadCopies(
      StreamInfo info, Segment segment, String origin, ForkCopies copies, StreamLookup streams) {
    Map.Entry<Range<Long>, ForkCopies.Location> run = copies.findRun(offset);
    long copyOffset = run == null ? Long.MAX_VALUE : run.getKey().lowerEndpoint();
    if (run == null || copyOffset > offset) {
      omitRecords(info, origin, Math.min(copyOffset, segment.endOffset()) - offset);
      return true;
    }
    ForkCopies.Location location = run.getValue();
    StreamState fork = streams.findStream(info.name() + location.generation());
    if (fork == null) {
      return false;
    }
    long fromOffset = Math.max(copyOffset, segment.offset());
    NameDirectory.Position start =
        new NameDirectory.Position(
            location.generation(), location.incarnation(), fromOffset + location.shift());
    long toOffset = Math.min(run.getKey().upperEndpoint(), segment.endOffset());
    readSegment(info, new Segment(fromOffset, toOffset, start), start, fork, origin);
    return true;
  }

  private void omitRecords(StreamInfo info, String origin, long recordCount) {
    if (query instanceof Query.ListCommits) {
      addRangeWithoutRecords(recordCount);
    } else {
      addEntry(new ConversationEntry.Omitted(offset, origin, recordCount), 0);
    }
    readNextEntries(info);
  }

  /** {@code origin} is the id of the generation that first committed the records. */
  private void readSegment(
      StreamInfo info,
      Segment segment,
      NameDirectory.Position start,
      StreamState generation,
      String origin) {
    long generationOffset = start.offset() + offset - segment.offset();
    long recordCount = segment.endOffset() - offset;
    boolean isReadable =
        generation.getStorageIncarnation() == start.incarnation()
            && ContentKind.getMediaType(generation.getInfo(0).contentType())
                .equals(ContentKind.getMediaType(info.contentType()));
    long omittedCount =
        isReadable
            ? Math.min(recordCount, generation.getFirstOffset() - generationOffset)
            : recordCount;
    if (omittedCount > 0) {
      omitRecords(info, origin, omittedCount);
      return;
    }
    if (query instanceof Query.ListCommits) {
      listSegmentCommits(info, segment, generation, generationOffset);
      return;
    }
    // The records are applied, so a live read needs no barrier. It also restarts no TTL.
    int maxBytes =
        (int)
            Math.min(
                remainingBytes, LongMath.saturatedMultiply(recordCount, EXPECTED_RECORD_BYTES));
    sendRead(
        info,
        new Query.Read(
            generation.getName(),
            generation.getIncarnation(),
            generationOffset,
            maxBytes,
            /* live= */ true),
        range -> {
          // A segment ends with a commit.
          if (offset < segment.endOffset()) {
            addEntry(
                new ConversationEntry.Records(
                    offset,
                    origin,
                    range.producer(),
                    range.epoch(),
                    range.records(),
                    range.committedAtMs()),
                range.records().getSizeBytes());
          }
        });
  }

  private void listSegmentCommits(
      StreamInfo info, Segment segment, StreamState generation, long generationOffset) {
    long shift = offset - generationOffset;
    long firstOffset = Math.max(segment.offset(), info.firstOffset());
    sendQuery(
        info,
        new Query.ListCommits(generation.getName(), generation.getIncarnation(), generationOffset),
        response -> {
          for (CommitInfo commit : ((Response.CommitPage) response).commits()) {
            // After a trim of the generation during the query, the next step omits the gap.
            if (commit.offset() + shift > offset || offset >= segment.endOffset()) {
              break;
            }
            long commitOffset = commit.offset() + shift;
            // Separates the attempts of two generations, whose epochs and times may be equal.
            if (commitOffset == segment.offset() && commitOffset > info.firstOffset()) {
              commits.add(createRangeWithoutRecords(commitOffset, 0));
            }
            addCommit(
                new CommitInfo(
                        commitOffset,
                        commit.recordCount(),
                        commit.producer(),
                        commit.epoch(),
                        commit.committedAtMs(),
                        commitOffset)
                    .slice(firstOffset, segment.endOffset()));
          }
        });
  }

  private void addRangeWithoutRecords(long offsetCount) {
    addCommit(createRangeWithoutRecords(offset, offsetCount));
  }

  private static CommitInfo createRangeWithoutRecords(long offset, long offsetCount) {
    return new CommitInfo(offset, offsetCount, "", new Epoch(0, 0, 0), 0, CommitInfo.NO_OFFSET);
  }

  private void addCommit(CommitInfo commit) {
    commits.add(commit);
    offset = commit.getEndOffset();
    remainingBytes -= RecordReader.RANGE_OVERHEAD_BYTES + commit.producer().length();
  }

  private Response createPage(StreamInfo info) {
    return query instanceof Query.ListCommits
        ? new Response.CommitPage(info, List.copyOf(commits))
        : new Response.ConversationPage(info, List.copyOf(entries));
  }

  private void sendRead(StreamInfo info, Query.Read read, Consumer<CommittedRecords> onRange) {
    sendQuery(info, read, response -> ((Response.Records) response).ranges().forEach(onRange));
  }

  private void sendQuery(StreamInfo info, Query.StreamQuery read, Consumer<Response> onPage) {
    sender.send(
        read,
        response -> {
          if (response instanceof Response.Records || response instanceof Response.CommitPage) {
            onPage.accept(response);
            readNextEntries(info);
          } else if (!read.stream().equals(info.name()) && SeedCopier.isRemoved(response)) {
            // The generation's applied state now shows what to omit.
            readNextEntries(info);
          } else {
            answerFailure(info, response);
          }
        });
  }

  private void answerFailure(StreamInfo info, Response failure) {
    callback.accept(entries.isEmpty() && commits.isEmpty() ? failure : createPage(info));
  }

  private void addNotice(byte[] record) {
    addEntry(ForkNotice.decodeEntry(offset, record), record.length);
  }

  private void addEntry(ConversationEntry entry, long sizeBytes) {
    entries.add(entry);
    offset = entry.getEndOffset();
    remainingBytes -= sizeBytes + RecordReader.RANGE_OVERHEAD_BYTES;
  }

  private void runWhenLoaded(Predicate<StreamLookup> task) {
    state.loader.runWhenLoaded(task, () -> callback.accept(new Response.NotLeader(false)));
  }
}
