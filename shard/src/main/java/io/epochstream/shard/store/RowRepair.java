package io.epochstream.shard.store;

import com.google.common.collect.Lists;
import io.epochstream.protocol.ShardRoute;
import io.epochstream.storage.KeyValueReader;
import io.epochstream.storage.KeyValueStore;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;

/**
 * Computes a damaged commit row or chunk from the rows of another replica. Replicas cut their rows
 * at different records, so that replica assembles the records which the damaged row's neighbors
 * lack. Every method blocks. See journal/scrubbing.md.
 */
public final class RowRepair {
  /** Far above a row with one record of the largest size, and below a frame between nodes. */
  private static final int MAX_VALUE_BYTES = 48 << 20;

  private final KeyValueStore.Snapshot snapshot;
  private final StreamId stream;
  private boolean hasSkippedRow;
  private boolean isComplete = true;

  /**
   * Describes a damaged row by its neighbors.
   *
   * @param previousEnd the offset or sequence at which the previous row ends, or 0
   * @param chunkEnds by attempt number, the sequence at which its chunks end, or 0
   * @param minIndex an applied index from which the other replica has the row's records
   */
  public record Request(byte[] key, long previousEnd, Map<Long, Long> chunkEnds, long minIndex) {}

  /** What the other replica has. */
  public enum Status {
    /** All records of the row. */
    COMPLETE,
    /** Its last records. The others were trimmed or offloaded by the reply's index. */
    SUFFIX,
    /** The request must have the chunk ends of the reply's attempts. */
    NEEDS_CHUNK_ENDS,
    /** Its store has not reached the request's index. */
    BEHIND,
    /** None of the records, which the requester will therefore delete too. */
    ABSENT,
    DAMAGED
  }

  /** {@code storedIndex} is the applied index of the rows from which {@code value} is. */
  public record Reply(Status status, long storedIndex, byte[] value, List<Long> attemptNumbers) {}

  /** The records of one attempt from {@code firstSequence} on. */
  private record Part(long firstSequence, RecordRun records) {
    long getEndSequence() {
      return firstSequence + records.recordCount();
    }
  }

  private record Commit(CommitRow row, Part lastRecords) {}

  private RowRepair(KeyValueStore.Snapshot snapshot, byte[] key) {
    this.snapshot = snapshot;
    stream = getStream(key);
  }

  public static long getHash(byte[] key) {
    return RowKind.getHash(key);
  }

  private static StreamId getStream(byte[] key) {
    return new StreamId(RowKind.getHash(key), RowKind.getNumber(key, 0));
  }

  /** Returns the offset or sequence after the last record of a commit row or chunk. */
  private static long getEnd(byte[] key) {
    return RowKind.getNumber(key, RowKind.ofKey(key) == RowKind.COMMIT ? 1 : 2);
  }

  /** Describes the row {@code key} of {@code store}, and the chunks of {@code attemptNumbers}. */
  public static Request createRequest(
      KeyValueStore store, byte[] key, List<Long> attemptNumbers, long minIndex) {
    StreamId stream = getStream(key);
    KeyRange siblings =
        RowKind.ofKey(key) == RowKind.COMMIT
            ? stream.getCommitRange(0)
            : stream.getChunkRange(RowKind.getNumber(key, 1), 0);
    Map<Long, Long> chunkEnds = new TreeMap<>();
    attemptNumbers.forEach(
        number -> chunkEnds.put(number, findLastEnd(store, stream.getChunkRange(number, 0))));
    return new Request(
        key,
        findLastEnd(store, new KeyRange(siblings.table(), siblings.fromKey(), key)),
        chunkEnds,
        minIndex);
  }

  private static long findLastEnd(KeyValueStore store, KeyRange range) {
    AtomicLong end = new AtomicLong();
    store.scanSizes(
        range.toBounds(),
        row -> {
          end.set(getEnd(row.key()));
          return true;
        });
    return end.get();
  }

  /** Answers {@code request} from the shard of {@code store} that has {@code route}. */
  public static Reply answerRequest(KeyValueStore store, ShardRoute route, Request request) {
    try (KeyValueStore.Snapshot snapshot = store.openSnapshot()) {
      ShardRow shard = ShardRow.read(snapshot, route);
      long storedIndex = shard == null ? 0 : shard.appliedIndex();
      if (shard == null
          || storedIndex == 0
          || storedIndex < request.minIndex()
          || !shard.route().containsHash(getHash(request.key()))) {
        return new Reply(Status.BEHIND, storedIndex, new byte[0], List.of());
      }
      RowRepair repair = new RowRepair(snapshot, request.key());
      return RowKind.ofKey(request.key()) == RowKind.COMMIT
          ? repair.assembleCommitRow(request, storedIndex)
          : repair.assembleChunk(request, storedIndex);
    }
  }

