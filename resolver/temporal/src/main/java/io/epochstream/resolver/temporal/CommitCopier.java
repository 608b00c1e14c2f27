package io.epochstream.resolver.temporal;

import static com.google.common.base.Preconditions.checkState;
import static io.epochstream.resolver.temporal.Cluster.awaitResult;

import com.google.common.collect.Lists;
import io.epochstream.client.EpochStreamException;
import io.epochstream.client.Outcome;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.AttemptInfo;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.CommitInfo;
import io.epochstream.protocol.ContentKind;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.SeedRange;
import io.epochstream.protocol.StreamInfo;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes commits or prepared attempts of other streams again to the stream {@code target}, with
 * their producers and epochs. All resolvers send the same requests, so any of them can finish a
 * copy. Calls block.
 */
record CommitCopier(Cluster cluster, String target) {
  private static final Logger LOG = LoggerFactory.getLogger(CommitCopier.class);
  private static final String WRITER = "copy";
  private static final int PAGE_BYTES = 512 << 10;

  /** An attempt that timed out could not be opened again. */
  private static final Duration ATTEMPT_TIMEOUT = Duration.ofDays(3650);

  /** Withdraws a copy whose source was decided before any resolver had finished it. */
  private static final Duration PREPARED_COPY_TIMEOUT = Duration.ofDays(1);

  private record ProducerRun(String producer, long run) {}

  /** The records in {@code [fromOffset, toOffset)} of {@code source}. */
  private record Copy(StreamInfo source, AttemptId attempt, long fromOffset, long toOffset) {}

  /** Returns the range that has the copies, or empty if {@code filter} accepts no commit. */
  Optional<SeedRange> copyCommits(List<StreamInfo> sources, Predicate<CommitInfo> filter) {
    List<Copy> copies = listCopies(sources, filter);
    // A task must not fence the lower ones that committed after it.
    Map<Copy, List<Long>> concurrentTasks = new HashMap<>();
    Map<ProducerRun, NavigableSet<Long>> laterTasks = new HashMap<>();
    for (Copy copy : Lists.reverse(copies)) {
      AttemptId id = copy.attempt();
      NavigableSet<Long> tasks =
          laterTasks.computeIfAbsent(
              new ProducerRun(id.producer(), id.epoch().run()), key -> new TreeSet<>());
      concurrentTasks.put(copy, List.copyOf(tasks.headSet(id.epoch().task())));
      tasks.add(id.epoch().task());
    }
    long copiedCount = cluster.findStream(target).map(StreamInfo::nextOffset).orElse(0L);
    long endOffset = 0;
    for (Copy copy : copies) {
      endOffset += copy.toOffset() - copy.fromOffset();
      if (endOffset > copiedCount) {
        writeCopy(copy, concurrentTasks.getOrDefault(copy, List.of()));
      }
    }
    if (copies.isEmpty()) {
      return Optional.empty();
    }
    StreamInfo stream = awaitResult(cluster.admin().describeStream(target));
    return Optional.of(new SeedRange(target, stream.incarnation(), 0, stream.nextOffset()));
  }

  private List<Copy> listCopies(List<StreamInfo> sources, Predicate<CommitInfo> filter) {
    List<Copy> copies = new ArrayList<>();
    for (StreamInfo source :
        Lists.transform(
            sources, stream -> awaitResult(cluster.admin().describeStream(stream.name())))) {
      cluster.forEachCommit(
          source,
          commit -> {
            if (!filter.test(commit)) {
              return;
            }
            // A plain append has no producer.
            String producer =
                commit.producer().isEmpty() ? WRITER + "/" + copies.size() : commit.producer();
            AttemptId attempt = new AttemptId(target, producer, commit.epoch(), WRITER);
            // A commit may be listed in parts.
            boolean isLaterPart =
                !copies.isEmpty() && copies.get(copies.size() - 1).attempt().equals(attempt);
            long fromOffset =
                isLaterPart ? copies.remove(copies.size() - 1).fromOffset() : commit.offset();
            copies.add(new Copy(source, attempt, fromOffset, commit.getEndOffset()));
          });
    }
    return copies;
  }

  private void writeCopy(Copy copy, List<Long> concurrentTasks) {
    StreamInfo source = copy.source();
    writeAttempt(
        copy.attempt(),
        concurrentTasks,
        source.contentType(),
        copy.toOffset() - copy.fromOffset(),
        index -> {
          Query read =
              new Query.Read(
                  source.name(), source.incarnation(), copy.fromOffset() + index, PAGE_BYTES);
          return awaitResult(cluster.admin().sendRequest(read, Response.Records.class))
              .ranges()
              .get(0)
              .records();
        });
  }

