package io.epochstream.replication.recovery;

import static java.util.Objects.requireNonNull;

import io.epochstream.replication.group.LogPosition;
import io.epochstream.replication.group.Membership;
import io.epochstream.replication.log.CatchUpQuota;
import io.epochstream.replication.log.EntryCache;
import io.epochstream.replication.log.GroupMetadata.State;
import io.epochstream.replication.log.ReplicaLog;
import io.epochstream.replication.log.StateMachineDriver;
import io.epochstream.replication.peer.FailureDetector;
import io.epochstream.replication.peer.PeerMessage.CloseSnapshot;
import io.epochstream.replication.peer.PeerMessage.FetchLog;
import io.epochstream.replication.peer.PeerMessage.FetchPage;
import io.epochstream.replication.peer.PeerMessage.LogBatch;
import io.epochstream.replication.peer.PeerMessage.LogMismatch;
import io.epochstream.replication.peer.PeerMessage.OpenSnapshot;
import io.epochstream.replication.peer.PeerMessage.SnapshotHeader;
import io.epochstream.replication.peer.PeerMessage.SnapshotPage;
import io.epochstream.replication.peer.PeerMessage.TransferReply;
import io.epochstream.replication.peer.PeerMessage.TransferRequest;
import io.epochstream.replication.raft.NodeContext;
import io.epochstream.storage.wal.LogEntry;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies one peer's log until the local log reaches a target position, preceded by a snapshot if
 * the log does not suffice. It runs outside Raft, with one request outstanding.
 *
 * <p>Entries are merged under Raft's consistency check, so the local log remains a prefix of some
 * leader's log. The caller chooses a source whose log holds every entry committed with this
 * replica's acknowledgement, so no such entry is replaced.
 */
public final class StateTransfer {
  private static final Logger LOG = LoggerFactory.getLogger(StateTransfer.class);
  public static final long INITIAL_TIMEOUT_NANOS = 30_000_000_000L;
  private static final long MAX_TIMEOUT_NANOS = 32 * INITIAL_TIMEOUT_NANOS;

  /**
   * The shortest wait for a source that has failed. A partial snapshot extends it to the time that
   * starting again would lose.
   */
  private static final long SOURCE_FAILURE_TIMEOUT_NANOS = 1_000_000_000L;

  /**
   * The bounds of a wait for space with an open snapshot, which blocks the source's compaction.
   * Between them, the wait is the time that starting again would lose.
   */
  private static final long MIN_PINNED_WAIT_NANOS = 2_000_000_000L;

  private static final long MAX_PINNED_WAIT_NANOS = INITIAL_TIMEOUT_NANOS / 2;

  /** How a transfer ended. */
  enum Result {
    COMPLETED,
    FAILED,
    /** The source has answered that it can serve neither the entries nor a snapshot. */
    REFUSED,
    /** The logs differ at an applied index, so the state may belong to either of them. */
    STATE_IN_DOUBT,
    /** The source's log contradicts entries that this replica knows to be committed. */
    DIVERGED
  }

  private final NodeContext node;
  private final ReplicaLog log;
  private final StateMachineDriver driver;
  private final int sourceId;
  private final LogPosition target;
  private final Consumer<Result> callback;
  private final long nonce;

  /** Also the time for which the source keeps an unused snapshot. */
  private final long replyTimeoutNanos;

  private @Nullable TransferRequest request;
  private @Nullable PageDownload download;
  private long downloadNanos;

  /** The estimated disk space for the rest of {@link #download}. */
  private long remainingSnapshotBytes;

  /** Whether the session has changed since the latest page. */
  private boolean sourceMayHaveRestarted;

  /** Whether {@link #request} is unsent, because the disk has no space for its reply. */
  private boolean awaitsSpace;

  /** Whether the snapshot was closed while {@link #request} waited for space. */
  private boolean snapshotClosed;