  /** Requests the row {@code key} of {@code store} from the local store {@code source}. */
  public static Reply assembleRow(
      KeyValueStore store, byte[] key, KeyValueStore source, ShardRoute route, long minIndex) {
    Reply reply = answerRequest(source, route, createRequest(store, key, List.of(), minIndex));
    return reply.status() == Status.NEEDS_CHUNK_ENDS
        ? answerRequest(source, route, createRequest(store, key, reply.attemptNumbers(), minIndex))
        : reply;
  }

  /**
   * Returns whether {@code reply} has all records of the row {@code key} that {@code store} has not
   * trimmed. The reply may be from any applied index.
   */
  public static boolean hasRetainedRecords(KeyValueStore store, byte[] key, Reply reply) {
    if (reply.status() != Status.SUFFIX) {
      return reply.status() == Status.COMPLETE;
    }
    try (KeyValueStore.Snapshot snapshot = store.openSnapshot()) {
      String name = StoredStream.findOwnerName(snapshot, key).orElse(null);
      if (name == null) {
        return false;
      }
      long firstOffset =
          StoredStream.read(snapshot, name, getHash(key), null).state().getFirstOffset();
      return RowKind.ofKey(key) == RowKind.COMMIT
          ? hasRetainedCommits(store, getStream(key), reply.value(), firstOffset)
          : new RowRepair(snapshot, key).hasRetainedChunk(key, reply.value(), firstOffset);
    }
  }

  private static boolean hasRetainedCommits(
      KeyValueStore store, StreamId stream, byte[] value, long firstOffset) {
    ByteBuf input = Unpooled.wrappedBuffer(value);
    int version = ValueFormat.readCommitRowVersion(input);
    for (boolean isFirst = true; input.isReadable(); isFirst = false) {
      CommitRow row = CommitRow.readFrom(input, version);
      long firstSequence = row.getEndSequence() - RecordRows.readRecords(input).recordCount();
      if ((isFirst && row.offset() > firstOffset)
          || (firstSequence > findRetainedSequence(row, firstOffset)
              && firstSequence
                  > findLastEnd(store, stream.getChunkRange(row.attemptNumber(), 0)))) {
        return false;
      }
    }
    return true;
  }

  /** Only the commit that contains {@code firstOffset} can be trimmed in part. */
  private boolean hasRetainedChunk(byte[] key, byte[] value, long firstOffset) {
    long firstSequence =
        getEnd(key) - RecordRows.readRecords(ValueFormat.openValue(value)).recordCount();
    List<CommitRow> rows = new ArrayList<>();
    scanCommits(firstOffset, commit -> !rows.add(commit.row()));
    return rows.stream()
        .anyMatch(
            row ->
                row.attemptNumber() == RowKind.getNumber(key, 1)
                    && firstSequence <= findRetainedSequence(row, firstOffset));
  }

  /** Returns the sequence of the first record of {@code row} from {@code firstOffset} on. */
  private static long findRetainedSequence(CommitRow row, long firstOffset) {
    return firstOffset >= row.getEndOffset()
        ? row.getEndSequence()
        : row.withdrawn().findRemainingSequence(Math.max(0, firstOffset - row.offset()));
  }

  private Reply assembleChunk(Request request, long storedIndex) {
    long attemptNumber = RowKind.getNumber(request.key(), 1);
    long endSequence = getEnd(request.key());
    List<Part> parts = readChunks(attemptNumber, request.previousEnd(), endSequence);
    if (parts.isEmpty() || parts.get(parts.size() - 1).getEndSequence() < endSequence) {
      scanCommits(
          0,
          commit -> {
            boolean isMatch = commit.row().attemptNumber() == attemptNumber;
            if (isMatch) {
              parts.add(commit.lastRecords());
            }
            return !isMatch;
          });
    }
    List<RecordRun> runs = selectSuffix(parts, request.previousEnd(), endSequence);
    ByteBuf value = ValueFormat.startValue(Unpooled.buffer());
    RecordRows.writeRecords(runs, value);
    return createReply(!runs.isEmpty(), storedIndex, value);
  }

