package io.epochstream.replication;

import static io.epochstream.replication.MicroRaftCodec.MODELS;
import static java.util.Objects.requireNonNull;

import io.epochstream.replication.MicroRaftCodec.NodeEndpoint;
import io.epochstream.replication.PeerMessage.LibraryMessage;
import io.epochstream.storage.wal.HardState;
import io.epochstream.storage.wal.LogEntry;
import io.microraft.QueryPolicy;
import io.microraft.RaftConfig;
import io.microraft.RaftEndpoint;
import io.microraft.RaftNode;
import io.microraft.executor.RaftNodeExecutor;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotEntry;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.persistence.RestoredRaftState;
import io.microraft.statemachine.StateMachine;
import io.microraft.transport.Transport;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs MicroRaft on the shard loop, with its clock sped up so that its second lasts 100 ms.
 *
 * <p>The library's own timeout is only a fallback. When the node-level failure detector reports the
 * leader, the adapter advances the library's clock past that timeout and starts a pre-vote.
 */
final class MicroRaftConsensus implements Consensus, RaftNodeExecutor, Transport, StateMachine {
  private static final int CLOCK_SPEEDUP = 10;
  private static final int HEARTBEAT_TIMEOUT_SECONDS = 10;

  private final NodeContext node;
  private final ReplicaLog log;
  private final Listener listener;
  private @Nullable RaftNodeImpl raft;
  private final long startNanos;
  private long clockSkewMillis = 1_000_000;
  private long bytesSinceSnapshot;
  private boolean stopped;
  private boolean retired;
  private final List<byte[]> heldProposals = new ArrayList<>();
  private boolean transferring;
  private long nextTransferNanos;

  MicroRaftConsensus(NodeContext node, ReplicaLog log, Listener listener) {
    this.node = node;
    this.log = log;
    this.listener = listener;
    startNanos = node.loop().nanoTime();
    nextTransferNanos = startNanos;
  }

  @Override
  public void start() {
    loadEntries(log.getCommitIndex(), new ArrayList<>());
  }

  /** The library needs every entry above its snapshot on the heap. */
  private void loadEntries(long snapshotIndex, List<LogEntry> loaded) {
    long nextIndex = snapshotIndex + loaded.size() + 1;
    if (nextIndex > log.getLastIndex()) {
      startLibrary(snapshotIndex, loaded);
      return;
    }
    log.readFromDisk(
        nextIndex,
        log.getLastIndex(),
        entries -> {
          loaded.addAll(entries);
          execute(() -> loadEntries(snapshotIndex, loaded));
        });
  }

  private void startLibrary(long snapshotIndex, List<LogEntry> entries) {
    List<RaftEndpoint> voters =
        log.getMembership().voters().stream().<RaftEndpoint>map(NodeEndpoint::new).toList();
    RaftGroupMembersView members =
        MODELS
            .createRaftGroupMembersViewBuilder()
            .setLogIndex(0)
            .setMembers(voters)
            .setVotingMembers(voters)
            .build();
    SnapshotEntry snapshot =
        snapshotIndex == 0
            ? null
            : MODELS
                .createSnapshotEntryBuilder()
                .setIndex(snapshotIndex)
                .setTerm((int) log.getTerm(snapshotIndex))
                .setSnapshotChunks(List.of())
                .setGroupMembersView(members)
                .build();
    RestoredRaftState restored =
        new RestoredRaftState(
            MODELS
                .createRaftEndpointPersistentStateBuilder()
                .setLocalEndpoint(new NodeEndpoint(node.nodeId()))
                .setVoting(true)
                .build(),
            members,
            MODELS
                .createRaftTermPersistentStateBuilder()
                .setTerm((int) log.getCurrentTerm())
                .setVotedFor(
                    log.getVotedFor() == HardState.NO_VOTE
                        ? null
                        : new NodeEndpoint(log.getVotedFor()))
                .build(),
            snapshot,
            entries.stream().map(MicroRaftCodec::toLibraryEntry).toList());
    RaftConfig config =
        RaftConfig.newBuilder()
            .setLeaderElectionTimeoutMillis(
                1000 + 300L * log.getMembership().voters().indexOf(node.nodeId()))
            .setLeaderHeartbeatPeriodSecs(3)
            .setLeaderHeartbeatTimeoutSecs(HEARTBEAT_TIMEOUT_SECONDS)
            .setAppendEntriesRequestBatchSize(16)
            .setCommitCountToTakeSnapshot(16_384)
            .setMaxPendingLogEntryCount(entries.size() + 16_384)
            .setTransferSnapshotsFromFollowersEnabled(false)
            .setRaftNodeReportPublishPeriodSecs(3600)
            .build();
    InstantSource clock =
        () ->
            Instant.ofEpochMilli(
                (node.loop().nanoTime() - startNanos) * CLOCK_SPEEDUP / 1_000_000
                    + clockSkewMillis);
    raft =
        (RaftNodeImpl)
            RaftNode.newBuilder()
                .setGroupId(log.getGroupId())
                .setRestoredState(restored)
                .setConfig(config)
                .setExecutor(this)
                .setTransport(this)
                .setStateMachine(this)
                .setStore(new MicroRaftStore(log))
                .setRandom(new Random(node.loop().getRandom().nextLong()))
                .setClock(clock.withZone(ZoneOffset.UTC))
                .build();
    raft.start();
  }

