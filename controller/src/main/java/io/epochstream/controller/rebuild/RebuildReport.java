package io.epochstream.controller.rebuild;

import io.epochstream.controller.metadata.Rebuild;
import java.util.List;

/**
 * The result of one round of a rebuild. The caller repeats its request while the state is {@link
 * State#IN_PROGRESS}.
 *
 * @param detail what the round waits for, or why it was refused
 * @param ranges the groups that this round has replaced, or that a preview would replace
 * @param stoppedReplicas those that may hold writes which their range's current shard lacks
 * @param notes the damage that salvages have found
 */
public record RebuildReport(
    State state,
    String detail,
    List<RangeReport> ranges,
    List<StoppedReplica> stoppedReplicas,
    List<String> notes) {
  /** How a round ended. */
  public enum State {
    /** Nothing was changed, because the request does not accept data loss. */
    PREVIEWED,
    IN_PROGRESS,
    /** Every group has a leader. */
    COMPLETE,
    REFUSED
  }

  /**
   * The replacement of one range, or of the controller.
   *
   * @param shardId the replaced group, or -1 if no reachable node knows the range's shard
   * @param lastSeenIndex the highest index that any log shows for the source's group
   * @param damagedStreams the streams that have lost stored records
   */
  public record RangeReport(
      int shardId,
      boolean controller,
      long startHash,
      long endHash,
      List<Integer> voters,
      Rebuild.Source source,
      boolean lossless,
      long lastSeenIndex,
      List<String> damagedStreams) {}

  /** A replica that only an operator may delete. */
  public record StoppedReplica(int nodeId, int shardId) {}

  public static RebuildReport of(State state, String detail) {
    return new RebuildReport(state, detail, List.of(), List.of(), List.of());
  }
}