  /** The size of the batch that the {@link CatchUpQuota} has refused, or 0. */
  private long refusedBatchBytes;

  private long refusedBacklogBytes;
  private long waitNanos;

  /** The latest time of a reply, of a wait for space, or of an unreachable source. */
  private long stepStartNanos;

  private long longestStepNanos;
  private boolean timedOut;
  private boolean finished;

  StateTransfer(
      NodeContext node,
      ReplicaLog log,
      StateMachineDriver driver,
      int sourceId,
      LogPosition target,
      long replyTimeoutNanos,
      Consumer<Result> callback) {
    this.node = node;
    this.log = log;
    this.driver = driver;
    this.sourceId = sourceId;
    this.target = target;
    this.replyTimeoutNanos = replyTimeoutNanos;
    this.callback = callback;
    nonce = node.loop().getRandom().nextLong();
    stepStartNanos = node.loop().nanoTime();
  }

  void start() {
    if (driver.hasState()) {
      fetchAfter(log.getLastPosition());
    } else {
      requestSnapshot();
    }
  }

  int getSourceId() {
    return sourceId;
  }

  private void requestSnapshot() {
    sendRequest(new OpenSnapshot(nonce, replyTimeoutNanos, driver.getCopyPosition(sourceId)));
  }

  void cancel() {
    finished = true;
    node.pressure().getCatchUpQuota().releaseReservation(log.getGroupId());
    if (download != null) {
      download.cancel();
      closeSnapshot();
    }
  }

  /**
   * Returns the timeout for a retry. All groups share the link, the disks and the source's
   * throttle, so with a fixed timeout their copies could restart forever.
   */
  long getRetryTimeoutNanos() {
    // The source measures between requests, which a step only approximates.
    return timedOut || longestStepNanos > replyTimeoutNanos / 2
        ? Math.min(2 * replyTimeoutNanos, MAX_TIMEOUT_NANOS)
        : replyTimeoutNanos;
  }

  void runTick() {
    node.transport().retainSlowSession(sourceId);
    if (awaitsSpace || !node.transport().isAlive(sourceId)) {
      stepStartNanos = node.loop().nanoTime();
    }
    longestStepNanos = Math.max(longestStepNanos, node.loop().nanoTime() - stepStartNanos);
    waitNanos += FailureDetector.TICK_NANOS;
    long timeoutNanos = awaitsSpace ? INITIAL_TIMEOUT_NANOS : replyTimeoutNanos;
    if (!node.transport().isAlive(sourceId)) {
      // A source also counts as failed during a slow frame, so retries extend this wait too.
      long minNanos = SOURCE_FAILURE_TIMEOUT_NANOS * (replyTimeoutNanos / INITIAL_TIMEOUT_NANOS);
      timeoutNanos = Math.min(Math.max(downloadNanos, minNanos), INITIAL_TIMEOUT_NANOS);
    } else if (download != null) {
      downloadNanos += FailureDetector.TICK_NANOS;
    }
    if (request != null && waitNanos > timeoutNanos) {
      timedOut = !awaitsSpace;
      finish(Result.FAILED);
    } else if (request != null && awaitsSpace && !finished) {
      sendIfSpaceRemains(request);
      if (awaitsSpace && download != null && !snapshotClosed && isPinnedWaitOver()) {
        // The transfer fails, and so starts again, after the timeout or once the source refuses the
        // request.
        closeSnapshot();
        waitNanos = 0;
      }
    }
  }

  private boolean isPinnedWaitOver() {
    return waitNanos > MAX_PINNED_WAIT_NANOS
        || waitNanos > Math.max(MIN_PINNED_WAIT_NANOS, downloadNanos - waitNanos);
  }

  private void closeSnapshot() {
    snapshotClosed = true;
    node.transport().send(sourceId, log.getGroupId(), new CloseSnapshot(nonce));
  }

