package io.epochstream.replication.recovery;

import io.epochstream.replication.group.Configuration;
import io.epochstream.replication.group.LogLoss;
import io.epochstream.replication.group.LogPosition;
import io.epochstream.replication.group.Membership;
import io.epochstream.replication.group.ReplicatedStateMachine.SnapshotReader;
import io.epochstream.replication.group.RestoredLog;
import io.epochstream.replication.log.ReplicaLog;
import io.epochstream.replication.log.StateMachineDriver;
import io.epochstream.replication.peer.PeerMessage;
import io.epochstream.replication.peer.PeerMessage.CloseSnapshot;
import io.epochstream.replication.peer.PeerMessage.FetchLog;
import io.epochstream.replication.peer.PeerMessage.FetchPage;
import io.epochstream.replication.peer.PeerMessage.LogBatch;
import io.epochstream.replication.peer.PeerMessage.LogMismatch;
import io.epochstream.replication.peer.PeerMessage.OpenSnapshot;
import io.epochstream.replication.peer.PeerMessage.Probe;
import io.epochstream.replication.peer.PeerMessage.ProbeReply;
import io.epochstream.replication.peer.PeerMessage.SnapshotHeader;
import io.epochstream.replication.peer.PeerMessage.SnapshotPage;
import io.epochstream.replication.peer.PeerMessage.TransferReply;
import io.epochstream.replication.peer.PeerMessage.TransferRequest;
import io.epochstream.replication.peer.PeerMessage.Unavailable;
import io.epochstream.replication.raft.NodeContext;
import io.epochstream.storage.wal.SnapshotMarker;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Answers probes, and serves the log and snapshots of one replica, in every role. */
public final class TransferSource {
  private final NodeContext node;
  private final ReplicaLog log;
  private final StateMachineDriver driver;
  private final Map<Integer, PinnedSnapshot> snapshotsByPeer = new TreeMap<>();
  private final StateVerifier verifier;

  /** By peer, the latest transfer that asked for the log. Its replica then has a state. */
  private final Map<Integer, Long> logNoncesByPeer = new TreeMap<>();

  public TransferSource(NodeContext node, ReplicaLog log, StateMachineDriver driver) {
    this.node = node;
    this.log = log;
    this.driver = driver;
    verifier = new StateVerifier(node.loop(), driver);
  }

  /** A restored replica reports only the commits and the log end from before the restore. */
  static ProbeReply answerProbe(
      NodeContext node, Probe probe, ReplicaLog log, boolean hasState, boolean leading) {
    RestoredLog restored = node.lostLog().findRestoredLog(log.getGroupId());
    return new ProbeReply(
        probe.nonce(),
        log.getCurrentTerm(),
        log.getLastPosition(),
        restored == null
            ? log.getCommitIndex()
            : Math.min(restored.provenIndex(), log.getLastIndex()),
        log.getConfiguration(),
        log.getQuorum().committed(),
        hasState,
        leading,
        listReferredIds(node, log),
        restored == null
            ? node.lostLog().getLoss(log.getGroupId())
            : new LogLoss(LogLoss.Cause.RESTORED, restored.end()));
  }

  private static List<Integer> listReferredIds(NodeContext node, ReplicaLog log) {
    List<Integer> voterIds = node.publishedVoters().apply(log.getGroupId()).nodeIds();
    return log.getMembership().equals(Membership.NONE) && !voterIds.contains(node.nodeId())
        ? voterIds
        : List.of();
  }

  /**
   * Answers from the stored log, which is empty for an unknown group. A log can outlive its
   * replica, for example beside an old store, and recovering peers would otherwise wait for it
   * forever.
   */
  public static void answerWithoutReplica(
      NodeContext node,
      int groupId,
      int peerId,
      TransferRequest request,
      BooleanSupplier hasReplica) {
    ReplicaLog log = new ReplicaLog(node.wal(), groupId);
    if (request instanceof Probe probe) {
      SnapshotMarker marker = node.wal().getSnapshotMarker(groupId);
      log.loadMemberships(
          marker.index(),
          () -> hasReplica.getAsBoolean() || !marker.equals(node.wal().getSnapshotMarker(groupId)),
          () ->
              node.transport().send(peerId, groupId, answerProbe(node, probe, log, false, false)));
    } else if (request instanceof FetchLog fetch) {
      serveLog(node, log, peerId, fetch);
    } else {
      node.transport().send(peerId, groupId, new Unavailable(request.nonce()));
    }
  }

