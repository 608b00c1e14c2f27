package io.epochstream.replication;

import io.epochstream.replication.GroupSalvage.NodeLogs;
import io.epochstream.replication.GroupSalvage.StoredState;
import io.epochstream.storage.wal.LogEntry;
import io.epochstream.storage.wal.ScannedGroup;
import io.epochstream.storage.wal.ScannedLog;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Limits what a salvage takes from the logs that an earlier salvage replaced, for one group.
 *
 * <p>A replaced log is <em>superseded</em> if a later log, its <em>successor</em>, shows that the
 * group has continued, or has a gap that may hide that. The entries that the earlier salvage
 * discarded may then differ from the group's, even at indexes that no other log has. So only two
 * prefixes of a superseded log are usable: the one that every salvage retains, and the one that a
 * log without a successor confirms.
 */
final class SupersededLogs {
  private final int groupId;
  private final List<ScannedLog> allLogs;
  private final List<ScannedLog> partiallyReadLogs;
  private final Map<ScannedLog, StoredState> states;
  private final Map<ScannedLog, List<ScannedGroup>> successors = new HashMap<>();
  private final Map<ScannedLog, Long> lastUsableIndexes = new HashMap<>();

  /** A log that a node wrote after a salvage had replaced a log with last term {@code oldTerm}. */
  private record Continuation(NodeLogs node, ScannedLog log, long oldTerm) {}

  /** {@code states} has the stored state beside each log whose store is available. Blocks. */
  SupersededLogs(int groupId, List<NodeLogs> nodes, Map<ScannedLog, StoredState> states) {
    this.states = states;
    this.groupId = groupId;
    allLogs = nodes.stream().flatMap(node -> node.listLogs().stream()).toList();
    partiallyReadLogs = nodes.stream().flatMap(node -> node.partiallyReadLogs().stream()).toList();
    List<Continuation> continuations = new ArrayList<>();
    nodes.forEach(node -> addLocalSuccessors(node, continuations));
    continuations.removeIf(continuation -> isSuperseded(continuation.log()));
    nodes.forEach(node -> addRemoteSuccessors(node, continuations));
    for (ScannedLog log : successors.keySet()) {
      lastUsableIndexes.put(log, computeLastUsableIndex(log));
    }
  }

  boolean isSuperseded(ScannedLog log) {
    return successors.containsKey(log);
  }

  long getLastUsableIndex(ScannedLog log) {
    return lastUsableIndexes.getOrDefault(log, Long.MAX_VALUE);
  }

  /** Returns whether a new log may start at {@code start}, the marker or state of {@code log}. */
  boolean acceptsStart(ScannedLog log, LogPosition start) {
    if (isContradicted(log, start)) {
      return false;
    }
    return start.index() <= Math.max(getLastUsableIndex(log), getRetainedStartIndex(log))
        || listSuccessors(log).stream()
            .anyMatch(successor -> getFirstMarkerIndex(successor) == start.index());
  }

  private void addLocalSuccessors(NodeLogs node, List<Continuation> continuations) {
    List<ScannedLog> logs = node.listLogs();
    for (ScannedLog log : node.replacedLogs()) {
      LogPosition retained = findRetainedPosition(log);
      for (ScannedLog newerLog : logs.subList(0, logs.indexOf(log))) {
        ScannedGroup newer = getGroup(newerLog);
        boolean hasConflict = hasConflict(newer, getGroup(log));
        boolean hasContinued =
            !newer.isUnchangedSalvageOutput()
                && (hasConflict
                    || (mayHaveNewLeader(newer, log, retained)
                        && !endsAtSalvageOutput(
                            newer, logs.subList(logs.indexOf(newerLog) + 1, logs.indexOf(log)))));
        StoredState newerState = states.get(newerLog);
        boolean hasLostEntries =
            (newerLog.getGapCount() > 0 && !newerLog.isAbsent())
                || (newerState != null && newerState.appliedIndex() > newer.getLastIndex());
        if (hasContinued) {
          continuations.add(new Continuation(node, newerLog, getGroup(log).getLastTerm()));
        }
        if (hasConflict || hasContinued || hasLostEntries) {
          addSuccessor(log, newer);
        }
      }
    }
  }

  /**
   * Returns whether {@code newer} may have an entry after {@code retained} from a leader that was
   * elected after the salvage of {@code log}. Entries that the salvage copied from a peer also
   * follow {@code retained}, and log truncation deletes the reset record that identifies them.
   */
  private boolean mayHaveNewLeader(ScannedGroup newer, ScannedLog log, LogPosition retained) {
    long lastUniqueTerm =
        partiallyReadLogs.contains(log) ? 0 : Math.max(retained.term(), getLastUniqueTerm(log));
    long replacedTerm = getGroup(log).estimateTerm(newer.getLastIndex());
    return newer.getLastIndex() > retained.index()
        && (newer.getLastTerm() != replacedTerm || replacedTerm > lastUniqueTerm);
  }

