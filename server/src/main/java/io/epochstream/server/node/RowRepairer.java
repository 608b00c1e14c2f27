package io.epochstream.server.node;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.net.HostAndPort;
import io.epochstream.controller.ControlContext;
import io.epochstream.controller.metadata.MetadataCodec;
import io.epochstream.controller.network.ControlMessage;
import io.epochstream.protocol.ShardRoute;
import io.epochstream.replication.group.CommitHistory;
import io.epochstream.replication.group.GroupStatus;
import io.epochstream.replication.replica.GroupReplacer;
import io.epochstream.runtime.BlockingExecutor;
import io.epochstream.server.salvage.SalvageRunner;
import io.epochstream.shard.ShardReplica;
import io.epochstream.shard.store.RowRepair;
import io.epochstream.shard.store.ShardRow;
import io.epochstream.storage.DamagedBlockException;
import io.epochstream.storage.KeyValueStore;
import io.epochstream.storage.Scrubber;
import io.epochstream.storage.Scrubber.DamagedRow;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces this node's damaged rows with the records of other replicas, and answers their requests.
 * A replica keeps serving meanwhile. Reads fail at a row that no replica, backup or local log has.
 * If a copy needs such a row, the node stops, so that its next start quarantines the files for a
 * rebuild. Owned by the shard loop.
 */
final class RowRepairer {
  private static final Logger LOG = LoggerFactory.getLogger(RowRepairer.class);

  /** The pause after a sweep over the damaged rows doubles within these bounds, until a repair. */
  private static final long MIN_PAUSE_NANOS = 50_000_000;

  private static final long MAX_PAUSE_NANOS = 2_000_000_000;

  /** A peer may have to read a whole stream to find an attempt. */
  private static final long REQUEST_TIMEOUT_NANOS = 10_000_000_000L;

  /** How long a blocked copy waits for a peer outside this node's term. Exceeds an election. */
  private static final long STALE_PEER_TIMEOUT_NANOS = 10_000_000_000L;

  private final ControlContext context;
  private final LocalReplicas replicas;
  private final KeyValueStore store;
  private final BlockingExecutor executor;
  private final Scrubber scrubber;

  private final BackupRowRepairer backupRepairer;
  private final LogRowRepairer logRepairer;

  /** By shard id, the shard's stored row after the current sweep listed its damaged rows. */
  private final Map<Integer, ShardRow> storedShards = new HashMap<>();

  /** By shard id, the rows of the current sweep that no replica has. */
  private final ListMultimap<Integer, DamagedRow> unreplicatedRows =
      MultimapBuilder.treeKeys().arrayListValues().build();

  /** By shard id, the rows of the current sweep that the backup lacks too. */
  private final ListMultimap<Integer, DamagedRow> loggedRows =
      MultimapBuilder.treeKeys().arrayListValues().build();

  /** The sealed replicas whose intact rows no other node needs any longer. */
  private final Set<Integer> releasedGroupIds = new HashSet<>();

  /** By the key of a row that blocks a copy, the time since which only stale peers may get it. */
  private final Map<ByteBuffer, Long> staleSinceNanos = new HashMap<>();

  private final List<Runnable> sweepListeners = new ArrayList<>();

  /** The number of {@link #sweepListeners} that the end of the current sweep runs. */
  private int dueListenerCount;

  /** The damage that stops the node once the current sweep has repaired all other rows. */
  private @Nullable DamagedBlockException stopCause;

  private boolean sweeping;
  private long pauseNanos = MIN_PAUSE_NANOS;
  private long dueNanos;
  private long repairedRowCount;

  RowRepairer(
      ControlContext context,
      LocalReplicas replicas,
      NodeEnvironment environment,
      Scrubber scrubber,
      NodeBackup backup,
      SalvageRunner salvages) {
    logRepairer = new LogRowRepairer(context, environment, scrubber, salvages);
    backupRepairer = new BackupRowRepairer(context, environment, scrubber, backup);
    this.context = context;
    this.replicas = replicas;
    this.scrubber = scrubber;
    store = environment.store();
    executor = environment.bulkReadExecutor();
    dueNanos = context.loop().nanoTime();
  }

  int getDamagedRowCount() {
    return scrubber.getDamagedRowCount();
  }

