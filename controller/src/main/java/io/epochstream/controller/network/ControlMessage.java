package io.epochstream.controller.network;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.Nulls;
import com.google.common.net.HostAndPort;
import io.epochstream.controller.metadata.ClusterMap;
import io.epochstream.controller.metadata.FeatureLevelRecord;
import io.epochstream.controller.metadata.MetadataCodec;
import io.epochstream.controller.metadata.MetadataRecord;
import io.epochstream.controller.metadata.NodeRecord;
import io.epochstream.controller.metadata.Rebuild;
import io.epochstream.controller.metadata.RestorePlan;
import io.epochstream.controller.metadata.ShardDescriptor;
import io.epochstream.controller.placement.DiskState;
import io.epochstream.controller.placement.SplitCause;
import io.epochstream.protocol.Feature;
import io.epochstream.protocol.MalformedDataException;
import io.epochstream.protocol.NodeInfo;
import io.epochstream.protocol.VersionRange;
import io.epochstream.replication.group.CommitHistory;
import io.epochstream.runtime.Connection;
import io.epochstream.runtime.IncompatibleFrameException;
import io.epochstream.runtime.Service;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One frame of {@link Service#CONTROL}. A connection carries either one request and its reply, or a
 * relay link that starts with {@link Synchronize}. The type names are part of the wire format.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, include = JsonTypeInfo.As.WRAPPER_ARRAY)
@JsonSubTypes({
  @JsonSubTypes.Type(ControlMessage.Synchronize.class),
  @JsonSubTypes.Type(ControlMessage.GetDigest.class),
  @JsonSubTypes.Type(ControlMessage.Digest.class),
  @JsonSubTypes.Type(ControlMessage.Delta.class),
  @JsonSubTypes.Type(ControlMessage.Identify.class),
  @JsonSubTypes.Type(ControlMessage.Identified.class),
  @JsonSubTypes.Type(ControlMessage.ConfirmIntact.class),
  @JsonSubTypes.Type(ControlMessage.Join.class),
  @JsonSubTypes.Type(ControlMessage.RestoreState.class),
  @JsonSubTypes.Type(ControlMessage.ConfirmMachine.class),
  @JsonSubTypes.Type(ControlMessage.Ping.class),
  @JsonSubTypes.Type(ControlMessage.GetReaderLoad.class),
  @JsonSubTypes.Type(ControlMessage.ReaderLoad.class),
  @JsonSubTypes.Type(ControlMessage.ConfirmLearner.class),
  @JsonSubTypes.Type(ControlMessage.StoreNode.class),
  @JsonSubTypes.Type(ControlMessage.ConfirmRemoval.class),
  @JsonSubTypes.Type(ControlMessage.ConfirmAbsence.class),
  @JsonSubTypes.Type(ControlMessage.StartReplica.class),
  @JsonSubTypes.Type(ControlMessage.Diverged.class),
  @JsonSubTypes.Type(ControlMessage.SurveyNode.class),
  @JsonSubTypes.Type(ControlMessage.Surveyed.class),
  @JsonSubTypes.Type(ControlMessage.StoreRebuild.class),
  @JsonSubTypes.Type(ControlMessage.CommitRebuild.class),
  @JsonSubTypes.Type(ControlMessage.StoreFeatureLevel.class),
  @JsonSubTypes.Type(ControlMessage.CommitFeatureLevel.class),
  @JsonSubTypes.Type(ControlMessage.ListLogs.class),
  @JsonSubTypes.Type(ControlMessage.LogList.class),
  @JsonSubTypes.Type(ControlMessage.ReadLogFile.class),
  @JsonSubTypes.Type(ControlMessage.LogFileChunk.class),
  @JsonSubTypes.Type(ControlMessage.RepairRow.class),
  @JsonSubTypes.Type(ControlMessage.RepairedRow.class),
  @JsonSubTypes.Type(ControlMessage.AddNode.class),
  @JsonSubTypes.Type(ControlMessage.CheckNode.class),
  @JsonSubTypes.Type(ControlMessage.SetNodeState.class),
  @JsonSubTypes.Type(ControlMessage.SetZone.class),
  @JsonSubTypes.Type(ControlMessage.RequestSplit.class),
  @JsonSubTypes.Type(ControlMessage.GetStatistics.class),
  @JsonSubTypes.Type(ControlMessage.Accepted.class),
  @JsonSubTypes.Type(ControlMessage.Pong.class),
  @JsonSubTypes.Type(ControlMessage.Unavailable.class),
  @JsonSubTypes.Type(ControlMessage.Refused.class),
  @JsonSubTypes.Type(ControlMessage.Joined.class),
  @JsonSubTypes.Type(ControlMessage.Enlisted.class),
  @JsonSubTypes.Type(ControlMessage.Statistics.class)
})
public sealed interface ControlMessage {
  /**
   * Opens a relay link, in each direction, with the sender's {@link ClusterMap#computeChecksum}.
   */
  record Synchronize(long checksum) implements ControlMessage {}