  @Override
  public void stop() {
    stopped = true;
  }

  @Override
  public void tick() {
    RaftNodeImpl running = raft;
    int leaderId = getLeaderId();
    if (running == null || leaderId == 0) {
      return;
    }
    if (leaderId == node.nodeId()) {
      if (node.isDiskStalled() && log.getMembership().voters().size() > 1) {
        running.toFollower(running.state().term());
        running.leader(null);
        listener.onStateChange();
      } else {
        List<Integer> voters = log.getMembership().voters();
        (retired ? voters : voters.subList(0, 1))
            .stream()
                .filter(node.transport()::isAlive)
                .findFirst()
                .ifPresent(this::transferLeadership);
      }
    } else if (!node.transport().isAlive(leaderId)) {
      clockSkewMillis += HEARTBEAT_TIMEOUT_SECONDS * 1000L;
      running.leader(null);
      listener.onStateChange();
      int rank = log.getMembership().without(leaderId).voters().indexOf(node.nodeId());
      schedule(running::runPreVote, 50 + 300L * rank, TimeUnit.MILLISECONDS);
    }
  }

  @Override
  public void onSessionChange(int peerId) {
    tick();
  }

  @Override
  public void handleMessage(int peerId, PeerMessage message) {
    RaftNodeImpl running = raft;
    if (running == null || !(message instanceof LibraryMessage library)) {
      return;
    }
    if (library.kind() == MicroRaftCodec.INSTALL_SNAPSHOT) {
      handleSnapshotOffer(peerId, library);
      return;
    }
    RaftMessage decoded = MicroRaftCodec.decode(log.getGroupId(), peerId, library);
    if (decoded instanceof AppendEntriesSuccessResponse) {
      // The library counts the leader as durable as soon as the non-blocking flush returns.
      log.whenDurable(() -> running.handle(decoded));
    } else {
      running.handle(decoded);
    }
  }

  /** Copies the state outside the library, then presents the offer as an append that matches. */
  private void handleSnapshotOffer(int peerId, LibraryMessage offer) {
    long[] fields = offer.fields();
    if (fields[2] <= log.getCommitIndex() || log.contains(new LogPosition(fields[1], fields[2]))) {
      handleMessage(peerId, new LibraryMessage(MicroRaftCodec.APPEND, fields, List.of()));
    } else if (fields[0] >= log.getCurrentTerm()) {
      listener.onTransferRequired(peerId);
    }
  }

  @Override
  public void propose(byte[] payload) {
    if (transferring) {
      heldProposals.add(payload);
      return;
    }
    RaftNodeImpl running = requireNonNull(raft);
    int term = running.state().term();
    running
        .replicate(payload)
        .exceptionally(
            failure -> {
              // Later proposals must not be appended after a refused one.
              if (running.state().leaderState() != null && running.state().term() == term) {
                running.toFollower(term);
                running.leader(null);
              }
              return null;
            });
  }

  @Override
  public void confirmLeadership(Runnable callback) {
    requireNonNull(raft)
        .query(callback, QueryPolicy.LINEARIZABLE, Optional.empty(), Optional.empty())
        .thenRun(() -> execute(callback));
  }

  @Override
  public void retire() {
    retired = true;
  }

  @Override
  public long getEvictableIndex() {
    return Long.MAX_VALUE;
  }

