package io.epochstream.replication;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.net.HostAndPort;
import io.epochstream.protocol.Feature;
import io.epochstream.protocol.ShardLeader;
import io.epochstream.protocol.VersionRange;
import io.epochstream.replication.balance.LeadershipTransferScheduler;
import io.epochstream.replication.group.BootWitness;
import io.epochstream.replication.group.ChangeResult;
import io.epochstream.replication.group.CommittedVoters;
import io.epochstream.replication.group.Configuration;
import io.epochstream.replication.group.GroupStatus;
import io.epochstream.replication.group.LogPosition;
import io.epochstream.replication.group.LostLog;
import io.epochstream.replication.group.Membership;
import io.epochstream.replication.group.PlanVersion;
import io.epochstream.replication.group.Pressure;
import io.epochstream.replication.group.ReplicaGroup;
import io.epochstream.replication.group.ReplicatedStateMachine;
import io.epochstream.replication.group.ReplicationSettings;
import io.epochstream.replication.load.CpuTimes;
import io.epochstream.replication.load.LoopUtilization;
import io.epochstream.replication.load.StarvationDetector;
import io.epochstream.replication.log.CatchUpThrottle;
import io.epochstream.replication.log.GroupMetadata.State;
import io.epochstream.replication.log.ReplicaLog;
import io.epochstream.replication.peer.ArbiterExchange;
import io.epochstream.replication.peer.FailureDetector;
import io.epochstream.replication.peer.PeerMessage;
import io.epochstream.replication.peer.PeerTransport;
import io.epochstream.replication.peer.PressureExchange;
import io.epochstream.replication.peer.SlowNodeDetector;
import io.epochstream.replication.raft.Leadership;
import io.epochstream.replication.raft.NodeContext;
import io.epochstream.replication.recovery.TransferSource;
import io.epochstream.replication.replica.Checkpointer;
import io.epochstream.replication.replica.CommittedLog;
import io.epochstream.replication.replica.GroupReplacer;
import io.epochstream.replication.replica.Replica;
import io.epochstream.runtime.Cancellable;
import io.epochstream.runtime.Connection;
import io.epochstream.runtime.ConnectionHandler;
import io.epochstream.runtime.EventLoop;
import io.epochstream.runtime.Network;
import io.epochstream.storage.Mutation;
import io.epochstream.storage.wal.WriteAheadLog;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs all Raft groups of one node over one write-ahead log and one connection per peer. It is
 * constructed on the shard loop, and all calls and callbacks are on that loop.
 */
public final class ReplicationService {

  /** Below this utilization, the I/O loops have no delay that is worth a probe. */
  private static final int MIN_PROBED_PERCENT = 30;

  private static final int TICKS_PER_MAINTENANCE = 10;

  /** What a forced recovery of release 0.3.0 added to a term. */
  private static final long LEGACY_TERM_INCREMENT = 1 << 16;

  /** The shortest silence after which a leader with the default settings suspends a voter. */
  private static final long MAX_TICK_GAP_NANOS = 1_000_000_000;

  /** On an idle node, groups only send keepalives. An overdue heartbeat ends the idle period. */
  private static final int IDLE_TICKS_PER_GROUP_TICK = 5;

  private static final long HANDOVER_TIMEOUT_NANOS = 2_000_000_000L;

  /** A request has failed by then, whatever becomes of its entry. */
  private static final long RESIGNATION_TIMEOUT_NANOS = 5_000_000_000L;

  private final NodeContext node;
  private final Consumer<ShardLeader> leaderListener;
  private final Map<Integer, Replica> replicas = new TreeMap<>();
  private final Checkpointer checkpointer;
  private final LocalLogs logs;
  private final Peers peers;
  private final LoopUtilization utilization = new LoopUtilization();
  private final StarvationDetector starvation = new StarvationDetector();
  private final LeadershipTransferScheduler leadershipTransfers;
  private BiConsumer<Integer, Membership> membershipListener = (shardId, membership) -> {};
  private Consumer<Mutation> historyWriter = mutation -> {};
  private Supplier<Pressure> pressureSource = () -> Pressure.NONE;
  private IntFunction<CommittedVoters> publishedVoterSource = groupId -> CommittedVoters.NONE;
  private IntFunction<List<Integer>> publishedLearnerSource = groupId -> List.of();
  private IntFunction<String> machineNameSource = String::valueOf;
  private LongSupplier operationCountSource = () -> 0;
  private long previousOperationCount;
  private long lastTickNanos;

