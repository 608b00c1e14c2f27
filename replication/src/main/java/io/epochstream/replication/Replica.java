package io.epochstream.replication;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.epochstream.protocol.ShardLeader;
import io.epochstream.replication.GroupStatus.Role;
import io.epochstream.replication.PeerMessage.TransferReply;
import io.epochstream.replication.PeerMessage.TransferRequest;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One node's replica of one group. It alternates between {@link Recovery} and {@link Consensus},
 * and reports leadership to the state machine and the node.
 */
final class Replica implements ReplicaGroup, Consensus.Listener {
  private static final Logger logger = LoggerFactory.getLogger(Replica.class);

  private final NodeContext node;
  private final ReplicaLog log;
  private final ReplicatedStateMachine stateMachine;
  private final Consumer<ShardLeader> leaderListener;
  private final StateMachineDriver driver;
  private final TransferSource source;
  private @Nullable Recovery recovery;
  private @Nullable Consensus consensus;
  private ShardLeader publishedLeader;

  /** The term for which the state machine was told that it leads, or 0. */
  private long leadingTerm;

  private boolean stopped;

  Replica(
      NodeContext node,
      ReplicaLog log,
      ReplicatedStateMachine stateMachine,
      Consumer<ShardLeader> leaderListener) {
    this.node = node;
    this.log = log;
    this.stateMachine = stateMachine;
    this.leaderListener = leaderListener;
    driver = new StateMachineDriver(node.loop(), log, stateMachine, this::onApplyProgress);
    source = new TransferSource(node, log, driver);
    publishedLeader = new ShardLeader(log.getGroupId(), 0, 0);
  }

  void start(List<Integer> seedNodeIds) {
    log.loadMemberships(
        log.getMarkerIndex(),
        () -> {
          if (!stopped) {
            driver.start();
            startRecovery(seedNodeIds, true);
          }
        });
  }

  /** Leaves the group. The state stays valid for a last checkpoint. */
  void stop() {
    stopped = true;
    if (recovery != null) {
      recovery.cancel();
      recovery = null;
    }
    leaveConsensus();
    source.close();
  }

  ReplicaLog getLog() {
    return log;
  }

  StateMachineDriver getDriver() {
    return driver;
  }

  TransferSource getSource() {
    return source;
  }

  @Override
  public void propose(byte[] entry) {
    checkState(leadingTerm != 0, "propose on shard %s without leadership", log.getGroupId());
    requireNonNull(consensus).propose(entry);
  }

  @Override
  public void confirmLeadership(Runnable callback) {
    long term = leadingTerm;
    if (term != 0) {
      requireNonNull(consensus)
          .confirmLeadership(
              () -> {
                if (leadingTerm == term) {
                  callback.run();
                }
              });
    }
  }

  void handleMessage(int peerId, PeerMessage message) {
    if (message instanceof TransferRequest request) {
      if (recovery != null || consensus != null) {
        source.handleRequest(peerId, request);
      }
    } else if (message instanceof TransferReply reply) {
      if (recovery != null) {
        recovery.handleReply(peerId, reply);
      }
    } else if (consensus != null) {
      consensus.handleMessage(peerId, message);
    }
  }

  void onSessionChange(int peerId) {
    source.closeSnapshot(peerId);
    if (recovery != null) {
      recovery.onSessionChange(peerId);
    } else if (consensus != null) {
      consensus.onSessionChange(peerId);
    }
  }

  void tick() {
    if (recovery != null) {
      recovery.tick();
    } else if (consensus != null) {
      consensus.tick();
    }
  }

  /** Keeps sessions to all members open, so that an election needs no new connection. */
  void maintainPeers() {
    log.getMembership().getMembers().forEach(node.transport()::retainPeer);
    source.closeIdleSnapshots();
  }

  /** Hands over leadership and stops campaigning, because the node is shutting down. */
  void retire() {
    if (consensus != null) {
      consensus.retire();
    }
  }

