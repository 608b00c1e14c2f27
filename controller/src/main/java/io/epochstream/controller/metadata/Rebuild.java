package io.epochstream.controller.metadata;

import io.epochstream.replication.group.CommitHistory;
import io.epochstream.replication.group.LogPosition;
import io.epochstream.replication.group.Membership;
import java.util.ArrayList;
import java.util.List;

/**
 * Replaces groups that may have lost commits. It never changes, and a map never drops it.
 *
 * <p>Group ids only rise, so the id of a rebuilt group is also the <em>epoch</em> of its range: it
 * replaces every group with a lower id whose start hash it covers.
 *
 * @param replacedIds the groups whose replicas were known, also those without a range
 * @param participantIds the nodes whose replicas were compared. Any other node may hold later
 *     commits
 * @param comparedLogs the participants' logs of the replaced groups, and those of the sources. A
 *     node with an old disk can have another history
 * @param seed with {@code timeMs}, determines how the source of a group records its loss
 * @param groups have consecutive ids. A controller is the only group of its record
 */
public record Rebuild(
    List<Integer> replacedIds,
    List<Integer> participantIds,
    List<ComparedLog> comparedLogs,
    long seed,
    long timeMs,
    List<Group> groups)
    implements MetadataRecord {
  /** The log index of a rebuilt shard's first state. */
  public static final long STATE_INDEX = 1;

  /** One log of a replaced group, with its end and its commits. */
  public record ComparedLog(int groupId, LogPosition last, CommitHistory history) {}

  /** Where the first state of a group comes from. */
  public enum SourceKind {
    /** A sealed replica, with its whole log. */
    REPLICA,
    /** A copy of damaged files, with the entries that any node's logs still have. */
    SALVAGE,
    /** Nowhere: the state is empty. */
    NONE,
    /** A base in an object store, with the entries after it. */
    BACKUP
  }

  /**
   * Where a backup has a group's first state.
   *
   * @param basePath names the base within the backup at {@code url}
   * @param untilMs no entry with a later wall clock time is applied
   */
  public record BackupLocation(String url, String basePath, long untilMs) {
    static final BackupLocation NONE = new BackupLocation("", "", 0);
  }

  /**
   * The first state of a group.
   *
   * @param groupId the replaced group whose log is applied through {@code last}
   * @param nodeIds the voters that have this source. The others copy a snapshot
   * @param backup has empty fields unless {@code kind} is {@link SourceKind#BACKUP}
   */
  public record Source(
      SourceKind kind,
      int groupId,
      LogPosition last,
      List<Integer> nodeIds,
      BackupLocation backup) {
    public Source(SourceKind kind, int groupId, LogPosition last, List<Integer> nodeIds) {
      this(kind, groupId, last, nodeIds, BackupLocation.NONE);
    }
  }

  /**
   * One new group.
   *
   * @param suspendedIds the voters that are lost nodes, because no other machine was available
   * @param lossless whether {@code source} provably has every commit of the range
   */
  public record Group(
      int id,
      long startHash,
      long endHash,
      List<Integer> voters,
      List<Integer> suspendedIds,
      long generation,
      Source source,
      boolean lossless) {
    /**
     * A controller without a majority starts with its running voters, so that other nodes can join.
     */
    public ShardDescriptor toDescriptor() {
      Membership membership = new Membership(voters, List.of());
      if (!membership.hasQuorum(nodeId -> !suspendedIds.contains(nodeId))) {
        membership =
            new Membership(
                voters.stream().filter(nodeId -> !suspendedIds.contains(nodeId)).toList(),
                List.of());
      }
      return new ShardDescriptor(
          Version.INITIAL,
          id,
          startHash,
          endHash,
          endHash == 0 ? 0 : STATE_INDEX,
          membership,
          generation);
    }

    ShardPlan toPlan() {
      return new ShardPlan(Version.INITIAL, id, startHash, endHash, endHash - startHash, voters);
    }
  }

  @Override
  public int id() {
    return groups.get(0).id();
  }

  @Override
  public Version version() {
    return Version.INITIAL;
  }

  /** Returns whether this record declares a restore, which discards all later writes unseen. */
  public boolean declaresRestore() {
    return replacedIds.isEmpty();
  }

  /** Returns a copy whose groups have the ids from {@code firstId} on. */
  public Rebuild withFirstId(int firstId) {
    List<Group> numbered = new ArrayList<>();
    for (Group group : groups) {
      numbered.add(
          new Group(
              firstId + numbered.size(),
              group.startHash(),
              group.endHash(),
              group.voters(),
              group.suspendedIds(),
              group.generation(),
              group.source(),
              group.lossless()));
    }
    return new Rebuild(replacedIds, participantIds, comparedLogs, seed, timeMs, numbered);
  }
}