  /** The time until which the replicas may not know of a suspension during a pause of the loop. */
  private long catchUpDeadlineNanos;

  private Cancellable tickTimer;
  private long tickCount;

  private boolean shuttingDown;
  private volatile boolean isolated;
  private volatile boolean starvedUnlikePeers;

  /**
   * Starts the service with no groups.
   *
   * @param lostLog describes the log that {@code wal} has replaced, if any
   * @param storeFlusher flushes the key-value store off the loop, then runs its argument on the
   *     loop
   * @param replicationFactor the usual number of voters. A group never has fewer than one less
   * @param addresses returns the address of a node id, or null if it is not yet known
   * @param leaderListener receives each change of a local group's known leader. It names this node
   *     only after {@link ReplicatedStateMachine#onLeadershipGained}
   */
  public ReplicationService(
      EventLoop loop,
      Network network,
      WriteAheadLog wal,
      LostLog lostLog,
      BootWitness witness,
      Consumer<Runnable> storeFlusher,
      String clusterId,
      int localNodeId,
      int replicationFactor,
      IntFunction<@Nullable HostAndPort> addresses,
      ReplicationSettings settings,
      Consumer<ShardLeader> leaderListener) {
    checkArgument(localNodeId > 0, "localNodeId %s is not positive", localNodeId);
    this.leaderListener = leaderListener;
    PeerTransport transport =
        new PeerTransport(
            loop,
            network,
            clusterId,
            localNodeId,
            addresses,
            settings.failureTimeout(),
            witness,
            new Dispatcher());
    node =
        new NodeContext(
            localNodeId,
            replicationFactor,
            loop,
            wal,
            transport,
            new CatchUpThrottle(
                loop,
                settings.catchUpBytesPerSecond(),
                settings.idleCopyBytesPerSecond(),
                wal::getSyncDelayNanos),
            new PressureExchange(localNodeId, loop, transport),
            new SlowNodeDetector(loop, transport, starvation, settings.balanceWindow()),
            groupId -> publishedVoterSource.apply(groupId),
            groupId -> publishedLearnerSource.apply(groupId),
            new HashMap<>(),
            lostLog,
            witness,
            new ArbiterExchange(localNodeId, loop, transport),
            nodeId -> machineNameSource.apply(nodeId),
            settings);
    lastTickNanos = loop.nanoTime();
    catchUpDeadlineNanos = lastTickNanos;

    logs = new LocalLogs(node, replicas);
    peers = new Peers(node);
    checkpointer = new Checkpointer(node, storeFlusher, replicas);
    utilization.addSource(loop::getBusyNanos);
    leadershipTransfers = new LeadershipTransferScheduler(node, replicas, utilization);
    tickTimer = loop.schedule(FailureDetector.TICK_NANOS, this::runTick);
  }

  /**
   * Keeps this node's heartbeats flowing while the shard loop is busy.
   *
   * @param watchdogLoop a loop with no other work, whose clock is that of the shard loop
   * @param watchdogNetwork opens connections that belong to {@code watchdogLoop}
   */
  public void startWatchdog(EventLoop watchdogLoop, Network watchdogNetwork) {
    node.transport().startWatchdog(watchdogLoop, watchdogNetwork, starvation::readTimes);
  }

  /**
   * Sets the writer of each group's {@code AppliedHistory}, before any group starts. It must apply
   * its argument to the store in order with the writes of the state machines.
   */
  public void setHistoryWriter(Consumer<Mutation> writer) {
    historyWriter = writer;
  }

  /**
   * Sets the feature levels at which this node can run. It refuses a peer that has none of them.
   */
  public void setFeatureLevels(VersionRange levels) {
    node.transport().setFeatureLevels(levels);
    if (Feature.BOOT_WITNESS.isEnabledAt(levels.lowest()) && !node.witness().isEnabled()) {
      node.witness().enable();
      forEachReplica(Replica::resetWitnessBound);
    }
  }

  /**
   * Releases the log before {@code position}, the start of a segment, except for what a live peer
   * or a {@link CommittedLog} still reads.
   */
  public void expireLog(long position) {
    checkpointer.expireLog(position);
  }