  /** Sent on a relay link whose checksums differ. Answered by {@link Digest}. */
  record GetDigest() implements ControlMessage {}

  /** The sender's {@link ClusterMap#getDigest}. */
  record Digest(long[] digest) implements ControlMessage {
    public Digest {
      checkArgument(
          digest.length == ClusterMap.DIGEST_BUCKET_COUNT,
          "the digest has %s buckets, expected %s",
          digest.length,
          ClusterMap.DIGEST_BUCKET_COUNT);
    }
  }

  /** Records that the other end of a relay link may lack. */
  record Delta(List<MetadataRecord> records) implements ControlMessage {}

  /**
   * Asks any node for an identity. The id of {@code node} is ignored. Answered by {@link Joined},
   * or by {@link Enlisted} before the founding.
   *
   * @param enlistedClusterId the sender's {@link Enlistment#getClusterId}
   * @param featureLevels the levels that the sender supports
   */
  record Join(NodeInfo node, String enlistedClusterId, VersionRange featureLevels)
      implements ControlMessage {
    public Join(NodeInfo node) {
      this(node, "", Feature.SUPPORTED_LEVELS);
    }
  }

  /**
   * The request and the reply between two nodes that await a restore.
   *
   * @param clusterId in a request, the sender's {@link Enlistment#getClusterId}. In a reply, the id
   *     that the founder proposes, or empty
   * @param records the sender's map, or empty unless the two checksums are known to differ
   */
  record RestoreState(
      RestorePlan plan,
      int nodeId,
      String clusterId,
      List<Integer> lostNodeIds,
      long mapChecksum,
      List<MetadataRecord> records)
      implements ControlMessage {}

  /**
   * Accepted by the node {@code nodeId} if its {@code --machine} equals {@code machine}, and
   * refused if it differs.
   */
  record ConfirmMachine(int nodeId, String machine) implements ControlMessage {}

  /** The only request that a node of another cluster answers, with {@link Identified}. */
  record Identify() implements ControlMessage {}

  /**
   * The answer to {@link Identify}.
   *
   * @param clusterId empty if the node belongs to no cluster yet
   */
  record Identified(String clusterId) implements ControlMessage {}

  /** Accepted by a node that keeps no damaged files in quarantine, and refused by any other. */
  record ConfirmIntact() implements ControlMessage {}

  /** Only the node {@code nodeId} answers with {@link Pong}. */
  record Ping(int nodeId) implements ControlMessage {}

  /**
   * Answered by {@link ReaderLoad}, only by the node {@code nodeId} and if it takes more readers.
   */
  record GetReaderLoad(int nodeId) implements ControlMessage {}

  /** A node's readers, and the number of I/O loops that serve them. */
  record ReaderLoad(int readerCount, int loopCount) implements ControlMessage {}

  /** Accepted only by the node {@code nodeId}. */
  record ConfirmLearner(int nodeId) implements ControlMessage {}

