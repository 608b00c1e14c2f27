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
import io.epochstream.shard.ShardReplica;
import io.epochstream.shard.store.RowRepair;
import io.epochstream.shard.store.ShardRow;
import io.epochstream.storage.KeyValueStore;
import io.epochstream.storage.Scrubber;
import io.epochstream.storage.Scrubber.DamagedRow;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces this node's damaged rows with the records of other replicas, and answers their requests.
 * A replica keeps serving meanwhile. If a reader needs a row that neither a replica nor the backup
 * has, the node stops, so that its next start quarantines the files for a rebuild. Owned by the
 * shard loop.
 */
final class RowRepairer {
  private static final Logger LOG = LoggerFactory.getLogger(RowRepairer.class);

  /** The pause after a sweep over the damaged rows doubles within these bounds, until a repair. */
  private static final long MIN_PAUSE_NANOS = 50_000_000;

  private static final long MAX_PAUSE_NANOS = 2_000_000_000;

  /** A peer may have to read a whole stream to find an attempt. */
  private static final long REQUEST_TIMEOUT_NANOS = 10_000_000_000L;

  private final ControlContext context;
  private final LocalReplicas replicas;
  private final KeyValueStore store;
  private final BlockingExecutor executor;
  private final Scrubber scrubber;

  private final BackupRowRepairer backupRepairer;

  /** By shard id, the shard's stored row after the current sweep listed its damaged rows. */
  private final Map<Integer, ShardRow> storedShards = new HashMap<>();

  /** By shard id, the rows of the current sweep that no replica has. */
  private final ListMultimap<Integer, DamagedRow> unreplicatedRows =
      MultimapBuilder.treeKeys().arrayListValues().build();

  private boolean sweeping;
  private long pauseNanos = MIN_PAUSE_NANOS;
  private long dueNanos;
  private long repairedRowCount;

  RowRepairer(
      ControlContext context,
      LocalReplicas replicas,
      NodeEnvironment environment,
      Scrubber scrubber,
      NodeBackup backup) {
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
    return repairedRowCount + backupRepairer.getRepairedRowCount();
  }

  /** Must be called several times a second. */
  void runTick() {
    if (scrubber.getDamagedRowCount() == 0) {
      pauseNanos = MIN_PAUSE_NANOS;
    } else if (!sweeping && context.loop().nanoTime() - dueNanos >= 0) {
      sweeping = true;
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
      if (status != null && status.role() != GroupStatus.Role.RECOVERING) {
        new Repair(row, status, () -> context.loop().execute(() -> repairNextRow(rows)))
            .askNextPeer();
        return;
      }
    }
    for (int shardId : unreplicatedRows.keySet()) {
      backupRepairer.startRepair(
          requireNonNull(storedShards.get(shardId)), unreplicatedRows.get(shardId));
    }
    unreplicatedRows.clear();
    sweeping = false;
    dueNanos = context.loop().nanoTime() + pauseNanos;
    pauseNanos = Math.min(MAX_PAUSE_NANOS, 2 * pauseNanos);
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
      callback.accept(new ControlMessage.Unavailable("the replica may have another history"));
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

  /** One attempt to repair a row, which asks each other member in turn. */
  private final class Repair {
    private final DamagedRow row;
    private final GroupStatus status;
    private final Runnable callback;
    private final ArrayDeque<Integer> peerIds = new ArrayDeque<>();

    /** Whether a peer that was asked may have the row's records later. */
    private boolean mayBeRepairable;

    Repair(DamagedRow row, GroupStatus status, Runnable callback) {
      this.row = row;
      this.status = status;
      this.callback = callback;
      if (status.takesPartInRaft()) {
        peerIds.addAll(status.membership().without(context.nodeId()).getMembers());
      }
    }

    void askNextPeer() {
      Integer peerId = peerIds.poll();
      if (peerId != null) {
        askPeer(peerId, List.of());
      } else if (!mayBeRepairable && status.takesPartInRaft() && backupRepairer.mayHaveRow(row)) {
        unreplicatedRows.put(status.shardId(), row);
        callback.run();
      } else if (mayBeRepairable || !row.isRequested()) {
        callback.run();
      } else {
        executor.submit(
            () -> {
              throw row.cause();
            },
            unused -> {});
      }
    }

    private void askPeer(int peerId, List<Long> attemptNumbers) {
      HostAndPort address = context.map().findAddress(peerId);
      if (address == null || !context.replication().getPeers().isPeerAlive(peerId)) {
        handleReply(peerId, new ControlMessage.Unavailable("the node is unreachable"), false);
        return;
      }
      long minIndex = requireNonNull(storedShards.get(status.shardId())).appliedIndex();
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
                          peerId, status.shardId(), status.term(), request, null),
                      REQUEST_TIMEOUT_NANOS,
                      reply -> handleReply(peerId, reply, attemptNumbers.isEmpty())));
    }

    private void handleReply(int peerId, ControlMessage message, boolean isFirstRequest) {
      if (!(message instanceof ControlMessage.RepairedRow repaired)) {
        mayBeRepairable |= !(message instanceof ControlMessage.Refused);
        askNextPeer();
        return;
      }
      RowRepair.Reply reply =
          MetadataCodec.decodeValue(repaired.encodedReply(), RowRepair.Reply.class);
      mayBeRepairable |= reply.status() != RowRepair.Status.DAMAGED;
      if (reply.status() == RowRepair.Status.NEEDS_CHUNK_ENDS && isFirstRequest) {
        askPeer(peerId, reply.attemptNumbers());
      } else if (reply.status() == RowRepair.Status.COMPLETE) {
        replaceRow(peerId, reply);
      } else if (reply.status() == RowRepair.Status.SUFFIX) {
        replaceAfterWrite(peerId, reply);
      } else {
        askNextPeer();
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
