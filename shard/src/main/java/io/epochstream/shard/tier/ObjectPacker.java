package io.epochstream.shard.tier;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import io.epochstream.core.RowCodec;
import io.epochstream.core.StreamState;
import io.epochstream.core.StreamUpdate;
import io.epochstream.core.tier.BlockLocation;
import io.epochstream.core.tier.Extent;
import io.epochstream.core.tier.NameStub;
import io.epochstream.core.tier.ObjectId;
import io.epochstream.protocol.StreamNames;
import io.epochstream.shard.store.NamePage;
import io.epochstream.shard.store.StreamId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Builds and uploads one record object. Each name takes consecutive blocks of its own. */
public final class ObjectPacker {
  private static final Logger LOG = LoggerFactory.getLogger(ObjectPacker.class);

  private final ObjectTier tier;
  private final int blockBytes;
  private final List<NamePlan> plans;

  /** The records that the object takes of one name, and the extents that it replaces. */
  private record NameContents(
      NamePlan plan, ListMultimap<Long, CommitPart> parts, Set<BlockLocation> copiedBlocks) {}

  ObjectPacker(ObjectTier tier, int blockBytes, List<NamePlan> plans) {
    this.tier = tier;
    this.blockBytes = blockBytes;
    this.plans = plans;
  }

  /** Returns once the object is durable. Blocks. */
  public List<PackedName> uploadObject(int shardId, long deadlineMs, long nonce) {
    List<NameContents> names = plans.stream().map(this::gatherContents).toList();
    long offsetCount =
        names.stream()
            .flatMap(name -> name.parts().values().stream())
            .mapToLong(part -> part.getEndOffset() - part.offset())
            .sum();
    ObjectTier.ObjectWriter writer =
        tier.createObject(
            new ObjectId(
                tier.getOrigin(),
                shardId,
                plans.get(0).name().hash(),
                plans.get(plans.size() - 1).name().hash(),
                deadlineMs,
                offsetCount,
                nonce));
    List<PackedName> packed = names.stream().map(name -> writeName(name, writer)).toList();
    writer.uploadObject();
    return packed;
  }

  /** An unreadable block stays where it is, so that it does not stop the other records. */
  private NameContents gatherContents(NamePlan plan) {
    Map<BlockLocation, RecordBlock> blocks = new HashMap<>();
    for (BlockLocation location : plan.copiedBlocks()) {
      try {
        blocks.put(location, (RecordBlock) Block.decode(tier.readBlock(location)));
      } catch (UnreadableBlockException e) {
        LOG.error("Cannot copy the records of \"{}\": {}", plan.name().plainName(), e.getMessage());
      }
    }
    ListMultimap<Long, CommitPart> parts =
        MultimapBuilder.linkedHashKeys().arrayListValues().build();
    for (NamePage.Member member : plan.name().members()) {
      long incarnation = member.id().incarnation();
      long firstOffset = member.state().getFirstOffset();
      for (Extent extent : member.extents()) {
        RecordBlock block = blocks.get(extent.block());
        if (block != null) {
          block
              .listParts(incarnation, extent, firstOffset)
              .forEach(part -> parts.put(incarnation, part.trimTo(firstOffset)));
        }
      }
      parts.putAll(incarnation, plan.localParts().get(incarnation));
    }
    return new NameContents(plan, parts, blocks.keySet());
  }

  private PackedName writeName(NameContents contents, ObjectTier.ObjectWriter writer) {
    NamePage.Name name = contents.plan().name();
    ListMultimap<Long, Extent> newExtents = writeRecords(contents.parts(), writer);
    List<StreamUpdate.Offload> offloads = new ArrayList<>();
    Map<StreamId, List<Extent>> extents = new HashMap<>();
    for (NamePage.Member member : name.members()) {
      List<Extent> added = List.copyOf(newExtents.get(member.id().incarnation()));
      List<Extent> all = new ArrayList<>(added);
      List<Long> replacedEndOffsets = new ArrayList<>();
      for (Extent extent : member.extents()) {
        if (contents.copiedBlocks().contains(extent.block())) {
          replacedEndOffsets.add(extent.endOffset());
        } else {
          all.add(extent);
        }
      }
      all.sort(Comparator.comparingLong(Extent::offset));
      checkContiguous(member, all);
      extents.put(member.id(), all);
      if (!added.isEmpty()) {
        offloads.add(
            new StreamUpdate.Offload(
                member.state().getName(), member.id().incarnation(), replacedEndOffsets, added));
      }
    }
    return new PackedName(
        name.hash(),
        name.plainName(),
        offloads,
        contents.plan().archives() ? writeState(name, extents, writer) : List.of(),
        extents);
  }