  /** Accepted only by the node {@code recipientId}, once its map file has {@code node}. */
  record StoreNode(int recipientId, NodeRecord node) implements ControlMessage {}

  /**
   * Accepted only by the group's confirmed leader, and only if {@code nodeId} is not a member.
   *
   * @param history the commits of the replica that would be deleted
   * @param minGeneration the generation that the group has reached if it removed the node after
   *     those commits
   */
  record ConfirmRemoval(int groupId, int nodeId, CommitHistory history, long minGeneration)
      implements ControlMessage {}

  /**
   * Accepted only by the group's confirmed leader, and only if {@code nodeId} is not a member and
   * the group has not split since {@code rangeIndex}.
   */
  record ConfirmAbsence(int groupId, int nodeId, long rangeIndex) implements ControlMessage {}

  /** Answers a {@link ConfirmRemoval} whose commit the group has lost. */
  record Diverged(int leaderId) implements ControlMessage {}

  /**
   * Tells a node that a group without a leader needs its vote.
   *
   * @param group the sender's replica, whose membership may be uncommitted
   */
  record StartReplica(ShardDescriptor group) implements ControlMessage {}

  /**
   * Asks the node {@code nodeId} for its part in a rebuild. Answered by {@link Surveyed}.
   *
   * @param mapChecksum the sender's {@link ClusterMap#computeChecksum}
   */
  record SurveyNode(int nodeId, long mapChecksum, NodeSurvey.Task task) implements ControlMessage {}

  /** The answer to {@link SurveyNode}, with the node's records unless the maps were equal. */
  record Surveyed(NodeSurvey survey, byte[] encodedRecords) implements ControlMessage {}

  /** Accepted once the node has stored the rebuild of the controller, which no log can commit. */
  record StoreRebuild(Rebuild rebuild) implements ControlMessage {}

  /** Accepted once the node {@code nodeId} has {@code level} on its disk. */
  record StoreFeatureLevel(int nodeId, FeatureLevelRecord level) implements ControlMessage {}

  /** Asks for a node's current and quarantined logs. Answered by {@link LogList}. */
  record ListLogs() implements ControlMessage {}

  /** The answer to {@link ListLogs}, newest first. */
  record LogList(List<Log> logs) implements ControlMessage {
    /**
     * One log, whose files have one of the two stamps. An earlier salvage may have {@code replaced}
     * it.
     */
    public record Log(
        String name, boolean replaced, long stamp, long previousStamp, List<String> fileNames) {}
  }

  /** Asks for a part of a file from a {@link LogList}. Answered by {@link LogFileChunk}. */
  record ReadLogFile(String logName, String fileName, long offset) implements ControlMessage {}

  /** The answer to {@link ReadLogFile}, which is empty at the end of the file. */
  record LogFileChunk(byte[] bytes) implements ControlMessage {}

  /**
   * Asks the replica of {@code groupId} on {@code nodeId}, if it is in {@code term}, for the
   * records of a damaged row. It answers {@link Refused} if it has no state.
   *
   * @param salvagedHistory if not null, a replica whose commits fit this history answers in any
   *     term and role, and so does one from before the group's split
   */
  record RepairRow(
      int nodeId,
      int groupId,
      long term,
      byte[] encodedRequest,
      @JsonSetter(nulls = Nulls.SET) @Nullable CommitHistory salvagedHistory)
      implements ControlMessage {
    /** The answer of a replica that may have another history. Release 0.4.0 has the same text. */
    public static final Unavailable OTHER_HISTORY =
        new Unavailable("the replica is not in that term");

    /** Returns whether {@code reply} proves nothing about the replica, as after a timeout. */
    public static boolean isInconclusive(ControlMessage reply) {
      return reply instanceof Unavailable && !reply.equals(OTHER_HISTORY);
    }
  }

  /** The answer to {@link RepairRow}. */
  record RepairedRow(byte[] encodedReply) implements ControlMessage {}

  /** A request that only the controller's leader serves. */
  sealed interface ControllerRequest extends ControlMessage {}