  boolean forceRecovery() {
    if (recovery != null) {
      recovery.force();
    }
    return recovery != null;
  }

  /** Returns whether this replica leads, and another voter could take over. */
  boolean canHandOver() {
    return getRole() == Role.LEADER
        && log.getMembership().voters().stream().anyMatch(node.transport()::isAlive);
  }

  GroupStatus getStatus() {
    Map<Integer, Long> followerLag = new TreeMap<>();
    if (consensus != null && getRole() == Role.LEADER) {
      for (int peerId : log.getMembership().without(node.nodeId()).getMembers()) {
        followerLag.put(peerId, log.getLastIndex() - consensus.getMatchIndex(peerId));
      }
    }
    return new GroupStatus(
        log.getGroupId(),
        getRole(),
        log.getCurrentTerm(),
        publishedLeader.nodeId(),
        log.getLastIndex(),
        log.getCommitIndex(),
        driver.getAppliedIndex(),
        log.getMembershipAt(log.getCommitIndex()),
        followerLag,
        recovery == null ? List.of() : recovery.getAwaitedNodeIds());
  }

  @Override
  public void onStateChange() {
    if (leadingTerm != 0 && (getRole() != Role.LEADER || log.getCurrentTerm() != leadingTerm)) {
      logger.info("Shard {} lost the leadership of term {}", log.getGroupId(), leadingTerm);
      leadingTerm = 0;
      publishLeader();
      stateMachine.onLeadershipLost();
    }
    driver.applyCommitted();
  }

  @Override
  public void onTransferRequired(int leaderId) {
    leaveConsensus();
    startRecovery(List.of(leaderId), false);
  }

  private Role getRole() {
    return consensus == null ? Role.RECOVERING : consensus.getRole();
  }

  private void startRecovery(List<Integer> seedNodeIds, boolean mayHaveForgotten) {
    recovery = new Recovery(node, log, driver, seedNodeIds, mayHaveForgotten, this::joinConsensus);
    recovery.sendProbes();
  }

  private void joinConsensus() {
    recovery = null;
    // Off while both cores are being compared. See journal/consensus-core.md.
    consensus =
        Boolean.getBoolean("epochstream.builtInRaft")
            ? new RaftConsensus(node, log, driver, this)
            : new MicroRaftConsensus(node, log, this);
    consensus.start();
  }

  private void leaveConsensus() {
    if (consensus != null) {
      consensus.stop();
      consensus = null;
      onStateChange();
    }
  }

  private void onApplyProgress() {
    long term = log.getCurrentTerm();
    if (leadingTerm == 0
        && getRole() == Role.LEADER
        && driver.getAppliedIndex() == log.getLastIndex()
        && log.getTerm(log.getCommitIndex()) == term) {
      logger.info(
          "Shard {} leads in term {} from index {}", log.getGroupId(), term, log.getLastIndex());
      leadingTerm = term;
      stateMachine.onLeadershipGained();
    }
    publishLeader();
    log.getCache().evict(driver.getAppliedIndex(), 0);
    if (leadingTerm == 0) {
      log.getCache().evict(Long.MAX_VALUE, node.settings().logCacheBytes());
    }
  }

  private void publishLeader() {
    int leaderId = consensus == null ? 0 : consensus.getLeaderId();
    if (leaderId == node.nodeId() && leadingTerm == 0) {
      leaderId = 0;
    }
    if (leaderId != publishedLeader.nodeId()
        || (leaderId != 0 && log.getCurrentTerm() != publishedLeader.term())) {
      // An unknown leader is reported in the old term, so that it never outranks the successor.
      publishedLeader =
          new ShardLeader(
              log.getGroupId(),
              leaderId == 0 ? publishedLeader.term() : log.getCurrentTerm(),
              leaderId);
      leaderListener.accept(publishedLeader);
    }
  }
}