  /**
   * Fails the transfer if the source may have restarted, because its log may now be older. A
   * download continues: only the boot that pinned the snapshot can answer with a page.
   */
  void onSessionChange(int peerId) {
    if (peerId != sourceId || finished) {
      return;
    }
    sourceMayHaveRestarted = true;
    if (download == null) {
      finish(Result.FAILED);
    } else if (request != null) {
      sendRequest(request);
    }
  }

  void handleReply(TransferReply reply) {
    TransferRequest answered = request;
    if (finished || answered == null || reply.nonce() != nonce) {
      return;
    }
    if (reply instanceof SnapshotPage page
        && !answered.equals(new FetchPage(nonce, page.pageIndex()))) {
      // A repeated request was answered twice.
      return;
    }
    request = null;
    stepStartNanos = node.loop().nanoTime();
    if (answered instanceof FetchLog fetch) {
      handleLogReply(fetch.previous(), reply);
    } else if (reply instanceof SnapshotHeader received) {
      startInstallation(received);
    } else if (reply instanceof SnapshotPage page) {
      sourceMayHaveRestarted = false;
      node.pressure().getCatchUpQuota().addPageBytes(page.page().length);
      remainingSnapshotBytes = page.remainingDiskBytes();
      requireNonNull(download).addPage(page.page());
    } else {
      finish(answered instanceof OpenSnapshot ? Result.REFUSED : Result.FAILED);
    }
  }

  private void fetchAfter(LogPosition previous) {
    if (log.getLastPosition().isAtLeast(target)) {
      log.whenDurable(unlessFinished(() -> finish(Result.COMPLETED)));
    } else {
      sendRequest(new FetchLog(nonce, previous, node.pressure().getCatchUpQuota().isDiskFull()));
    }
  }

  private void handleLogReply(LogPosition previous, TransferReply reply) {
    if (reply instanceof LogBatch batch) {
      if (batch.entries().isEmpty()) {
        // A new leader truncated the source's log below the target.
        finish(Result.FAILED);
      } else if (!reserveSpace(batch)) {
        fetchAfter(previous);
      } else if (log.merge(batch.entries(), driver.getAppliedIndex())) {
        node.pressure().getCatchUpQuota().addBytes(EntryCache.sumSizeBytes(batch.entries()));
        LogPosition matched = log.getPosition(previous.index() + batch.entries().size());
        adoptLastTerm();
        log.advanceCommitIndex(Math.min(batch.commitIndex(), matched.index()));
        log.whenDurable(unlessFinished(() -> fetchAfter(matched)));
        driver.applyCommitted();
      } else {
        boolean contradictsCommit = batch.entries().stream().anyMatch(this::contradictsCommit);
        finish(contradictsCommit ? Result.DIVERGED : Result.STATE_IN_DOUBT);
      }
    } else if (reply instanceof LogMismatch mismatch) {
      LogPosition candidate = log.findPossibleMatch(mismatch.hint());
      if (candidate == null) {
        finish(Result.DIVERGED);
      } else {
        fetchAfter(candidate);
      }
    } else {
      requestSnapshot();
    }
  }

  private boolean reserveSpace(LogBatch batch) {
    long sizeBytes = EntryCache.sumSizeBytes(batch.entries());
    boolean reserved =
        node.pressure()
            .getCatchUpQuota()
            .tryReserve(log.getGroupId(), sizeBytes, batch.backlogBytes());
    refusedBatchBytes = reserved ? 0 : sizeBytes;
    refusedBacklogBytes = batch.backlogBytes();
    return reserved;
  }

  private boolean contradictsCommit(LogEntry entry) {
    return entry.index() >= log.getBaseIndex()
        && entry.index() <= log.getCommitIndex()
        && entry.term() != log.getTerm(entry.index());
  }