  /** A forwarded {@link Join} for an unknown address. */
  record AddNode(NodeInfo node) implements ControllerRequest {}

  /**
   * Accepted once {@code rebuild} has committed with new ids, and only if the controller knows as
   * many rebuilds as the sender did.
   */
  record CommitRebuild(Rebuild rebuild, int knownRebuildCount) implements ControllerRequest {}

  /** Accepted once {@code level} has committed, and only if {@code nodeIds} has every member. */
  record CommitFeatureLevel(FeatureLevelRecord level, List<Integer> nodeIds)
      implements ControllerRequest {}

  /** Reports that a node's health seems to differ from its record. The controller then pings it. */
  record CheckNode(int nodeId) implements ControllerRequest {}

  /** Drains, removes or reactivates all of {@code nodeIds}, or none. */
  record SetNodeState(List<Integer> nodeIds, NodeRecord.State state) implements ControllerRequest {}

  /** Moves the machine of a node, with all its nodes, to {@code zone}. */
  record SetZone(int nodeId, String zone) implements ControllerRequest {}

  /** Reports a hot or large shard, whose range ends at {@code endHash}. */
  record RequestSplit(int shardId, long endHash, SplitCause cause) implements ControllerRequest {}

  /** Answered by {@link Statistics}. */
  record GetStatistics() implements ControllerRequest {}

  /** The request succeeded. */
  record Accepted() implements ControlMessage {}

  /**
   * The answer to {@link Ping}, with {@code recovering} as in the node's record.
   *
   * @param suspendedNodeIds the nodes that some local replica knows to be suspended
   * @param featureLevels the levels that the node supports
   */
  record Pong(
      boolean recovering,
      DiskState diskState,
      List<Integer> ledGroupIds,
      List<Integer> suspendedNodeIds,
      VersionRange featureLevels,
      @JsonSetter(nulls = Nulls.AS_EMPTY) boolean slow)
      implements ControlMessage {}

  /** The request may succeed later or on another node. Also stands for a missing reply. */
  record Unavailable(String reason) implements ControlMessage {}

  /** Repeating the request is pointless. */
  record Refused(String reason) implements ControlMessage {}

  /**
   * The joining node will be a founding member of a cluster that does not exist yet. It keeps
   * asking, mostly at {@code source}, which receives the first map before it.
   *
   * @param proposedClusterId the id that the node must store and return, or empty until the founder
   *     has enough nodes
   */
  record Enlisted(String progress, HostAndPort source, String proposedClusterId)
      implements ControlMessage {}

  /** The identity of a joining node, and the answering node's {@link ClusterMap#encodeRecords}. */
  record Joined(String clusterId, NodeInfo node, byte[] encodedRecords) implements ControlMessage {}

  /**
   * The answer to {@link GetStatistics}. {@code diskStates} omits the nodes that are OK.
   *
   * @param planning whether the controller knows of a change for which it has yet to commit plans
   * @param mapChecksum the controller's {@link ClusterMap#computeChecksum}
   */
  record Statistics(
      ControllerStatistics counters,
      Map<Integer, DiskState> diskStates,
      boolean planning,
      long mapChecksum)
      implements ControlMessage {}

  /** A message with the id of the sender's cluster, which is empty until the sender has joined. */
  record Envelope(String clusterId, ControlMessage message) {
    public static Envelope decodeFrame(ByteBuf frame) {
      try {
        return MetadataCodec.decodeValue(ByteBufUtil.getBytes(frame), Envelope.class);
      } catch (MalformedDataException e) {
        String detail = String.valueOf(e.getMessage()).replaceAll("[^ -~]", " ");
        throw new IncompatibleFrameException(
            "cannot decode its control message (%.120s), so it probably runs another release"
                .formatted(detail),
            e);
      }
    }

    public void sendTo(Connection connection) {
      connection.send(connection.allocateFrame().writeBytes(MetadataCodec.encodeValue(this)));
    }
  }
}