  /** Returns whether all voters of this node's groups are reachable. */
  public boolean areVotersAlive() {
    return checkpointer.areVotersAlive();
  }

  /** Sets the source of the disk space that a longer log could use. The default is unlimited. */
  public void setSpareDiskSource(LongSupplier spareBytes) {
    checkpointer.setSpareDiskSource(spareBytes);
  }

  /** Sets the check for a disk that is so full that replicas should stop following. */
  public void setDiskExhaustionCheck(BooleanSupplier check) {
    node.pressure().setExhaustionCheck(check);
  }

  /**
   * Limits catch-ups while {@code isDiskFull}. {@code source} passes its callback the free disk
   * space that remains once the changes applied before the call are durable.
   */
  public void setFreeSpaceSource(BooleanSupplier isDiskFull, Consumer<LongConsumer> source) {
    node.pressure().getCatchUpQuota().setFreeSpaceSource(isDiskFull, source);
  }

  /** Sets the source of the number of applied operations. The node is idle while it is constant. */
  public void setOperationCountSource(LongSupplier source) {
    operationCountSource = source;
  }

  /** Sets the source of the share, from 0 to 1, by which sending backlogs yields to commits. */
  public void setDeferralShareSource(DoubleSupplier source) {
    node.throttle().setDeferralShareSource(source);
  }

  /** Sets the source of this node's load, from 0 to 1. Below 1, it sends snapshots faster. */
  public void setLoadShareSource(DoubleSupplier source) {
    node.throttle().setLoadShareSource(source);
  }

  /** Sets the source of the pressure that this node reports to its leaders. */
  public void setPressureSource(Supplier<Pressure> source) {
    pressureSource = source;
  }

  /**
   * Returns whether one fsync of the log has run for {@link ReplicationSettings#diskStallTimeout}.
   */
  public boolean isDiskStalled() {
    return node.isDiskStalled();
  }

  /** Runs {@code callback} when the log's next fsync completes, also if the log is idle. */
  public void probeDisk(Runnable callback) {
    node.wal().probeDisk(callback);
  }

  /** Adds a loop that serves clients. Its delay and its utilization count as this node's. */
  public void monitorLoop(EventLoop loop) {
    node.slowNodes().monitorLoop(loop);
    utilization.addSource(loop::getBusyNanos);
  }

  /** Sets the source of the process's CPU time per CPU. Leadership comes only with spare CPU. */
  public void monitorProcess(LongSupplier cpuNanosPerCpu) {
    leadershipTransfers.monitorProcess(cpuNanosPerCpu);
  }

  /** Returns the share of the last 3 s for which the busiest monitored loop had work. */
  public int getUtilizationPercent() {
    return utilization.getPercent();
  }

  /** Takes over an inbound peer connection. A node of another cluster is refused. */
  public ConnectionHandler acceptPeer(Connection connection) {
    return node.transport().accept(connection);
  }

  /** Closes all peer connections, and accepts no more. */
  public void disconnectPeers() {
    node.transport().close();
  }

  /**
   * Starts this node's replica of a group. The replica first recovers from its peers. No method of
   * {@code stateMachine} is called inline.
   *
   * @param voters the initial voters, with the preferred leader first. For an existing group they
   *     only say which nodes to ask, and the group's log is the authority
   * @param create whether the group may be new. Otherwise the replica waits for a peer that holds
   *     it
   */
  public ReplicaGroup startGroup(
      int shardId, List<Integer> voters, ReplicatedStateMachine stateMachine, boolean create) {
    checkArgument(!voters.isEmpty(), "shard %s has no voters", shardId);
    Membership membership = new Membership(voters, List.of());
    Replica replica = addReplica(shardId, stateMachine);
    if (create && !node.wal().getGroupIds().contains(shardId)) {
      replica.getLog().reset(LogPosition.ORIGIN, new Configuration(membership), State.COMPLETE);
    }
    node.loop().execute(() -> replica.start(membership.voters()));
    return replica;
  }