  long getRepairedRowCount() {
    return repairedRowCount
        + backupRepairer.getRepairedRowCount()
        + logRepairer.getRepairedRowCount();
  }

  /** Lets an irreparable row of the sealed replica {@code groupId} stop the node. */
  void allowQuarantine(int groupId) {
    releasedGroupIds.add(groupId);
  }

  /** Runs {@code listener} once the running peers have answered for all rows that are now known. */
  void runAfterSweep(Runnable listener) {
    sweepListeners.add(listener);
    dueNanos = context.loop().nanoTime();
  }

  private void runListeners(int count) {
    List<Runnable> due = List.copyOf(sweepListeners.subList(0, count));
    sweepListeners.subList(0, count).clear();
    due.forEach(Runnable::run);
  }

  /** Must be called several times a second. */
  void runTick() {
    if (sweeping) {
      return;
    }
    if (scrubber.getDamagedRowCount() == 0) {
      pauseNanos = MIN_PAUSE_NANOS;
      staleSinceNanos.clear();
      if (!sweepListeners.isEmpty()) {
        runListeners(sweepListeners.size());
      }
    } else if (context.loop().nanoTime() - dueNanos >= 0) {
      sweeping = true;
      dueListenerCount = sweepListeners.size();
      executor.submit(
          () -> Map.entry(scrubber.listDamagedRows(), ShardRow.readAll(store)),
          found -> {
            storedShards.clear();
            found.getValue().stream()
                .filter(shard -> shard.appliedIndex() > 0)
                .forEach(shard -> storedShards.put(shard.route().id(), shard));
            repairNextRow(found.getKey().iterator());
          });
    }
  }

  private void repairNextRow(Iterator<DamagedRow> rows) {
    while (rows.hasNext()) {
      DamagedRow row = rows.next();
      GroupStatus status = findStatus(RowRepair.getHash(row.key()));
      if (status != null) {
        new Repair(row, status, () -> context.loop().execute(() -> repairNextRow(rows)))
            .askNextPeer();
        return;
      }
    }
    DamagedBlockException cause = stopCause;
    if (cause != null) {
      executor.submit(
          () -> {
            throw cause;
          },
          unused -> {});
      return;
    }
    for (int shardId : loggedRows.keySet()) {
      logRepairer.startRepair(
          requireNonNull(storedShards.get(shardId)).route(), loggedRows.get(shardId));
    }
    loggedRows.clear();
    for (int shardId : unreplicatedRows.keySet()) {
      backupRepairer.startRepair(
          requireNonNull(storedShards.get(shardId)), unreplicatedRows.get(shardId));
    }
    unreplicatedRows.clear();
    sweeping = false;
    dueNanos = context.loop().nanoTime() + pauseNanos;
    pauseNanos = Math.min(MAX_PAUSE_NANOS, 2 * pauseNanos);
    runListeners(dueListenerCount);
  }

  private @Nullable GroupStatus findStatus(long hash) {
    for (GroupStatus status : context.replication().getGroupStatuses()) {
      ShardReplica shard = replicas.findShard(status.shardId());
      if (shard != null
          && shard.getRoute().containsHash(hash)
          && storedShards.containsKey(status.shardId())) {
        return status;
      }
    }
    return null;
  }

  void answerRequest(ControlMessage.RepairRow message, Consumer<ControlMessage> callback) {
    RowRepair.Request request =
        MetadataCodec.decodeValue(message.encodedRequest(), RowRepair.Request.class);
    int groupId = selectGroupId(message, RowRepair.getHash(request.key()));
    ShardReplica shard = replicas.findShard(groupId);
    GroupStatus status = context.replication().getGroupStatus(groupId);
    GroupReplacer replacer = context.replication().getReplacer();
    if (shard == null
        || status == null
        || (replacer.isStarted(groupId) && !replacer.hasState(groupId))) {
      callback.accept(new ControlMessage.Refused("the node has no state of the shard"));
    } else if (!hasSameHistory(status, message)) {
      callback.accept(ControlMessage.RepairRow.OTHER_HISTORY);
    } else {
      ShardRoute route = shard.getRoute();
      executor.submit(
          () -> RowRepair.answerRequest(store, route, request),
          reply -> {
            if (reply.status() == RowRepair.Status.BEHIND) {
              requestWrite(groupId);
            }
            callback.accept(new ControlMessage.RepairedRow(MetadataCodec.encodeValue(reply)));
          });
    }
  }