  private Reply assembleCommitRow(Request request, long storedIndex) {
    long endOffset = getEnd(request.key());
    List<Commit> commits = new ArrayList<>();
    AtomicLong sizeBytes = new AtomicLong();
    scanCommits(
        request.previousEnd(),
        commit -> {
          if (!commits.isEmpty()
              && commits.get(commits.size() - 1).row().getEndOffset() != commit.row().offset()) {
            commits.clear();
          }
          commits.add(commit);
          return commit.row().getEndOffset() < endOffset
              && sizeBytes.addAndGet(commit.lastRecords().records().getSizeBytes())
                  < MAX_VALUE_BYTES;
        });
    boolean hasEnd =
        !commits.isEmpty() && commits.get(commits.size() - 1).row().getEndOffset() == endOffset;
    isComplete = hasEnd && commits.get(0).row().offset() <= request.previousEnd();
    List<Long> attemptNumbers =
        commits.stream().map(commit -> commit.row().attemptNumber()).toList();
    if (hasEnd && !request.chunkEnds().keySet().containsAll(attemptNumbers)) {
      return new Reply(Status.NEEDS_CHUNK_ENDS, storedIndex, new byte[0], attemptNumbers);
    }
    ByteBuf value = Unpooled.buffer().writeByte(ValueFormat.COMMIT_ROW_VERSION);
    for (int i = 0; hasEnd && i < commits.size(); i++) {
      CommitRow row = commits.get(i).row();
      Part lastRecords = commits.get(i).lastRecords();
      long chunkEnd = request.chunkEnds().getOrDefault(row.attemptNumber(), 0L);
      List<Part> parts = readChunks(row.attemptNumber(), chunkEnd, lastRecords.firstSequence());
      parts.add(lastRecords);
      row.writeTo(value);
      RecordRows.writeRecords(selectSuffix(parts, chunkEnd, row.getEndSequence()), value);
    }
    return createReply(hasEnd, storedIndex, value);
  }

  private Reply createReply(boolean hasEnd, long storedIndex, ByteBuf value) {
    Status status;
    if (hasSkippedRow && !(hasEnd && isComplete)) {
      status = Status.DAMAGED;
    } else if (!hasEnd || value.readableBytes() > MAX_VALUE_BYTES) {
      status = Status.ABSENT;
    } else {
      return new Reply(
          isComplete ? Status.COMPLETE : Status.SUFFIX,
          storedIndex,
          ByteBufUtil.getBytes(value),
          List.of());
    }
    return new Reply(status, storedIndex, new byte[0], List.of());
  }

  /**
   * Returns the longest gapless end of {@code [fromSequence, toSequence)} that {@code parts} have.
   */
  private List<RecordRun> selectSuffix(List<Part> parts, long fromSequence, long toSequence) {
    List<RecordRun> runs = new ArrayList<>();
    long sequence = toSequence;
    for (Part part : Lists.reverse(parts)) {
      long firstSequence = Math.max(part.firstSequence(), fromSequence);
      if (firstSequence < sequence && sequence <= part.getEndSequence()) {
        runs.add(
            RecordRun.of(
                part.records()
                    .toBatch()
                    .slice(
                        (int) (firstSequence - part.firstSequence()),
                        (int) (sequence - part.firstSequence()))));
        sequence = firstSequence;
      }
    }
    isComplete &= sequence <= fromSequence;
    return Lists.reverse(runs);
  }

  /** Returns the intact chunks that overlap {@code [fromSequence, toSequence)}. */
  private List<Part> readChunks(long attemptNumber, long fromSequence, long toSequence) {
    List<Part> parts = new ArrayList<>();
    if (fromSequence < toSequence) {
      scanIntactRows(
          stream.getChunkRange(attemptNumber, fromSequence),
          (key, value) -> {
            RecordRun records = RecordRows.readRecords(ValueFormat.openValue(value));
            parts.add(new Part(getEnd(key) - records.recordCount(), records));
            return getEnd(key) < toSequence;
          });
    }
    return parts;
  }

  /** Visits the commits that end after {@code fromOffset}, while {@code visitor} returns true. */
  private void scanCommits(long fromOffset, Predicate<Commit> visitor) {
    scanIntactRows(
        stream.getCommitRange(fromOffset),
        (key, value) -> {
          ByteBuf input = Unpooled.wrappedBuffer(value);
          int version = ValueFormat.readCommitRowVersion(input);
          boolean continues = true;
          while (continues && input.isReadable()) {
            CommitRow row = CommitRow.readFrom(input, version);
            RecordRun records = RecordRows.readRecords(input);
            continues =
                row.getEndOffset() <= fromOffset
                    || visitor.test(
                        new Commit(
                            row, new Part(row.getEndSequence() - records.recordCount(), records)));
          }
          return continues;
        });
  }

  private void scanIntactRows(KeyRange range, KeyValueReader.RowVisitor visitor) {
    snapshot.scanSizes(
        range.toBounds(),
        row -> {
          byte[] value = RecordRows.readValueOrLostRow(snapshot, row.key());
          hasSkippedRow |= ValueFormat.isLostRow(value);
          return ValueFormat.isLostRow(value) || visitor.visitRow(row.key(), value);
        });
  }
}