  /**
   * Returns whether {@code newer} has the last position of an unchanged salvage output among {@code
   * olderLogs}. A leader that is elected after that salvage appends an entry of a higher term.
   */
  private boolean endsAtSalvageOutput(ScannedGroup newer, List<ScannedLog> olderLogs) {
    return olderLogs.stream()
        .filter(log -> log.getGapCount() == 0 && !partiallyReadLogs.contains(log))
        .map(this::getGroup)
        .anyMatch(
            output ->
                output.isUnchangedSalvageOutput()
                    && output.getLastIndex() == newer.getLastIndex()
                    && output.getLastTerm() == newer.getLastTerm());
  }

  /** A salvage by release 0.2.0 let the group reuse each term above the hard state that it read. */
  private long getLastUniqueTerm(ScannedLog log) {
    return partiallyReadLogs.contains(log) ? 0 : getGroup(log).getHardState().term();
  }

  /** The group may have continued while {@code node} was down. */
  private void addRemoteSuccessors(NodeLogs node, List<Continuation> continuations) {
    for (ScannedLog log : node.replacedLogs()) {
      for (Continuation continuation : continuations) {
        ScannedGroup remote = getGroup(continuation.log());
        boolean hasLaterTerm =
            getGroup(log).getLastTerm() <= continuation.oldTerm()
                && continuation.oldTerm() < remote.getLastTerm();
        if (!continuation.node().equals(node)
            && getGroup(log).getLastIndex() > 0
            && getGroup(log).getLastTerm() <= remote.getLastTerm()
            && (hasLaterTerm || hasConflict(remote, getGroup(log)))) {
          addSuccessor(log, remote);
        }
      }
    }
  }

  private long computeLastUsableIndex(ScannedLog log) {
    LogPosition retained = findRetainedPosition(log);
    long index =
        partiallyReadLogs.contains(log) || isContradicted(log, retained) ? 0 : retained.index();
    for (ScannedLog other : allLogs) {
      if (!isSuperseded(other)) {
        index = Math.max(index, findConfirmedIndex(log, getGroup(other)));
      }
    }
    return index;
  }

  /** Returns the highest index through which {@code log} has the history of {@code other}. */
  private long findConfirmedIndex(ScannedLog log, ScannedGroup other) {
    ScannedGroup group = getGroup(log);
    long lastUniqueTerm = getLastUniqueTerm(log);
    Map<Long, Long> lastIndexesByTerm = new HashMap<>();
    other.getIndexes().forEach(index -> lastIndexesByTerm.put(other.estimateTerm(index), index));
    for (long index : group.getIndexes().descendingSet()) {
      long term = group.estimateTerm(index);
      if (term <= lastUniqueTerm
          ? index <= lastIndexesByTerm.getOrDefault(term, 0L)
          : group.hasEqualEntry(other, index)) {
        return index;
      }
    }
    return 0;
  }

  /** Returns the end of the entries that a salvage of only {@code log} and its store retains. */
  private LogPosition findRetainedPosition(ScannedLog log) {
    ScannedGroup group = getGroup(log);
    long index = getRetainedStartIndex(log);
    long term = group.estimateTerm(index);
    for (LogEntry entry = group.readSuccessor(index, term);
        entry != null;
        entry = group.readSuccessor(index, term)) {
      index = entry.index();
      term = entry.term();
    }
    return new LogPosition(term, index);
  }

  private long getRetainedStartIndex(ScannedLog log) {
    StoredState state = states.get(log);
    return state != null && state.isAlwaysRetained() && state.appliedIndex() > 0
        ? state.appliedIndex()
        : getFirstMarkerIndex(getGroup(log));
  }

  private static long getFirstMarkerIndex(ScannedGroup group) {
    return group.getMarkers().isEmpty() ? 0 : group.getMarkers().firstKey();
  }

  private boolean isContradicted(ScannedLog log, LogPosition position) {
    return listSuccessors(log).stream()
        .anyMatch(successor -> contradictsPosition(successor, position));
  }

  private static boolean hasConflict(ScannedGroup newer, ScannedGroup older) {
    return contradictsPosition(newer, new LogPosition(older.getLastTerm(), older.getLastIndex()))
        || newer.findConflictingTerm(older).isPresent();
  }

  /** The terms of one history never decrease. */
  private static boolean contradictsPosition(ScannedGroup group, LogPosition position) {
    Long nextIndex = group.getIndexes().ceiling(position.index());
    return group.estimateTerm(position.index()) > position.term()
        || (nextIndex != null && group.estimateTerm(nextIndex) < position.term());
  }

  private void addSuccessor(ScannedLog log, ScannedGroup successor) {
    successors.computeIfAbsent(log, unused -> new ArrayList<>()).add(successor);
  }

  private List<ScannedGroup> listSuccessors(ScannedLog log) {
    return successors.getOrDefault(log, List.of());
  }

  private ScannedGroup getGroup(ScannedLog log) {
    return log.getGroup(groupId);
  }
}
