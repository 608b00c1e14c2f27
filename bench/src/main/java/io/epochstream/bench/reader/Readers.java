package io.epochstream.bench.reader;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.SetMultimap;
import com.google.common.primitives.Doubles;
import io.epochstream.bench.backend.ReaderTransport.ReaderConnection;
import io.epochstream.bench.measure.Timeline;
import io.epochstream.bench.schedule.LoadPlacement;
import io.epochstream.bench.schedule.PartitionId;
import io.epochstream.bench.schedule.Producers;
import io.epochstream.bench.schedule.StreamPool;
import io.epochstream.bench.schedule.WeightedSampler;
import io.epochstream.bench.workload.PassLimits;
import io.epochstream.bench.workload.ReaderGroup;
import io.epochstream.bench.workload.TimedEvent;
import io.epochstream.bench.workload.Workload;
import io.epochstream.testkit.engine.AttemptSchedule;
import io.epochstream.testkit.engine.Workflow;
import java.net.URI;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The readers of one partition's streams. Owned by the partition's event loop. */
public final class Readers {
  private static final Logger LOG = LoggerFactory.getLogger(Readers.class);
  private static final int MAX_LOGGED_SESSIONS = 20;
  private static final long MIN_DELIVERY_TIMEOUT_MS = 1000L * Timeline.DRAIN_SECONDS;
  private static final int DISCONNECTS_PER_TASK = 16;

  private final ReaderContext context;
  private final ServerOrders serverOrders;
  private final long retentionNanos;
  private final long deliveryTimeoutNanos;
  private final int maxHalfOpenCount;
  private final ClosedStreams closedStreams;
  private final List<StreamPicker> pickers = new ArrayList<>();
  private final List<ReaderSchedule> schedules = new ArrayList<>();
  private final SetMultimap<Workflow, ReaderSession> sessions = LinkedHashMultimap.create();
  private final boolean hasProvisionalReaders;
  private final ListMultimap<Workflow, AttemptSchedule> runningAttempts =
      ArrayListMultimap.create();
  private final Map<Workflow, Long> endingNanos = new HashMap<>();
  private final ArrayDeque<ReaderConnection> halfOpenConnections = new ArrayDeque<>();
  private int loggedSessionCount;

  public Readers(
      Workload workload,
      PartitionId partition,
      List<List<URI>> urlsByMachine,
      Producers producers,
      ReaderContext context,
      SplittableRandom random) {
    this.context = context;
    hasProvisionalReaders = workload.readers().stream().anyMatch(ReaderGroup::isProvisional);
    serverOrders = new ServerOrders(urlsByMachine, random.nextLong());
    retentionNanos = Timeline.secondsToNanos(workload.retentionSeconds());
    PassLimits limits = workload.limits();
    deliveryTimeoutNanos =
        Timeline.millisToNanos(
            Doubles.max(
                MIN_DELIVERY_TIMEOUT_MS,
                limits.unreportedOutcomeMaxMs(),
                limits.catchUpP99Ms(),
                limits.readerFailoverP99Ms(),
                limits.windowP99Ms()));
    maxHalfOpenCount = partition.getItemCount(estimateHalfOpenCount(workload));
    closedStreams = new ClosedStreams(retentionNanos, context.loop()::nanoTime);
    for (ReaderGroup group : workload.readers()) {
      int count = countLocalReaders(workload, group, partition);
      StreamPicker picker;
      if (group.target().equals(ReaderGroup.CLOSED_TARGET)) {
        picker = closedStreams.createPicker(group.zipfExponent());
      } else {
        StreamPool pool = producers.getPool(group.target());

        picker =
            group.zipfExponent() == 0
                ? new FewestReadersPicker(pool, count)
                : StreamPicker.createZipfPicker(pool, group.zipfExponent());
      }
      pickers.add(picker);
      for (int i = 0; i < count; i++) {
        schedules.add(new ReaderSchedule(this, group, picker, random.split()));
      }
    }
  }

  /**
   * Returns how many half-open sockets a run keeps: all that it is expected to leave, up to one per
   * reader.
   */
  public static int estimateHalfOpenCount(Workload workload) {
    double eventDisconnects =
        workload.events().stream()
            .filter(event -> event.kind() == TimedEvent.Kind.READER_DISCONNECT)
            .mapToDouble(TimedEvent::share)
            .sum();
    double count = 0;
    for (ReaderGroup group : workload.readers()) {
      double disconnects =
          group.reconnectMeanSeconds() == 0
              ? 0
              : (workload.warmupSeconds() + workload.durationSeconds())
                  / group.reconnectMeanSeconds();
      count += group.count() * group.halfOpenShare() * (disconnects + eventDisconnects);
    }
    return (int) Math.min(workload.getReaderCount(), Math.ceil(count));
  }

  /** Returns how many sockets the readers of {@code partition} hold at most. */
  public static int countSockets(Workload workload, PartitionId partition) {
    return partition.getItemCount(estimateHalfOpenCount(workload))
        + workload.readers().stream()
            .mapToInt(group -> countLocalReaders(workload, group, partition))
            .sum();
  }

