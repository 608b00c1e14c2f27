package io.epochstream.replication.recovery;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.common.collect.Maps;
import io.epochstream.replication.group.Arbiter;
import io.epochstream.replication.group.BootWitness.Bound;
import io.epochstream.replication.group.LogLoss;
import io.epochstream.replication.group.LogPosition;
import io.epochstream.replication.group.Quorum;
import io.epochstream.replication.peer.PeerMessage.ProbeReply;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One state of the {@link RecoveryModel}.
 *
 * @param replicas the replica of each node, from node 1
 * @param committed the longest log that any leader has committed
 * @param ledTerms the term of every election that was won
 * @param remaining the actions that may still occur
 * @param bounds the content of each node's boot witness
 * @param token the current token of the one arbiter. All lower ones are revoked
 */
record ModelState(
    List<ReplicaState> replicas,
    ModelLog committed,
    List<Long> ledTerms,
    Budget remaining,
    Map<Integer, Bound> bounds,
    int token) {
  private static final Interner<ReplicaState> REPLICA_STATES = Interners.newStrongInterner();
  private static final Interner<Map<Integer, Bound>> BOUND_MAPS = Interners.newStrongInterner();

  /** The limits that make the model finite. */
  record Budget(int campaignCount, int proposalCount, int changeCount, int restartCount) {
    static final Budget CAMPAIGN = new Budget(1, 0, 0, 0);
    static final Budget PROPOSAL = new Budget(0, 1, 0, 0);
    static final Budget CHANGE = new Budget(0, 0, 1, 0);
    static final Budget RESTART = new Budget(0, 0, 0, 1);
  }

  /** The volatile state of a replica. */
  sealed interface Role {}

  /** A voter or learner that takes part in Raft. */
  record Follower() implements Role {}

  /** Bit {@code n} of {@code voteMask} is set if node {@code n} has granted its vote. */
  record Candidate(int voteMask) implements Role {}

  /** A leader keeps the acknowledgements of a follower that has restarted, until its probe. */
  record Leader(Map<Integer, Integer> matchIndexes) implements Role {}

  /** The disk with which a replica has restarted. Only an erased one reports its loss. */
  enum DiskState {
    INTACT,
    OLD,
    ERASED
  }

  /** {@code firstRoundTerm} is the highest term of the first round of probes, or -1 during it. */
  record Recovering(
      DiskState disk,
      Map<Integer, Reply> replies,
      Set<Arbiter> confirmedArbiters,
      long firstRoundTerm)
      implements Role {
    Recovering(DiskState disk) {
      this(disk, Map.of(), Set.of(), -1);
    }
  }

  /** A former member whose disk was erased. It only answers probes. */
  record Absent() implements Role {}

  /** The answer to a probe, and the log that its sender serves. */
  record Reply(long term, ModelLog log, int commitIndex, boolean leading, boolean erased) {
    Quorum getQuorum() {
      int committedIndex = Math.max(commitIndex, log.configurationIndex - 1);
      return new Quorum(log.prefixes.get(committedIndex).configuration, log.configuration);
    }

    ProbeReply toMessage(Quorum quorum) {
      boolean hasState = log.getLastIndex() > 0;
      return new ProbeReply(
          0,
          term,
          log.last,
          commitIndex,
          quorum.latest(),
          quorum.committed(),
          hasState,
          leading,
          List.of(),
          erased ? new LogLoss(LogLoss.Cause.ERASED, LogPosition.ORIGIN) : LogLoss.NONE);
    }
  }

  record ReplicaState(long term, boolean voted, ModelLog log, int commitIndex, Role role) {
    /** Merges equivalent states: only a leader acts on the commit of a data entry. */
    ReplicaState {
      commitIndex = Math.min(commitIndex, log.getLastIndex());
      if (!(role instanceof Leader)) {
        commitIndex = commitIndex >= log.configurationIndex ? log.configurationIndex : 1;
      }
    }

    ReplicaState withRole(Role next) {
      return new ReplicaState(term, voted, log, commitIndex, next);
    }

    boolean isInConsensus() {
      return !(role instanceof Recovering || role instanceof Absent);
    }

    Reply createReply() {
      int reportedIndex = commitIndex >= log.configurationIndex ? log.configurationIndex : 1;
      return new Reply(
          term, log, reportedIndex, role instanceof Leader, getDisk() == DiskState.ERASED);
    }

    DiskState getDisk() {
      return role instanceof Recovering recovering ? recovering.disk() : DiskState.INTACT;
    }
  }

  static ModelState createUniform(int nodeCount, ReplicaState replica, Budget budget) {
    return new ModelState(
        Collections.nCopies(nodeCount, REPLICA_STATES.intern(replica)),
        replica.log(),
        List.of(),
        budget,
        Map.of(),
        1);
  }

  static <V> Map<Integer, V> copyWith(Map<Integer, V> valuesByNode, int nodeId, V value) {
    return ImmutableMap.<Integer, V>builder()
        .putAll(valuesByNode)
        .put(nodeId, value)
        .buildKeepingLast();
  }

  ReplicaState getReplica(int nodeId) {
    return replicas.get(nodeId - 1);
  }

  ModelState withReplica(int nodeId, ReplicaState replica) {
    ReplicaState[] next = replicas.toArray(new ReplicaState[0]);
    next[nodeId - 1] = REPLICA_STATES.intern(replica);
    return new ModelState(List.of(next), committed, ledTerms, remaining, bounds, token);
  }

  ModelState withBound(int nodeId, @Nullable Bound bound) {
    Map<Integer, Bound> next =
        bound == null
            ? Map.copyOf(Maps.filterKeys(bounds, id -> id != nodeId))
            : copyWith(bounds, nodeId, bound);
    return new ModelState(replicas, committed, ledTerms, remaining, BOUND_MAPS.intern(next), token);
  }

  ModelState revokeToken() {
    return new ModelState(replicas, committed, ledTerms, remaining, bounds, token + 1);
  }

  ModelState withCommitted(ModelLog log) {
    return log.getLastIndex() > committed.getLastIndex()
        ? new ModelState(replicas, log, ledTerms, remaining, bounds, token)
        : this;
  }

  ModelState withLedTerm(long term) {
    List<Long> terms = Stream.concat(ledTerms.stream(), Stream.of(term)).sorted().toList();
    return new ModelState(replicas, committed, terms, remaining, bounds, token);
  }

  ModelState consumeBudget(Budget cost) {
    return new ModelState(
        replicas,
        committed,
        ledTerms,
        new Budget(
            remaining.campaignCount - cost.campaignCount,
            remaining.proposalCount - cost.proposalCount,
            remaining.changeCount - cost.changeCount,
            remaining.restartCount - cost.restartCount),
        bounds,
        token);
  }

  /** Hashes the interned replicas by identity, because their own hash codes often collide. */
  @Override
  public int hashCode() {
    int hash =
        Objects.hash(
            committed, remaining, bounds.isEmpty() ? 0 : System.identityHashCode(bounds), token);
    for (ReplicaState replica : replicas) {
      hash = 31 * hash + System.identityHashCode(replica);
    }
    return hash;
  }

  @Override
  public String toString() {
    StringBuilder text =
        new StringBuilder("committed " + committed + ", token " + token + ", bounds " + bounds);
    replicas.forEach(replica -> text.append("\n  ").append(replica));
    return text.toString();
  }
}
