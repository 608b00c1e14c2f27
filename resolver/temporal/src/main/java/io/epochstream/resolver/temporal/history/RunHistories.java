package io.epochstream.resolver.temporal.history;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.protobuf.ByteString;
import io.temporal.api.history.v1.HistoryEvent;
import java.time.Duration;
import java.util.Iterator;
import java.util.Optional;

/**
 * Reads and caches the immutable properties of runs. A call that is interrupted or fails keeps its
 * progress, so that repeated calls get through a history of any length. Thread-safe. Calls block.
 */
public final class RunHistories {
  private static final int MAX_CACHED_RUNS = 20_000;
  private static final int MAX_RESET_POINT_ENTRIES = 500_000;
  private static final int MAX_INTERRUPTED_READS = 256;

  /** A failover can invalidate a page token, so a read starts again after this many failures. */
  private static final int MAX_PAGE_FAILURES = 3;

  private final TemporalNamespace temporal;
  private final ReverseEventReader reverseReader;
  private final Cache<Run, RunOrigin> origins =
      CacheBuilder.newBuilder().maximumSize(MAX_CACHED_RUNS).build();
  private final Cache<Run, ResetPoint> resetPoints =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(MAX_RESET_POINT_ENTRIES)
          .<Run, ResetPoint>weigher((run, point) -> point.countEntries())
          .build();
  private final Cache<Run, ResetPointRead> interruptedReads =
      CacheBuilder.newBuilder()
          .maximumSize(MAX_INTERRUPTED_READS)
          .expireAfterWrite(Duration.ofMinutes(10))
          .build();

  /** One thread uses it at a time. */
  private static final class ResetPointRead {
    final ResetPoint point;
    final Run source;
    ByteString pageToken = ByteString.EMPTY;
    int pageCount;
    int failureCount;

    ResetPointRead(Run run, Run source) {
      this.source = source;
      point = new ResetPoint(run.runId());
    }
  }

  public RunHistories(TemporalNamespace temporal) {
    this.temporal = temporal;
    reverseReader = new ReverseEventReader(temporal);
  }

  public TemporalNamespace getNamespace() {
    return temporal;
  }

  /** Returns empty if {@code run} has no id, or Temporal no longer retains it. */
  public Optional<RunOrigin> findOrigin(Run run) {
    if (run.runId().isEmpty()) {
      return Optional.empty();
    }
    RunOrigin cached = origins.getIfPresent(run);
    if (cached != null) {
      return Optional.of(cached);
    }
    Optional<RunOrigin> origin =
        TemporalNamespace.findRetained(() -> temporal.readPage(run, 1, ByteString.EMPTY))
            .map(page -> RunOrigin.fromFirstEvent(run, page.events().get(0)));
    origin.ifPresent(found -> origins.put(run, found));
    return origin;
  }

  /** Returns the time of the first event that the run does not share with a base run. */
  public long getCreatedAtMs(RunOrigin origin) {
    return origin.kind() == RunOrigin.Kind.RESET
        ? findResetPoint(origin.run()).map(ResetPoint::getResetAtMs).orElse(0L)
        : origin.start().startedAtMs();
  }

  /** Returns empty if Temporal no longer retains the reset run {@code run}. */
  public Optional<ResetPoint> findResetPoint(Run run) {
    return findResetPoint(run, run);
  }

  /** Reads the reset point of {@code run} from {@code source}, whose history must include it. */
  public Optional<ResetPoint> findResetPoint(Run run, Run source) {
    ResetPoint cached = resetPoints.getIfPresent(run);
    return cached != null
        ? Optional.of(cached)
        : TemporalNamespace.findRetained(() -> readResetPoint(run, source));
  }

  private ResetPoint readResetPoint(Run run, Run source) {
    ResetPointRead read = interruptedReads.asMap().remove(run);
    if (read == null || read.failureCount >= MAX_PAGE_FAILURES || !read.source.equals(source)) {
      read = new ResetPointRead(run, source);
    }
    try {
      continueRead(read);
    } catch (RuntimeException e) {
      read.failureCount++;
      // A concurrent call has started from the first event.
      interruptedReads
          .asMap()
          .merge(run, read, (stored, added) -> stored.pageCount > added.pageCount ? stored : added);
      throw e;
    }
    resetPoints.put(run, read.point);
    return read.point;
  }

  private void continueRead(ResetPointRead read) {
    do {
      var page = temporal.readPage(read.source, TemporalNamespace.MAX_PAGE_SIZE, read.pageToken);
      for (HistoryEvent event : page.events()) {
        if (!read.point.addEvent(event)) {
          return;
        }
      }
      read.pageToken = page.nextPageToken();
      read.pageCount++;
      read.failureCount = 0;
    } while (!read.pageToken.isEmpty());
  }

  /** Iterates from the newest event. Events have only the fields that the resolver uses. */
  public Iterator<HistoryEvent> readEventsInReverse(Run run) {
    return reverseReader.readEventsInReverse(run);
  }

  /** Returns the run that {@code run} started when it closed. Empty while it is running. */
  public Optional<Run> findSuccessor(Run run) {
    return TemporalNamespace.findRetained(() -> readEventsInReverse(run).next())
        .flatMap(RunEnd::findNextRunId)
        .map(run::withRunId);
  }
}