  /**
   * Starts the group that a split entry creates, with the parent's configuration at that entry.
   * Every replica of the parent calls this when it applies the entry, also in a replay.
   *
   * @param inheritsTerm true for a split of release 0.3.0, whose child's first term counts the
   *     parent's forced recoveries
   * @param stateMachine the child's state, whose applied index is {@code splitIndex}
   */
  public ReplicaGroup startChildGroup(
      int parentShardId,
      long splitIndex,
      int childShardId,
      boolean inheritsTerm,
      ReplicatedStateMachine stateMachine) {
    Replica parent = replicas.get(parentShardId);
    checkArgument(parent != null, "parent shard %s is not started", parentShardId);
    Configuration inherited = parent.getLog().getConfigurationAt(splitIndex);
    Membership membership = inherited.membership();
    LogPosition split = parent.getLog().getPosition(splitIndex);
    parent.getLog().setSplitPosition(split);
    // The parent's next recovery must reach the split, even if this node never acknowledged it.
    node.witness().advancePosition(parentShardId, split.term(), splitIndex);
    // The marker holds the commit index, so that a restart repeats the split without a leader.
    parent.getLog().saveCommitIndex();
    Replica child = addReplica(childShardId, stateMachine);
    boolean stored = node.wal().getGroupIds().contains(childShardId);
    if (!stored) {
      long parentTerm = inheritsTerm ? parent.getLog().getTerm(splitIndex) : 0;
      long term = parentTerm - parentTerm % LEGACY_TERM_INCREMENT + 1;
      child
          .getLog()
          .reset(
              new LogPosition(term, splitIndex),
              new Configuration(membership)
                  .withSuspensions(inherited.suspendedIds(), inherited.arbiter())
                  .withGeneration(inherited.generation()),
              State.COMPLETE);
      child.getLog().saveTerm(term, node.nodeId());
    }
    if (stored
        || parent.mayHaveAppliedBefore(splitIndex)
        || node.witness().findBound(childShardId) != null) {
      node.loop().execute(() -> child.start(membership.voters()));
    } else {
      node.loop().execute(child::startWithoutRecovery);
    }
    return child;
  }

  /** Returns whether the local replica of {@code shardId} may have committed entries to apply. */
  public boolean isReplaying(int shardId) {
    Replica replica = replicas.get(shardId);
    return replica != null && replica.isReplaying();
  }

  /**
   * Stops a replica that was removed from its group, and replaces its log with a tombstone. The
   * caller deletes the replica's state after {@code callback}. The group may be started again
   * later.
   */
  public void deleteReplica(int shardId, Runnable callback) {
    ReplicaLog log = removeReplica(shardId);
    if (log.getDivergedNodeId() == 0) {
      log.reset(
          log.getPosition(log.getCommitIndex()), log.getCommittedConfiguration(), State.DELETED);
    } else {
      // The next replica on this node must inherit neither the commits nor the members of this log.
      log.reset(LogPosition.ORIGIN, Configuration.NONE, State.DELETED);
    }
    log.whenDurable(callback);
  }

  /** Like {@link #deleteReplica} for a sealed replica, but keeps its log. */
  public void stopSealedReplica(int shardId, Runnable callback) {
    ReplicaLog log = removeReplica(shardId);
    checkState(log.isSealed(), "shard %s is not sealed", shardId);
    log.saveCommitIndex();
    log.whenDurable(callback);
  }

  private ReplicaLog removeReplica(int shardId) {
    node.witness().removeBound(shardId);
    Replica replica = replicas.remove(shardId);
    if (replica == null) {
      return new ReplicaLog(node.wal(), shardId);
    }
    replica.getDriver().invalidateState();
    replica.stop();
    return replica.getLog();
  }

  /** Returns the groups in the write-ahead log, started or not, without the deleted ones. */
  public List<Integer> getStoredGroupIds() {
    return node.wal().getGroupIds().stream()
        .filter(groupId -> new ReplicaLog(node.wal(), groupId).getState() != State.DELETED)
        .toList();
  }

  /** Returns the log of the started replica of {@code shardId}, for a backup. */
  public CommittedLog getCommittedLog(int shardId) {
    return new CommittedLog(requireNonNull(replicas.get(shardId)), replicas);
  }

  public LocalLogs getLogs() {
    return logs;
  }

  public Peers getPeers() {
    return peers;
  }

  /** Returns the operations with which a rebuild ends a group and starts its successor. */
  public GroupReplacer getReplacer() {
    return new GroupReplacer(node, replicas);
  }