  public void handleRequest(int peerId, TransferRequest request, boolean leading) {
    PinnedSnapshot snapshot = snapshotsByPeer.get(peerId);
    if (request instanceof Probe probe) {
      if (snapshot != null && !snapshot.exhausted) {
        // A peer sends no probe during a transfer, so it has restarted or abandoned this one.
        closeSnapshot(peerId);
      }
      // A learner copies from the first peer that answers, and a stalled disk serves no page.
      if (!node.isDiskStalled() || log.getMembership().voters().contains(peerId)) {
        send(peerId, answerProbe(node, probe, log, driver.hasState(), leading));
      }
    } else if (request instanceof FetchLog fetch) {
      logNoncesByPeer.put(peerId, fetch.nonce());
      serveLog(node, log, peerId, fetch);
    } else if (request instanceof OpenSnapshot open) {
      openSnapshot(peerId, open, leading);
    } else if (request instanceof CloseSnapshot) {
      if (snapshot != null && snapshot.nonce == request.nonce()) {
        closeSnapshot(peerId);
      }
    } else if (request instanceof FetchPage fetch) {
      if (snapshot != null && snapshot.nonce == fetch.nonce()) {
        snapshot.servePage(fetch.pageIndex());
      } else {
        send(peerId, new Unavailable(fetch.nonce()));
      }
    }
  }