  /** A salvage may also read the replica of a parent that has missed the split. */
  private int selectGroupId(ControlMessage.RepairRow message, long hash) {
    int groupId = message.groupId();
    ShardReplica owner =
        message.salvagedHistory() == null ? null : replicas.findShardWithHash(hash);
    int ownerId = owner == null ? groupId : owner.getRoute().id();
    return ownerId < groupId
            && context.map().findRebuiltGroupBetween(hash, ownerId, groupId) == null
        ? ownerId
        : groupId;
  }

  /**
   * Replicas that take part in the same term have one history. A child's terms start anew, so only
   * its indexes are comparable with those of its parent.
   */
  private boolean hasSameHistory(GroupStatus status, ControlMessage.RepairRow message) {
    CommitHistory salvaged = message.salvagedHistory();
    if (salvaged == null) {
      return status.takesPartInRaft() && status.term() == message.term();
    }
    int groupId = status.shardId();
    return !context.replication().getReplacer().hasDiverged(groupId)
        && (groupId == message.groupId()
            ? !context.replication().getLogs().getCommitHistory(groupId).contradicts(salvaged)
            : status.appliedIndex() <= salvaged.findLastPosition().index());
  }

  private void requestWrite(int shardId) {
    ShardReplica shard = replicas.findShard(shardId);
    GroupStatus status = context.replication().getGroupStatus(shardId);
    if (shard != null && status != null && status.takesPartInRaft()) {
      shard.writeCheckpoint(index -> {});
    }
  }

  /**
   * A request to one member.
   *
   * @param comparesHistory whether the member may be outside Raft, or behind. A row then counts
   *     only with all records that this node retains
   */
  private record PeerQuery(int peerId, boolean comparesHistory) {}

  /** One attempt to repair a row, which asks each other member in turn. */
  private final class Repair {
    private final DamagedRow row;
    private final GroupStatus status;
    private final Runnable callback;
    private final ArrayDeque<PeerQuery> queries = new ArrayDeque<>();

    /** Whether a peer that was asked may have the row's records later. */
    private boolean mayBeRepairable;

    /** Whether a peer was outside this node's term. */
    private boolean hasStalePeer;

    Repair(DamagedRow row, GroupStatus status, Runnable callback) {
      this.row = row;
      this.status = status;
      this.callback = callback;
      for (int peerId : status.membership().without(context.nodeId()).getMembers()) {
        queries.add(new PeerQuery(peerId, !status.takesPartInRaft()));
      }
    }

    void askNextPeer() {
      PeerQuery query = queries.poll();
      if (query != null) {
        askPeer(query, List.of());
        return;
      }
      if (mayBeRepairable) {
        staleSinceNanos.remove(ByteBuffer.wrap(row.key()));
      } else if (!hasStalePeer || hasStalePeerTimedOut()) {
        handleUnreplicatedRow();
      }
      callback.run();
    }

    /** A stale peer may itself wait for the copy that the row blocks. */
    private boolean hasStalePeerTimedOut() {
      if (!row.blocksCopy()) {
        return false;
      }
      long nowNanos = context.loop().nanoTime();
      long sinceNanos =
          staleSinceNanos.computeIfAbsent(ByteBuffer.wrap(row.key()), unused -> nowNanos);
      return nowNanos - sinceNanos >= STALE_PEER_TIMEOUT_NANOS;
    }

    private void handleUnreplicatedRow() {
      if (!status.takesPartInRaft()) {
        if (row.blocksCopy() && releasedGroupIds.contains(status.shardId())) {
          stopCause = row.cause();
        }
      } else if (backupRepairer.mayHaveRow(row)) {
        unreplicatedRows.put(status.shardId(), row);
      } else if (logRepairer.mayHaveRow(row)) {
        loggedRows.put(status.shardId(), row);
      } else if (row.blocksCopy()) {
        stopCause = row.cause();
      } else if (!backupRepairer.isDeferred(row) && !logRepairer.isDeferred(row)) {
        scrubber.markRowLost(row.key());
      }
    }