  /**
   * On the leader, starts a change to {@code target}. One change adds or removes at most one voter,
   * and a new voter must be a learner that has caught up. A leader that {@code target} removes
   * hands over instead, and answers {@link ChangeResult#BUSY}.
   */
  public ChangeResult changeMembership(int shardId, Membership target) {
    Leadership leadership = getLeadership(shardId);
    return leadership == null ? ChangeResult.NOT_LEADER : leadership.changeMembership(target);
  }

  /** On the leader, starts to commit {@code version}. The child of a split does not inherit it. */
  public ChangeResult changePlanVersion(int shardId, PlanVersion version) {
    Leadership leadership = getLeadership(shardId);
    return leadership == null ? ChangeResult.NOT_LEADER : leadership.changePlanVersion(version);
  }

  /**
   * On the leader, starts a transfer to {@code nodeId}. Leadership later returns to the first
   * voter, so a lasting move is a change to {@link Membership#withPreferredLeader}.
   */
  public ChangeResult transferLeadership(int shardId, int nodeId) {
    Leadership leadership = getLeadership(shardId);
    return leadership == null ? ChangeResult.NOT_LEADER : leadership.transferTo(nodeId);
  }

  /**
   * Sets the source of each group's voters, as the cluster last published them. It replaces the
   * tombstones that this node has lost with a disk, and stops a replica that was restored from
   * before a move.
   */
  public void setPublishedVoterSource(IntFunction<CommittedVoters> source) {
    publishedVoterSource = source;
  }

  /** Sets the source of each group's published learners, which a restored replica awaits. */
  public void setPublishedLearnerSource(IntFunction<List<Integer>> source) {
    publishedLearnerSource = source;
  }

  /** Sets the source of each node's machine. By default, every node has its own. */
  public void setMachineNameSource(IntFunction<String> source) {
    machineNameSource = source;
  }

  /** Sets the receiver of each local replica's shard id and latest committed membership. */
  public void setMembershipListener(BiConsumer<Integer, Membership> listener) {
    membershipListener = listener;
  }

  /**
   * Replaces the nodes that a recovering replica asks beside the members in its own log, which may
   * all have left. Any other replica compares its log with the published voters.
   */
  public void suggestMembers(int shardId, List<Integer> nodeIds) {
    Replica replica = replicas.get(shardId);
    if (replica != null) {
      replica.suggestMembers(nodeIds);
    }
  }

  /** Returns null if this node has not started {@code shardId}. */
  public @Nullable GroupStatus getGroupStatus(int shardId) {
    Replica replica = replicas.get(shardId);
    return replica == null ? null : replica.getStatus();
  }

  /**
   * Returns whether the started replica of {@code shardId} leads, or has caught up with a leader
   * that counts it in quorums. It can then take the place of another voter.
   */
  public boolean isCurrentVoter(int shardId) {
    Replica replica = replicas.get(shardId);
    return replica != null
        && replica.isCurrentVoter()
        && !isTickOverdue()
        && node.loop().nanoTime() - catchUpDeadlineNanos >= 0;
  }

  /** Returns whether the loop has paused for long enough that peers may have suspended the node. */
  private boolean isTickOverdue() {
    return node.loop().nanoTime() - lastTickNanos > MAX_TICK_GAP_NANOS;
  }

  /** Stops a replica, whose commits {@code leaderId} has lost, until a rebuild. */
  public void recordDivergence(int shardId, int leaderId) {
    Replica replica = replicas.get(shardId);
    if (replica != null) {
      replica.recordDivergence(leaderId);
    }
  }

  /** Makes the replica of {@code shardId} adopt {@code term}, if that is later than its own. */
  public void observeTerm(int shardId, long term) {
    Replica replica = replicas.get(shardId);
    if (replica != null) {
      replica.observeTerm(term);
    }
  }

  /** Returns the status of every local replica, by ascending shard id. */
  public List<GroupStatus> getGroupStatuses() {
    return replicas.values().stream().map(Replica::getStatus).toList();
  }

  /**
   * Returns whether this node reaches a majority in none of its groups, so that readers should use
   * another node. May be called on any thread.
   */
  public boolean isIsolated() {
    return isolated;
  }

  /** Enables the detection of CPU starvation. {@code source} must be thread-safe. */
  public void setCpuTimesSource(Supplier<CpuTimes> source) {
    starvation.setSource(source);
  }