  /**
   * Commits a copy of the records of the prepared attempt {@code source} as {@code producer}. A
   * final refusal means that another resolver has done so, or that a stream is gone or closed.
   */
  void copyPreparedAttempt(AttemptInfo source, String producer) {
    AttemptId id = source.id();
    StreamInfo stream = cluster.findStoredStream(id.stream()).orElse(null);
    if (stream == null || source.recordCount() == 0) {
      return;
    }
    AttemptId copy = new AttemptId(target, producer, id.epoch(), WRITER);
    try {
      writeAttempt(
          copy, List.of(), stream.contentType(), source.recordCount(), createReader(stream, id));
    } catch (EpochStreamException e) {
      if (e.getCode().isRetryable() && e.getCode() != ErrorCode.NOT_SEEDED) {
        throw e;
      }
      LOG.warn(
          "This resolver did not copy the records of {} to '{}': {}", id, target, e.getMessage());
      cluster.deliverOutcome(
          new AttemptInfo(copy, /* prepared= */ false, "", 0, 0, 0), Outcome.FAILED);
    }
  }

  /**
   * Prepares a copy of the prepared attempt {@code source} as {@code producer}. The engine decides
   * it like the original, whose writer and reference it has.
   */
  AttemptInfo prepareCopy(AttemptInfo source, String producer) {
    AttemptId id = source.id();
    StreamInfo stream = awaitResult(cluster.admin().describeStream(id.stream()));
    AttemptId copy = new AttemptId(target, producer, id.epoch(), id.writer());
    sendCommand(
        new Command.Open(
            copy,
            source.startedAtMs(),
            List.of(),
            PREPARED_COPY_TIMEOUT.toMillis(),
            stream.contentType(),
            source.reference()));
    appendAndPrepare(copy, source.recordCount(), createReader(stream, id));
    return new AttemptInfo(
        copy,
        /* prepared= */ true,
        source.reference(),
        source.startedAtMs(),
        source.recordCount(),
        0);
  }

  /** Supersedes the prepared {@code attempt}, so that readers get its records only at a commit. */
  void hideAttempt(AttemptInfo attempt) {
    AttemptId id = attempt.id();
    Epoch epoch = new Epoch(id.epoch().run(), id.epoch().task(), id.epoch().attempt() + 1);
    AttemptId successor = new AttemptId(target, id.producer(), epoch, WRITER);
    sendCommand(
        new Command.Open(
            successor,
            attempt.startedAtMs(),
            List.of(),
            PREPARED_COPY_TIMEOUT.toMillis(),
            ContentKind.DEFAULT_CONTENT_TYPE,
            attempt.reference()));
    awaitResult(cluster.admin().abortAttempt(successor, attempt.startedAtMs()));
  }

  private LongFunction<RecordBatch> createReader(StreamInfo stream, AttemptId id) {
    return index -> {
      Query read =
          new Query.ReadStaged(
              id.stream(), stream.incarnation(), id.producer(), id.epoch(), index, PAGE_BYTES);
      return awaitResult(cluster.admin().sendRequest(read, Response.StagedRecords.class)).records();
    };
  }

  /** {@code pageReader} returns at least one record from an index on. */
  private void writeAttempt(
      AttemptId attempt,
      List<Long> concurrentTasks,
      String contentType,
      long recordCount,
      LongFunction<RecordBatch> pageReader) {
    sendCommand(
        new Command.Open(
            attempt,
            System.currentTimeMillis(),
            concurrentTasks,
            ATTEMPT_TIMEOUT.toMillis(),
            contentType,
            /* reference= */ ""));
    appendAndPrepare(attempt, recordCount, pageReader);
    sendCommand(new Command.Commit(attempt));
  }

  private void appendAndPrepare(
      AttemptId attempt, long recordCount, LongFunction<RecordBatch> pageReader) {
    for (long index = 0; index < recordCount; ) {
      RecordBatch page = pageReader.apply(index);
      int pageCount = (int) Math.min(page.getRecordCount(), recordCount - index);
      checkState(pageCount > 0, "the source of %s has no record at index %s", attempt, index);
      sendCommand(new Command.Append(attempt, index, page.slice(0, pageCount)));
      index += pageCount;
    }
    sendCommand(new Command.Prepare(attempt, recordCount, /* close= */ false));
  }

  private void sendCommand(Command command) {
    awaitResult(cluster.admin().sendRequest(command, Response.class));
  }
}