    private void askPeer(PeerQuery query, List<Long> attemptNumbers) {
      int peerId = query.peerId();
      HostAndPort address = context.map().findAddress(peerId);
      if (address == null || !context.replication().getPeers().isPeerAlive(peerId)) {
        // A rebuild does not wait for a lost node.
        mayBeRepairable |= status.takesPartInRaft();
        askNextPeer();
        return;
      }
      long minIndex =
          query.comparesHistory()
              ? 0
              : requireNonNull(storedShards.get(status.shardId())).appliedIndex();
      // The replica may have been deleted since the sweep found its status.
      if (context.replication().getGroupStatus(status.shardId()) == null) {
        callback.run();
        return;
      }
      CommitHistory history =
          query.comparesHistory()
              ? context.replication().getLogs().getCommitHistory(status.shardId())
              : null;
      executor.submit(
          () ->
              MetadataCodec.encodeValue(
                  RowRepair.createRequest(store, row.key(), attemptNumbers, minIndex)),
          request ->
              context
                  .client()
                  .sendRequest(
                      address,
                      new ControlMessage.RepairRow(
                          peerId,
                          status.shardId(),
                          history == null ? status.term() : -1,
                          request,
                          history),
                      REQUEST_TIMEOUT_NANOS,
                      reply -> handleReply(query, reply, attemptNumbers.isEmpty())));
    }

    private void handleReply(PeerQuery query, ControlMessage message, boolean isFirstRequest) {
      if (!(message instanceof ControlMessage.RepairedRow repaired)) {
        if (ControlMessage.RepairRow.isInconclusive(message)) {
          mayBeRepairable = true;
          dueListenerCount = 0;
        } else if (!(message instanceof ControlMessage.Refused)) {
          retryWithHistory(query);
        }
        askNextPeer();
        return;
      }
      RowRepair.Reply reply =
          MetadataCodec.decodeValue(repaired.encodedReply(), RowRepair.Reply.class);
      if (reply.status() == RowRepair.Status.NEEDS_CHUNK_ENDS && isFirstRequest) {
        askPeer(query, reply.attemptNumbers());
        return;
      }
      mayBeRepairable |= !query.comparesHistory() && reply.status() != RowRepair.Status.DAMAGED;
      if (reply.status() == RowRepair.Status.COMPLETE) {
        replaceRow(query.peerId(), reply);
      } else if (reply.status() == RowRepair.Status.SUFFIX && !query.comparesHistory()) {
        replaceAfterWrite(query.peerId(), reply);
      } else if (reply.status() == RowRepair.Status.SUFFIX) {
        executor.submit(
            () -> RowRepair.hasRetainedRecords(store, row.key(), reply),
            hasRecords -> {
              if (hasRecords) {
                replaceRow(query.peerId(), reply);
              } else {
                askNextPeer();
              }
            });
      } else {
        askNextPeer();
      }
    }

    /** A member that awaits a snapshot from this node never catches up before the repair. */
    private void retryWithHistory(PeerQuery query) {
      if (!query.comparesHistory()) {
        hasStalePeer = true;
        queries.add(new PeerQuery(query.peerId(), /* comparesHistory= */ true));
      }
    }

    /** The store must have the trim that explains the missing records, also after a crash. */
    private void replaceAfterWrite(int peerId, RowRepair.Reply reply) {
      ShardReplica shard = replicas.findShard(status.shardId());
      if (shard == null) {
        callback.run();
        return;
      }
      shard.writeCheckpoint(
          index -> {
            if (index >= reply.storedIndex()) {
              replaceRow(peerId, reply);
            } else {
              askNextPeer();
            }
          });
    }

    private void replaceRow(int peerId, RowRepair.Reply reply) {
      executor.submit(
          () -> scrubber.replaceRow(row.key(), reply.value()),
          isReplaced -> {
            if (isReplaced) {
              repairedRowCount++;
              pauseNanos = MIN_PAUSE_NANOS;
              LOG.info(
                  "Shard {} has repaired a damaged row from node {}", status.shardId(), peerId);
            }
            callback.run();
          });
    }
  }
}