  /** Replicas delete all local records before the last extent's end, so a gap would lose some. */
  private static void checkContiguous(NamePage.Member member, List<Extent> extents) {
    long offset = member.state().getFirstOffset();
    for (Extent extent : extents) {
      checkState(
          extent.containsOffset(offset),
          "stream %s has no extent at offset %s",
          member.state().getName(),
          offset);
      offset = extent.endOffset();
    }
  }

  private ListMultimap<Long, Extent> writeRecords(
      ListMultimap<Long, CommitPart> parts, ObjectTier.ObjectWriter writer) {
    ListMultimap<Long, Extent> extents = ArrayListMultimap.create();
    ListMultimap<Long, CommitPart> block =
        MultimapBuilder.linkedHashKeys().arrayListValues().build();
    long sizeBytes = 0;
    int remainingCount = parts.size();
    for (Map.Entry<Long, CommitPart> entry : parts.entries()) {
      block.put(entry.getKey(), entry.getValue());
      sizeBytes += entry.getValue().estimateBytes();
      if (--remainingCount == 0 || sizeBytes >= blockBytes) {
        BlockLocation location = writer.addBlock(RecordBlock.encodeParts(block));
        block.forEach((incarnation, part) -> addPart(extents.get(incarnation), part, location));
        block.clear();
        sizeBytes = 0;
      }
    }
    return extents;
  }

  private static void addPart(List<Extent> extents, CommitPart part, BlockLocation location) {
    Extent last = Iterables.getLast(extents, null);
    long sizeBytes = part.records().getSizeBytes();
    if (last != null && last.block().equals(location) && last.endOffset() == part.offset()) {
      extents.set(
          extents.size() - 1,
          new Extent(
              last.offset(),
              part.getEndOffset(),
              last.sizeBytes() + sizeBytes,
              last.firstCommitMs(),
              location));
    } else {
      extents.add(
          new Extent(
              part.offset(),
              part.getEndOffset(),
              sizeBytes,
              part.commit().committedAtMs(),
              location));
    }
  }

  private static List<StreamUpdate.Archive> writeState(
      NamePage.Name name, Map<StreamId, List<Extent>> extents, ObjectTier.ObjectWriter writer) {
    Map<String, StreamUpdate.Recall> recalls = new LinkedHashMap<>();
    recalls.put(
        name.plainName(), new StreamUpdate.Recall(name.plainName(), new byte[0], List.of()));
    Map<String, List<Long>> storedEndOffsets = new HashMap<>();
    for (NamePage.Member member : name.members()) {
      String stream = member.state().getName();
      byte[] row = requireNonNull(RowCodec.encodeStream(member.state()));
      recalls.put(
          stream, new StreamUpdate.Recall(stream, row, requireNonNull(extents.get(member.id()))));
      storedEndOffsets.put(stream, member.extents().stream().map(Extent::endOffset).toList());
    }
    NameStub stub =
        createStub(
            name, extents, writer.addBlock(new StateBlock(List.copyOf(recalls.values())).encode()));
    return recalls.keySet().stream()
        .map(
            stream ->
                new StreamUpdate.Archive(
                    stream,
                    storedEndOffsets.getOrDefault(stream, List.of()),
                    stream.equals(name.plainName()) ? stub : null))
        .toList();
  }

  private static NameStub createStub(
      NamePage.Name name, Map<StreamId, List<Extent>> extents, BlockLocation stateBlock) {
    Map<ObjectId, Long> offsetCounts = new LinkedHashMap<>(Map.of(stateBlock.object(), 0L));
    long deadlineMs = StreamState.NO_DEADLINE;
    long oldestWriteMs = Long.MAX_VALUE;
    long maxStreamBytes = 0;
    for (NamePage.Member member : name.members()) {
      StreamState state = member.state();
      long streamBytes = 0;
      for (Extent extent : requireNonNull(extents.get(member.id()))) {
        offsetCounts.merge(
            extent.block().object(), extent.countOffsetsFrom(state.getFirstOffset()), Long::sum);
        streamBytes += extent.sizeBytes();
      }
      deadlineMs = Math.min(deadlineMs, state.getNextDeadlineMs());
      maxStreamBytes = Math.max(maxStreamBytes, streamBytes);
      if (state.exists() && !StreamNames.isConversation(state.getName())) {
        oldestWriteMs = Math.min(oldestWriteMs, state.getLastWriteMs());
      }
    }
    return new NameStub(
        stateBlock, deadlineMs, oldestWriteMs, maxStreamBytes, ImmutableMap.copyOf(offsetCounts));
  }
}
