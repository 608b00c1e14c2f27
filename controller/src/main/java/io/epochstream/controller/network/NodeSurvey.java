package io.epochstream.controller.network;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.epochstream.controller.metadata.Rebuild;
import io.epochstream.protocol.ShardRoute;
import io.epochstream.replication.group.CommitHistory;
import io.epochstream.replication.group.LogLoss;
import io.epochstream.replication.group.LogPosition;
import io.epochstream.replication.group.LogSummary;
import java.util.List;
import java.util.Map;

/**
 * What one node can contribute to a rebuild.
 *
 * @param intactLogEnds by group id, the last position of each log that has lost no entry
 * @param rebuildCount the number of rebuilds in the node's map
 * @param buildingIds the rebuilt groups whose first state this node is writing
 * @param hasLogsToSalvage whether a log in quarantine, or beside a lost or copied state, can hold
 *     commits
 */
public record NodeSurvey(
    List<Replica> replicas,
    Map<Integer, LogPosition> intactLogEnds,
    int rebuildCount,
    List<Integer> buildingIds,
    boolean hasLogsToSalvage,
    Salvage salvage) {
  /** The most damaged streams that a survey names per shard, so that it fits in one frame. */
  public static final int MAX_LISTED_STREAMS = 200;

  /** What a node does before it answers. */
  public enum Action {
    INSPECT,
    /** Salvages into temporary files, if there are logs to read. */
    PREVIEW,
    /** Also seals the groups, and adds salvaged entries to their logs. */
    SEAL
  }

  /**
   * A request to one node.
   *
   * @param groups the ids and ranges of the groups to replace
   * @param logNodeIds the nodes whose logs a salvage reads, or none if it is not needed
   * @param firstNewGroupId no group from this id on exists yet, so the node has lost none of them
   * @param discardedGroupIds the groups whose stopped replicas the node deletes
   * @param backups the states in a backup that the salvage also extends with its logs
   * @param defersQuarantine whether a sealed replica with an irreparable row keeps its files in
   *     use, because other nodes may still need its intact rows
   */
  public record Task(
      Action action,
      List<ShardRoute> groups,
      List<Integer> logNodeIds,
      int firstNewGroupId,
      boolean acceptsUnstampedSegments,
      List<Integer> discardedGroupIds,
      @JsonSetter(nulls = Nulls.AS_EMPTY) List<BackupState> backups,
      @JsonSetter(nulls = Nulls.AS_EMPTY) boolean defersQuarantine) {
    public static final Task INSPECT =
        new Task(Action.INSPECT, List.of(), List.of(), 0, false, List.of(), List.of(), false);
  }

  /**
   * The state that a backup has of {@code route}.
   *
   * @param history that of the shard {@code route.id()} through {@code source.last()}
   */
  public record BackupState(ShardRoute route, Rebuild.Source source, CommitHistory history) {}

  /** The condition of a replica. */
  public enum Condition {
    /** It is still reading its log, so the other fields mean nothing. */
    STARTING,
    LEADING,
    /** It follows or campaigns. */
    RUNNING,
    /** It needs no operator unless an awaited node is lost. */
    RECOVERING,
    /** Its peers may have lost commits, so it waits for an operator. */
    BLOCKED,
    SEALED
  }

  /**
   * One replica.
   *
   * @param diverged whether it has stopped because it and its group have different histories
   * @param appliedIndex can exceed the log, which an old disk or a crash has shortened
   * @param markerIndex the replica can install no state below this index
   * @param retained whether a rebuild has replaced it, and only an operator may delete it
   * @param damagedStreams in a preview, the first of the streams with unreadable records
   * @param unlistedStreamCount the number of the others
   */
  public record Replica(
      ShardRoute route,
      Condition condition,
      boolean diverged,
      boolean retained,
      boolean hasState,
      long appliedIndex,
      long markerIndex,
      LogLoss.Cause loss,
      List<Integer> awaitedNodeIds,
      LogSummary log,
      CommitHistory history,
      @JsonSetter(nulls = Nulls.AS_EMPTY) List<String> damagedStreams,
      @JsonSetter(nulls = Nulls.AS_EMPTY) int unlistedStreamCount) {
    public int countDamagedStreams() {
      return damagedStreams.size() + unlistedStreamCount;
    }
  }

  /** The progress of a node's salvage. */
  public enum SalvageState {
    RUNNING,
    FINISHED,
    FAILED
  }

  /**
   * A node's salvage.
   *
   * @param notes for the operator: the damage that was found, or the cause of the failure
   */
  public record Salvage(SalvageState state, List<SalvagedShard> shards, List<String> notes) {
    public static final Salvage RUNNING = new Salvage(SalvageState.RUNNING, List.of(), List.of());
    public static final Salvage NONE = new Salvage(SalvageState.FINISHED, List.of(), List.of());
  }

  /** Where a salvaged shard's state is from. */
  public enum Origin {
    /** The running replica, whose log a seal extends. */
    REPLICA,
    /**
     * A store in quarantine, the copy of a sealed replica, a backup, or the first entry of a log.
     */
    DAMAGED_FILES,
    /** Files that the salvage of an earlier release replaced, which may hold another history. */
    REPLACED_FILES
  }

  /**
   * The state that a salvage has reached for one shard.
   *
   * @param history is empty for {@link Origin#REPLICA}, whose {@link Replica} has it
   * @param lastSeenIndex the highest index of the shard in any of the logs
   * @param damagedStreams the first of the streams that have lost stored records
   * @param unlistedStreamCount the number of the others
   */
  public record SalvagedShard(
      ShardRoute route,
      Origin origin,
      LogSummary log,
      CommitHistory history,
      long lastSeenIndex,
      List<String> damagedStreams,
      @JsonSetter(nulls = Nulls.AS_EMPTY) int unlistedStreamCount) {
    public int countDamagedStreams() {
      return damagedStreams.size() + unlistedStreamCount;
    }
  }
}
