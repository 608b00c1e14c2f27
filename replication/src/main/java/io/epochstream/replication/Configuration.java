package io.epochstream.replication;

import io.epochstream.protocol.Fields;
import io.netty.buffer.ByteBuf;
import java.util.List;

/**
 * The content of a membership entry. Only this module sees suspensions: for placement and routing,
 * a suspended voter is an ordinary one.
 *
 * @param suspendedIds the voters that count in no {@link Quorum}
 * @param suspensionTerm the term in which {@code suspendedIds} was written, or 0 if it is empty
 */
record Configuration(Membership membership, List<Integer> suspendedIds, long suspensionTerm) {
  static final Configuration NONE = new Configuration(Membership.NONE);

  /** Drops the {@code suspendedIds} that are not voters, and sorts the others in voter order. */
  Configuration {
    suspendedIds = membership.voters().stream().filter(suspendedIds::contains).toList();
    suspensionTerm = suspendedIds.isEmpty() ? 0 : suspensionTerm;
  }

  Configuration(Membership membership) {
    this(membership, List.of(), 0);
  }

  /** A forced recovery cancels all earlier suspensions, by the increment of its term. */
  boolean isSuspended(int nodeId, long currentTerm) {
    return suspendedIds.contains(nodeId) && !Recovery.isForcedSince(suspensionTerm, currentTerm);
  }

  void write(ByteBuf output) {
    membership.write(output);
    Membership.writeNodeIds(output, suspendedIds);
    Fields.writeVarLong(output, suspensionTerm);
  }

  static Configuration read(ByteBuf input) {
    return new Configuration(
        Membership.read(input), Membership.readNodeIds(input), Fields.readVarLong(input));
  }
}