  private void startInstallation(SnapshotHeader received) {
    if (log.getCommitHistory().contradicts(received.history())) {
      finish(Result.DIVERGED);
      return;
    }
    if (received.stateIndex() < driver.getMinStateIndex()) {
      // This replica cannot continue from that state. The source will apply more entries.
      finish(Result.FAILED);
      return;
    }
    if (!received.hashRange().lowerEndpoint().equals(driver.getHashRange().lowerEndpoint())
        || !driver.getHashRange().encloses(received.hashRange())) {
      // Only replicas of two histories, after an undeclared restore, can disagree on a range.
      finish(Result.FAILED);
      return;
    }
    if (received.minStateIndex() > driver.getRangeIndex()
        && driver.applyLoggedSplit(received.split())) {
      finish(Result.FAILED);
      return;
    }
    LOG.info(
        received.resumed()
            ? "Shard {} resumes its copy with a snapshot at index {} from node {}"
            : "Shard {} installs a snapshot at index {} from node {}",
        log.getGroupId(),
        received.stateIndex(),
        sourceId);
    driver.invalidateState();
    log.saveMarker(log.getMarkerIndex(), State.INSTALLING);
    log.whenDurable(
        unlessFinished(
            () -> {
              // The state machine may have applied a queued split during the fsync.
              if (received.stateIndex() < driver.getMinStateIndex()) {
                finish(Result.FAILED);
                return;
              }
              // Space is checked only after the old state is discarded, which may free enough.
              remainingSnapshotBytes = received.estimatedDiskBytes();
              download =
                  new PageDownload(
                      driver.installSnapshot(sourceId, received.resumed()),
                      received.stateIndex(),
                      pageIndex -> sendRequest(new FetchPage(nonce, pageIndex)),
                      unlessFinished(() -> completeInstallation(received)),
                      () -> finish(Result.FAILED));
              download.start();
            }));
  }

  private void completeInstallation(SnapshotHeader installed) {
    download = null;
    downloadNanos = 0;
    remainingSnapshotBytes = 0;
    log.setSplitPosition(installed.split());
    LogPosition marker = installed.marker();
    boolean continuesSnapshot = log.contains(marker) || marker.index() < log.getMarkerIndex();
    if (continuesSnapshot && !log.getMembership().equals(Membership.NONE)) {
      // The entries above the marker may have been acknowledged, so they must stay.
      log.saveMarker(Math.max(marker.index(), log.getMarkerIndex()), State.COMPLETE);
    } else {
      log.reset(marker, installed.configuration(), installed.history(), State.COMPLETE);
      adoptLastTerm();
    }
    driver.start();
    driver.applyCommitted();
    if (sourceMayHaveRestarted) {
      finish(Result.FAILED);
    } else {
      fetchAfter(log.getLastPosition());
    }
  }

  /** Keeps the current term at or above the term of every entry, with its vote spent. */
  private void adoptLastTerm() {
    long lastTerm = log.getLastPosition().term();
    if (lastTerm > log.getCurrentTerm()) {
      log.saveTerm(lastTerm, node.nodeId());
    }
  }

  private void sendRequest(TransferRequest next) {
    request = next;
    snapshotClosed = false;
    waitNanos = 0;
    sendIfSpaceRemains(next);
  }

  private void sendIfSpaceRemains(TransferRequest next) {
    CatchUpQuota quota = node.pressure().getCatchUpQuota();
    awaitsSpace =
        next instanceof FetchLog
            ? !quota.tryReserve(log.getGroupId(), refusedBatchBytes, refusedBacklogBytes)
            : !quota.tryReservePage(log.getGroupId(), remainingSnapshotBytes);
    if (!awaitsSpace) {
      waitNanos = 0;
      node.transport().send(sourceId, log.getGroupId(), next);
    }
  }

  private Runnable unlessFinished(Runnable step) {
    return () -> {
      if (!finished) {
        step.run();
      }
    };
  }

  private void finish(Result result) {
    if (!finished) {
      cancel();
      callback.accept(result);
    }
  }
}
