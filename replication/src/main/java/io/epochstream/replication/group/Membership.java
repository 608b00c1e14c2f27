package io.epochstream.replication.group;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochstream.protocol.Fields;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.stream.Stream;

/**
 * The nodes of one group.
 *
 * @param voters the nodes that form quorums, with the preferred leader first
 * @param learners the nodes that only receive the log
 */
public record Membership(List<Integer> voters, List<Integer> learners) {
  /** The membership of a replica that knows nothing about its group. */
  public static final Membership NONE = new Membership(List.of(), List.of());

  public Membership {
    voters = List.copyOf(voters);
    learners = List.copyOf(learners);

    Set<Integer> seenIds = new HashSet<>();
    for (int nodeId : concatenate(voters, learners)) {
      checkArgument(
          nodeId > 0 && seenIds.add(nodeId),
          "voters %s and learners %s must be distinct, positive node ids",
          voters,
          learners);
    }
  }

  /** Returns the voters, then the learners. */
  public List<Integer> getMembers() {
    return concatenate(voters, learners);
  }

  /** Adds {@code nodeId} as a learner, unless it is already a member. */
  public Membership withLearner(int nodeId) {
    return contains(nodeId) ? this : new Membership(voters, concatenate(learners, List.of(nodeId)));
  }

  /** Makes {@code nodeId} a voter. */
  public Membership withVoter(int nodeId) {
    return voters.contains(nodeId)
        ? this
        : new Membership(concatenate(voters, List.of(nodeId)), exclude(learners, nodeId));
  }

  /** Makes {@code nodeId} the first voter. */
  public Membership withPreferredLeader(int nodeId) {
    return new Membership(
        concatenate(List.of(nodeId), exclude(voters, nodeId)), exclude(learners, nodeId));
  }

  public Membership without(int nodeId) {
    return new Membership(exclude(voters, nodeId), exclude(learners, nodeId));
  }

  public boolean contains(int nodeId) {
    return voters.contains(nodeId) || learners.contains(nodeId);
  }

  /** Returns whether a majority of the voters meets {@code condition}. */
  public boolean hasQuorum(IntPredicate condition) {
    int count = 0;
    for (int voterId : voters) {
      count += condition.test(voterId) ? 1 : 0;
    }
    return count >= getQuorumSize();
  }

  /**
   * Returns whether the nodes that meet {@code condition} include a quorum of this membership, or
   * of a successor that they could have committed among themselves.
   */
  public boolean canCommitAlone(IntPredicate condition, int minVoterCount) {
    return hasQuorum(condition)
        || Stream.concat(learners.stream().map(this::withVoter), voters.stream().map(this::without))
            .anyMatch(next -> next.voters().size() >= minVoterCount && next.hasQuorum(condition));
  }

  /** A move may remove one voter before it promotes the successor. */
  public static int getMinVoterCount(int replicationFactor) {
    return Math.max(1, replicationFactor - 1);
  }

  /** Returns the highest value that a majority of the voters has reached. */
  public long computeQuorumValue(IntToLongFunction valueByVoter) {
    long[] values = new long[voters.size()];
    Arrays.setAll(values, index -> valueByVoter.applyAsLong(voters.get(index)));
    Arrays.sort(values);
    return values[values.length - getQuorumSize()];
  }

  private int getQuorumSize() {
    return voters.size() / 2 + 1;
  }

  void write(ByteBuf output) {
    writeNodeIds(output, voters);
    writeNodeIds(output, learners);
  }

  public static void writeNodeIds(ByteBuf output, List<Integer> nodeIds) {
    Fields.writeVarLong(output, nodeIds.size());
    nodeIds.forEach(nodeId -> Fields.writeVarLong(output, nodeId));
  }

  public static Membership read(ByteBuf input) {
    return new Membership(readNodeIds(input), readNodeIds(input));
  }

  public static List<Integer> readNodeIds(ByteBuf input) {
    List<Integer> nodeIds = new ArrayList<>();
    for (int remaining = Fields.readLength(input); remaining > 0; remaining--) {
      nodeIds.add(Fields.readVarInt(input));
    }
    return nodeIds;
  }

  private static List<Integer> concatenate(List<Integer> first, List<Integer> second) {
    return second.isEmpty() ? first : Stream.concat(first.stream(), second.stream()).toList();
  }

  private static List<Integer> exclude(List<Integer> nodeIds, int excludedId) {
    return nodeIds.stream().filter(nodeId -> nodeId != excludedId).toList();
  }
}