  /** Returns whether this node has restarted, and does not yet lead its share of the groups. */
  public boolean isRegainingLeadership() {
    return leadershipTransfers.isRegainingLeadership();
  }

  /** Returns from 0 to 1 how persistently this machine's packets wait in queues. Thread-safe. */
  public double getCongestionShare() {
    return node.transport().getCongestion().getShare();
  }

  /** Returns whether the peers wait much longer for this node than for others. */
  public boolean isSlow() {
    return node.slowNodes().isSlow();
  }

  /** Returns whether this node is slow, or still backs off from the leaderships that it shed. */
  public boolean isAvoidingLoad() {
    return leadershipTransfers.isAvoidingLoad();
  }

  /** Sets the listener that runs whenever this node becomes {@link #isSlow slow}. */
  public void setSlowdownListener(Runnable listener) {
    node.slowNodes().setSlowdownListener(listener);
  }

  /**
   * Returns whether this node's disk is full, and one of its groups accepts records only through
   * its other voters. That group may refuse them once another voter stops.
   */
  public boolean isExcludedForDiskSpace() {
    IntPredicate hasSpace =
        id ->
            id != node.nodeId() && node.transport().isAlive(id) && !node.pressure().isDiskFull(id);
    return node.pressure().getCatchUpQuota().isDiskFull()
        && replicas.values().stream()
            .map(replica -> replica.getLog().getMembership())
            .anyMatch(
                membership ->
                    membership.voters().contains(node.nodeId()) && membership.hasQuorum(hasSpace));
  }

  /** Returns whether this node gets too little CPU time, unlike its peers. Thread-safe. */
  public boolean isStarvedUnlikePeers() {
    return starvedUnlikePeers;
  }

  /**
   * Hands over every leadership, has unreachable voters suspended, closes the peer connections and
   * writes a checkpoint. The caller closes the log and the store after {@code callback}.
   */
  public void shutdown(Runnable callback) {
    checkState(!shuttingDown, "shutdown was already called");
    shuttingDown = true;
    forEachReplica(Replica::retire);
    awaitHandover(node.loop().nanoTime() + HANDOVER_TIMEOUT_NANOS, callback);
  }

  private void awaitHandover(long deadlineNanos, Runnable callback) {
    if (node.loop().nanoTime() - deadlineNanos < 0
        && replicas.values().stream()
            .anyMatch(
                replica -> replica.isHandoverPending() || replica.isSuspensionChangePending())) {
      node.loop()
          .schedule(FailureDetector.TICK_NANOS, () -> awaitHandover(deadlineNanos, callback));
      return;
    }
    // A stop would leave the requests of a leader's uncommitted entries without a result.
    for (Replica replica : replicas.values()) {
      Leadership leadership = replica.getLeadership();
      if (leadership != null) {
        leadership.scheduleFinalResignation(replica.getDriver()::getAppliedIndex);
      }
    }
    awaitResignations(node.loop().nanoTime() + RESIGNATION_TIMEOUT_NANOS, callback);
  }

  private void awaitResignations(long deadlineNanos, Runnable callback) {
    if (node.loop().nanoTime() - deadlineNanos < 0
        && replicas.values().stream()
            .map(Replica::getLeadership)
            .anyMatch(leadership -> leadership != null && leadership.isResigning())) {
      node.loop()
          .schedule(FailureDetector.TICK_NANOS, () -> awaitResignations(deadlineNanos, callback));
      return;
    }
    tickTimer.cancel();
    forEachReplica(Replica::stop);
    node.transport().close();
    checkpointer.writeCheckpoint(
        () -> {
          forEachReplica(replica -> replica.getDriver().invalidateState());
          node.wal().whenDurable(node.wal().getAppendedPosition(), callback);
        });
  }

  private @Nullable Leadership getLeadership(int shardId) {
    Replica replica = replicas.get(shardId);
    return replica == null ? null : replica.getLeadership();
  }

  private Replica addReplica(int shardId, ReplicatedStateMachine stateMachine) {
    checkArgument(shardId >= 0, "shardId %s is negative", shardId);
    checkState(!replicas.containsKey(shardId), "shard %s is already started", shardId);
    Replica replica =
        new Replica(
            node,
            new ReplicaLog(node.wal(), shardId),
            stateMachine,
            historyWriter,
            leaderListener,
            membership -> membershipListener.accept(shardId, membership));
    replicas.put(shardId, replica);

    return replica;
  }

