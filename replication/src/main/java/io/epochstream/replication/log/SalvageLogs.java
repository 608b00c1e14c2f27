package io.epochstream.replication.log;

import io.epochstream.replication.group.LogPosition;
import io.epochstream.storage.wal.ScannedGroup;
import io.epochstream.storage.wal.ScannedLog;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The logs that a salvage reads, each list by precedence.
 *
 * @param replaced the logs that the salvage of an earlier release has replaced. Their groups may
 *     have continued without their last entries
 */
public record SalvageLogs(List<ScannedLog> current, List<ScannedLog> replaced) {
  /** Returns the current logs, and then the replaced ones. */
  public List<ScannedLog> listAll() {
    return Stream.concat(current.stream(), replaced.stream()).toList();
  }

  /** Returns whether a current log has {@code position}. */
  public boolean isCurrentPosition(int groupId, LogPosition position) {
    return streamCurrent(groupId)
        .anyMatch(
            group ->
                group.hasTerm(position.index())
                    && group.estimateTerm(position.index()) == position.term());
  }

  /** Returns whether a current log has {@code position}, or ends before it in the same term. */
  public boolean isInCurrentTerm(int groupId, LogPosition position) {
    return streamCurrent(groupId)
        .anyMatch(group -> group.estimateTerm(position.index()) == position.term());
  }

  /** Returns which positions of the replaced {@code log} may be combined with the current logs. */
  public Predicate<LogPosition> createFilter(int groupId, ScannedLog log) {
    ScannedGroup replacedGroup = log.getGroup(groupId);
    List<ScannedGroup> groups = streamCurrent(groupId).toList();
    // Release 0.2.0 reused each term above the hard state that it read, and skipped a segment with
    // a damaged header.
    long lastUniqueTerm = log.hasDamagedHeader() ? 0 : replacedGroup.getHardStateTerm();
    long lastCommonIndex =
        replacedGroup.getIndexes().descendingSet().stream()
            .filter(
                index ->
                    groups.stream().anyMatch(group -> replacedGroup.hasEqualEntry(group, index)))
            .findFirst()
            .orElse(0L);
    Predicate<LogPosition> isRejected =
        position ->
            groups.stream()
                .anyMatch(
                    group ->
                        contradicts(group, position)
                            || (position.term() > lastUniqueTerm
                                && hasAdjacentTerm(group, position)));
    // The entries after a rejected one belong to its history, unless a gap hides its truncation.
    Predicate<LogPosition> followsRejectedEntry =
        replacedGroup.getIndexes().tailSet(lastCommonIndex, false).stream()
            .map(index -> new LogPosition(replacedGroup.estimateTerm(index), index))
            .filter(isRejected)
            .findFirst()
            .<Predicate<LogPosition>>map(
                first ->
                    position ->
                        position.index() > first.index()
                            && (log.getGapCount() == 0 || position.term() == first.term()))
            .orElse(position -> false);
    return position ->
        position.index() <= lastCommonIndex || !isRejected.or(followsRejectedEntry).test(position);
  }

  /** The terms of one history never decrease. */
  private static boolean contradicts(ScannedGroup group, LogPosition position) {
    Long nextIndex = group.getIndexes().ceiling(position.index());
    return group.estimateTerm(position.index()) > position.term()
        || (nextIndex != null && group.estimateTerm(nextIndex) < position.term());
  }

  /** Returns whether the nearest entry on either side of {@code position} has its term. */
  private static boolean hasAdjacentTerm(ScannedGroup group, LogPosition position) {
    Long nextIndex = group.getIndexes().ceiling(position.index());
    return group.estimateTerm(position.index()) == position.term()
        || (nextIndex != null && group.estimateTerm(nextIndex) == position.term());
  }

  private Stream<ScannedGroup> streamCurrent(int groupId) {
    return current.stream().map(log -> log.getGroup(groupId));
  }
}