  private static int countLocalReaders(
      Workload workload, ReaderGroup group, PartitionId partition) {
    if (group.target().equals(ReaderGroup.IDLE_TARGET)) {
      return divideReaders(group, workload.getIdleStreamCount(), partition);
    }
    return workload.producers().stream()
        .filter(producers -> producers.name().equals(group.target()))
        .findAny()
        .map(
            producers ->
                divideReaders(
                    group,
                    producers.activeStreams(),
                    LoadPlacement.getGroupPartition(workload, producers, partition)))
        .orElse(partition.getItemCount(group.count()));
  }

  private static int divideReaders(ReaderGroup group, int streamCount, PartitionId partition) {
    return partition.divideByWeight(
        group.count(),
        group.zipfExponent() == 0 ? Math.min(streamCount, group.count()) : streamCount,
        rank ->
            group.zipfExponent() == 0
                ? new PartitionId(rank, streamCount).getItemCount(group.count())
                : WeightedSampler.getZipfWeight(rank, group.zipfExponent()));
  }

  /** Spreads the first connects evenly over {@code [startNanos, endNanos)}. */
  public void startSessions(long startNanos, long endNanos) {
    for (int i = 0; i < schedules.size(); i++) {
      schedules.get(i).startAt(startNanos + (endNanos - startNanos) / schedules.size() * i);
    }
  }

  public void onAttemptStarted(AttemptSchedule attempt) {
    if (hasProvisionalReaders) {
      runningAttempts.put(attempt.getWorkflow(), attempt);
      sessions
          .get(attempt.getWorkflow())
          .forEach(session -> session.getLatencies().expectRecords(attempt));
    }
  }

  public void onAttemptEnded(AttemptSchedule attempt) {
    runningAttempts.remove(attempt.getWorkflow(), attempt);
  }

  public void onCompletionDue(AttemptSchedule attempt) {
    sessions
        .get(attempt.getWorkflow())
        .forEach(session -> session.getLatencies().expectCommit(attempt));
  }

  public void onWithdrawalDue(AttemptSchedule attempt) {
    sessions
        .get(attempt.getWorkflow())
        .forEach(session -> session.getLatencies().expectWithdrawal(attempt));
  }

  public void onWorkflowEnding(Workflow workflow, long nanos, boolean terminated) {
    endingNanos.put(workflow, nanos);
    closedStreams.addStream(workflow);
    if (terminated) {
      sessions.get(workflow).forEach(session -> session.getLatencies().expectEndMarker(nanos));
    }
  }

  public void onRanksShuffled() {
    pickers.forEach(StreamPicker::onRanksShuffled);
  }

  /**
   * Disconnects the readers in slices, because closing thousands of sockets would delay the
   * writers.
   */
  public void applyDisconnectEvent(TimedEvent event, long nanos) {
    disconnectSlices(Lists.partition(schedules, DISCONNECTS_PER_TASK).iterator(), event, nanos);
  }

  private void disconnectSlices(
      Iterator<List<ReaderSchedule>> slices, TimedEvent event, long nanos) {
    if (slices.hasNext()) {
      slices.next().forEach(schedule -> schedule.applyDisconnectEvent(event, nanos));
      context.loop().executeAfterPoll(() -> disconnectSlices(slices, event, nanos));
    }
  }

  /**
   * Starts the failover samples. It changes only the measurement: readers detect outages
   * themselves.
   */
  public void onOutageStarted(Set<URI> servers, long nanos) {
    sessions.values().forEach(session -> session.onOutageStarted(servers, nanos));
  }

  public void onOutageEnded(Set<URI> servers) {
    sessions.values().forEach(session -> session.onOutageEnded(servers));
  }

  public boolean hasSessions(Workflow workflow) {
    return sessions.containsKey(workflow);
  }

  public int getSessionCount() {
    return sessions.size();
  }

  public boolean hasOpenSamples() {
    return sessions.values().stream().anyMatch(ReaderSession::hasOpenSamples);
  }

  /** Returns how long a reader waits for a delivery before it counts as missing. */
  public long getDeliveryTimeoutNanos() {
    return deliveryTimeoutNanos;
  }

  /** Closes all connections. Open samples count as infinite. */
  public void close() {
    schedules.forEach(ReaderSchedule::close);
    halfOpenConnections.forEach(ReaderConnection::close);
  }

  /** Logs only the first descriptions, because an outage expires the deliveries of every reader. */
  void logMissingDeliveries(String description) {
    if (loggedSessionCount < MAX_LOGGED_SESSIONS) {
      loggedSessionCount++;
      LOG.warn("Missing delivery: {}", description);
    }
  }

  List<AttemptSchedule> getRunningAttempts(Workflow workflow) {
    return runningAttempts.get(workflow);
  }

  ReaderContext getContext() {
    return context;
  }

  List<URI> drawServerOrder() {
    return serverOrders.drawOrder();
  }

  void addSession(ReaderSession session) {
    sessions.put(session.getWorkflow(), session);
  }

  void removeSession(ReaderSession session) {
    sessions.remove(session.getWorkflow(), session);
  }

  boolean mayBeDeleted(Workflow workflow) {
    Long nanos = endingNanos.get(workflow);
    return nanos != null && context.loop().nanoTime() - nanos >= retentionNanos;
  }

  void leaveHalfOpen(ReaderConnection connection) {
    connection.leaveHalfOpen();
    halfOpenConnections.add(connection);
    if (halfOpenConnections.size() > Math.max(1, maxHalfOpenCount)) {
      halfOpenConnections.remove().close();
    }
  }
}