  private void runTick() {
    if (isTickOverdue()) {
      catchUpDeadlineNanos = node.loop().nanoTime() + MAX_TICK_GAP_NANOS;
    }
    lastTickNanos = node.loop().nanoTime();
    long operationCount = operationCountSource.getAsLong();
    if (operationCount != previousOperationCount) {
      previousOperationCount = operationCount;
      node.transport().recordOperation();
    }
    long intervalNanos = node.transport().runTick();
    tickTimer = node.loop().schedule(intervalNanos, this::runTick);

    if (intervalNanos == FailureDetector.TICK_NANOS || tickCount % IDLE_TICKS_PER_GROUP_TICK == 0) {
      forEachReplica(Replica::runTick);
      node.slowNodes().runTick(utilization.getPercent() >= MIN_PROBED_PERCENT);
      leadershipTransfers.runTick();
      starvedUnlikePeers = node.slowNodes().isStarved();
      updateIsolation();
    }
    if (++tickCount % TICKS_PER_MAINTENANCE == 0) {
      forEachReplica(Replica::maintainPeers);
      checkpointer.maintainLog();
      node.pressure().getCatchUpQuota().measureSpace(this::sumPendingBytes);

      // A stalled node has failed, and must not slow the majority that replaces it.
      node.pressure().publishPressure(node.isDiskStalled() ? Pressure.NONE : pressureSource.get());
    }
  }

  /**
   * Returns the bytes that the log has yet to write, plus those that replicas have yet to apply.
   */
  private long sumPendingBytes() {
    return node.wal().getPendingBytes()
        + replicas.values().stream()
            .mapToLong(replica -> replica.getDriver().sumUnappliedBytes())
            .sum();
  }

  private void updateIsolation() {
    isolated =
        !replicas.isEmpty() && replicas.values().stream().allMatch(Replica::isQuorumUnreachable);
  }

  /** Iterates over a copy, because a state machine may start or delete groups from a callback. */
  private void forEachReplica(Consumer<Replica> action) {
    List.copyOf(replicas.values()).forEach(action);
  }

  private final class Dispatcher implements PeerTransport.Listener {
    @Override
    public void onMessage(int peerId, int groupId, PeerMessage message) {
      Replica replica = replicas.get(groupId);
      if (message instanceof PeerMessage.CatchUpQuery) {
        checkpointer.answerCatchUpQuery(peerId);
      } else if (message instanceof PeerMessage.CatchUpReport) {
        checkpointer.recordCatchUpReport(peerId);
      } else if (message instanceof PeerMessage.ArbiterRequest request) {
        node.arbiters().handleRequest(peerId, request);
      } else if (message instanceof PeerMessage.ArbiterReply reply) {
        node.arbiters().handleReply(peerId, reply);
      } else if (message instanceof PeerMessage.PressureReport report) {
        node.pressure().recordReport(peerId, report.pressure());
      } else if (message instanceof PeerMessage.DelayReport report) {
        node.slowNodes().recordReport(peerId, report);
        // The next tick of a slow node can be late.
        leadershipTransfers.shedGroupsIfDue();
      } else if (replica != null
          && !replica.getLog().isSealed()
          && message instanceof PeerMessage.BalanceMessage hint) {
        leadershipTransfers.handleMessage(peerId, replica, hint);
      } else if (replica != null) {
        replica.handleMessage(peerId, message);
      } else if (!(message instanceof PeerMessage.GroupSealed)
          && new ReplicaLog(node.wal(), groupId).isSealed()) {
        node.transport().send(peerId, groupId, new PeerMessage.GroupSealed());
      } else if (message instanceof PeerMessage.TransferRequest request) {
        TransferSource.answerWithoutReplica(
            node, groupId, peerId, request, () -> replicas.containsKey(groupId));
      }
    }

    @Override
    public void onSessionChange(int peerId) {
      forEachReplica(replica -> replica.onSessionChange(peerId));
      updateIsolation();
    }

    @Override
    public void onRollback() {
      node.arbiters().revokeLocalToken();
      forEachReplica(Replica::restartRecovery);
    }
  }
}