  /** Returns the lowest index that the receiver of a snapshot will ask for the successors of. */
  public long getPinnedIndex() {
    return snapshotsByPeer.values().stream()
        .mapToLong(snapshot -> snapshot.markerIndex)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  public void closeIdleSnapshots() {
    verifier.closeIfIdle(!snapshotsByPeer.isEmpty());
    for (PinnedSnapshot snapshot : List.copyOf(snapshotsByPeer.values())) {
      long nowNanos = node.loop().nanoTime();
      if (node.transport().isAlive(snapshot.peerId)) {
        snapshot.lastAliveNanos = nowNanos;
      }
      // A receiver waits at most INITIAL_TIMEOUT_NANOS for an unreachable source.
      long timeoutNanos =
          nowNanos - snapshot.lastAliveNanos > StateTransfer.INITIAL_TIMEOUT_NANOS
              ? StateTransfer.INITIAL_TIMEOUT_NANOS
              : snapshot.idleTimeoutNanos;
      if (nowNanos - snapshot.lastUseNanos > timeoutNanos) {
        closeSnapshot(snapshot.peerId);
      }
    }
  }

  private void closeSnapshot(int peerId) {
    PinnedSnapshot snapshot = snapshotsByPeer.remove(peerId);
    if (snapshot == null) {
      return;
    }
    if (snapshot.idleReader != null) {
      snapshot.idleReader.close();
    } else if (!snapshot.exhausted) {
      // The operation in progress will send no reply.
      send(peerId, new Unavailable(snapshot.nonce));
    }
  }

  public void close() {
    List.copyOf(snapshotsByPeer.keySet()).forEach(this::closeSnapshot);
    verifier.close();
  }

  private static void serveLog(NodeContext node, ReplicaLog log, int peerId, FetchLog fetch) {
    long commitIndex = log.getCommitIndex();
    if (!log.contains(fetch.previous())) {
      LogPosition hint = log.findPossibleMatch(fetch.previous());
      node.transport()
          .send(
              peerId,
              log.getGroupId(),
              hint == null ? new Unavailable(fetch.nonce()) : new LogMismatch(fetch.nonce(), hint));
    } else if (fetch.previous().index() == log.getLastIndex()) {
      node.transport()
          .send(peerId, log.getGroupId(), new LogBatch(fetch.nonce(), commitIndex, List.of(), 0));
    } else {
      node.throttle()
          .readEntries(
              log,
              fetch.previous().index() + 1,
              entries -> {
                long nextIndex = fetch.previous().index() + 1 + entries.size();
                long backlogBytes =
                    log.measureBacklog(nextIndex, log.getLastIndex(), fetch.diskFull());
                node.transport()
                    .send(
                        peerId,
                        log.getGroupId(),
                        new LogBatch(fetch.nonce(), commitIndex, entries, backlogBytes));
              });
    }
  }

  private void openSnapshot(int peerId, OpenSnapshot request, boolean leading) {
    long nonce = request.nonce();
    closeSnapshot(peerId);
    if (!driver.hasState()) {
      send(peerId, new Unavailable(nonce));
      return;
    }
    PinnedSnapshot snapshot = new PinnedSnapshot(peerId, nonce, request.idleTimeoutNanos());
    snapshotsByPeer.put(peerId, snapshot);
    if (leading || !Long.valueOf(nonce).equals(logNoncesByPeer.get(peerId))) {
      sendHeader(snapshot, request.position());
      return;
    }
    // The header makes the peer discard its rows, which may be the last intact copies.
    verifier.whenVerified(
        () -> {
          if (!snapshot.equals(snapshotsByPeer.get(peerId))) {
            return;
          } else if (!driver.hasState()) {
            closeSnapshot(peerId);
            return;
          }
          // The log's marker may have advanced meanwhile.
          PinnedSnapshot current = new PinnedSnapshot(peerId, nonce, request.idleTimeoutNanos());
          snapshotsByPeer.put(peerId, current);
          sendHeader(current, request.position());
        });
  }

  private void sendHeader(PinnedSnapshot snapshot, byte[] position) {
    LogPosition marker = log.getPosition(snapshot.markerIndex);
    Configuration configuration = log.getConfigurationAt(snapshot.markerIndex);
    driver.openCopy(
        position,
        reader ->
            snapshot.sendReply(
                reader,
                new SnapshotHeader(
                    snapshot.nonce,
                    reader.getIndex(),
                    driver.getRangeIndex(),
                    reader.getEstimatedDiskBytes(),
                    driver.getHashRange(),
                    log.getSplitPosition(),
                    marker,
                    configuration,
                    log.getCommitHistory(),
                    reader.isResumed())));
  }

  private void send(int peerId, PeerMessage message) {
    node.transport().send(peerId, log.getGroupId(), message);
  }

  /** Outlives a session, so that its receiver can continue after an interruption. */
  private final class PinnedSnapshot {
    final int peerId;
    final long nonce;
    final long idleTimeoutNanos;
    final long markerIndex = driver.getCheckpointableIndex();
    long lastUseNanos = node.loop().nanoTime();
    long lastAliveNanos = lastUseNanos;

    /** The snapshot reader, or null while an operation owns it and after the last page. */
    @Nullable SnapshotReader idleReader;

    boolean exhausted;

    /** The latest page, which a receiver requests again if a session ended without it. */
    @Nullable SnapshotPage latestPage;

    PinnedSnapshot(int peerId, long nonce, long idleTimeoutNanos) {
      this.peerId = peerId;
      this.nonce = nonce;
      this.idleTimeoutNanos = idleTimeoutNanos;
    }

    void servePage(long pageIndex) {
      lastUseNanos = node.loop().nanoTime();
      if (latestPage != null && latestPage.pageIndex() == pageIndex) {
        send(peerId, latestPage);
      } else if (idleReader != null) {
        readPage(idleReader, pageIndex);
      }
    }

    private void readPage(SnapshotReader reader, long pageIndex) {
      idleReader = null;
      reader.readPage(
          page -> {
            SnapshotPage reply =
                new SnapshotPage(nonce, pageIndex, reader.getEstimatedDiskBytes(), page);
            if (page.length == 0) {
              // The log stays pinned until the idle timeout, while the peer flushes its store.
              exhausted = true;
              latestPage = reply;
              reader.close();
              send(peerId, reply);
            } else {
              node.throttle()
                  .submitPage(
                      page.length,
                      () -> {
                        latestPage = reply;
                        sendReply(reader, reply);
                      });
            }
          });
    }

    void sendReply(SnapshotReader reader, TransferReply reply) {
      if (snapshotsByPeer.get(peerId) == this) {
        idleReader = reader;
        send(peerId, reply);
      } else {
        reader.close();
      }
    }
  }
}