  private void transferLeadership(int targetId) {
    long now = node.loop().nanoTime();
    if (!transferring
        && now - nextTransferNanos >= 0
        && getMatchIndex(targetId) > 0
        && getMatchIndex(targetId) + 2L * ReplicaGroup.MAX_UNAPPLIED_PROPOSALS
            >= log.getLastIndex()) {
      transferring = true;
      nextTransferNanos = now + 2_000_000_000L;
      drainAndTransfer(targetId, log.getCurrentTerm(), now + 500_000_000);
    }
  }

  /** The library refuses proposals during a transfer, and retries only once per heartbeat. */
  private void drainAndTransfer(int targetId, long term, long deadlineNanos) {
    if (!isLeading(term) || node.loop().nanoTime() - deadlineNanos > 0) {
      finishTransfer(term);
    } else if (log.getCommitIndex() == log.getLastIndex()
        && getMatchIndex(targetId) == log.getLastIndex()) {
      requireNonNull(raft)
          .transferLeadership(new NodeEndpoint(targetId))
          .whenComplete((result, failure) -> execute(() -> finishTransfer(term)));
    } else {
      schedule(() -> drainAndTransfer(targetId, term, deadlineNanos), 10, TimeUnit.MILLISECONDS);
    }
  }

  private void finishTransfer(long term) {
    transferring = false;
    if (isLeading(term)) {
      heldProposals.forEach(this::propose);
    }
    heldProposals.clear();
  }

  private boolean isLeading(long term) {
    return getRole() == GroupStatus.Role.LEADER && log.getCurrentTerm() == term;
  }

  @Override
  public GroupStatus.Role getRole() {
    return raft == null
        ? GroupStatus.Role.FOLLOWER
        : GroupStatus.Role.valueOf(raft.state().role().name());
  }

  @Override
  public int getLeaderId() {
    RaftEndpoint leader = raft == null ? null : raft.getLeaderEndpoint();
    return leader == null ? 0 : (Integer) leader.getId();
  }

  @Override
  public long getMatchIndex(int peerId) {
    return requireNonNull(raft)
        .state()
        .leaderState()
        .getFollowerState(new NodeEndpoint(peerId))
        .matchIndex();
  }

  @Override
  public void execute(Runnable task) {
    node.loop().execute(() -> runTask(task));
  }

  @Override
  public void submit(Runnable task) {
    execute(task);
  }

  @Override
  public void schedule(Runnable task, long delay, TimeUnit unit) {
    node.loop().schedule(unit.toNanos(delay) / CLOCK_SPEEDUP, () -> runTask(task));
  }

  private void runTask(Runnable task) {
    if (!stopped) {
      task.run();
      listener.onStateChange();
    }
  }

  @Override
  public void send(RaftEndpoint target, RaftMessage message) {
    if (message instanceof AppendEntriesRequest) {
      node.transport()
          .send((Integer) target.getId(), log.getGroupId(), MicroRaftCodec.encode(message));
    } else {
      node.transport()
          .sendWhenDurable((Integer) target.getId(), log, MicroRaftCodec.encode(message));
    }
  }

  @Override
  public boolean isReachable(RaftEndpoint endpoint) {
    return node.transport().isAlive((Integer) endpoint.getId());
  }

  /** Only moves the commit index, because the library swallows exceptions from this method. */
  @Override
  public Object runOperation(long commitIndex, Object operation) {
    if (operation instanceof byte[] payload) {
      if (log.getMembership().voters().size() == 1) {
        log.whenDurable(() -> runTask(() -> log.advanceCommitIndex(commitIndex)));
      } else {
        log.advanceCommitIndex(commitIndex);
      }
      bytesSinceSnapshot += payload.length;
      if (bytesSinceSnapshot > 2 * node.settings().logCacheBytes()) {
        bytesSinceSnapshot = 0;
        requireNonNull(raft).takeSnapshot();
      }
    }
    return operation;
  }

  /** A library snapshot has no data. It only trims the library's heap log. */
  @Override
  public void takeSnapshot(long commitIndex, Consumer<Object> chunkConsumer) {}

  @Override
  public void installSnapshot(long commitIndex, List<Object> chunks) {}

  @Override
  public Object getNewTermOperation() {
    return StateMachineDriver.EMPTY_PAYLOAD;
  }
}
