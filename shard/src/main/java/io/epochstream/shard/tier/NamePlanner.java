package io.epochstream.shard.tier;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.MultimapBuilder;
import com.google.common.math.LongMath;
import io.epochstream.core.StreamState;
import io.epochstream.core.tier.BlockLocation;
import io.epochstream.core.tier.Extent;
import io.epochstream.protocol.ReservedNames;
import io.epochstream.protocol.StreamNames;
import io.epochstream.shard.store.NamePage;
import io.epochstream.shard.store.RecordRows;
import io.epochstream.storage.KeyValueReader;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** Decides what leaves the disks of one name, as of the start of a sweep. Every method blocks. */
final class NamePlanner {
  /** A name keeps this many blocks, unless its records need more. Its state block is a fifth. */
  private static final int MAX_BLOCKS = 4;

  // One log entry archives or recalls a name.
  private static final int MAX_ARCHIVED_STREAMS = 1024;
  private static final int MAX_ARCHIVED_EXTENTS = 4096;
  private static final int MAX_ARCHIVED_BYTES = 4 << 20;

  private final TierSettings settings;
  private final long timeMs;
  private final long wallClockMs;

  /** A name with a deadline up to this shard time is not archived. */
  private final long nearDeadlineMs;

  /** {@code wallClockMs} is the commit time at the shard time {@code timeMs}. */
  NamePlanner(TierSettings settings, long timeMs, long wallClockMs, long recallUntilMs) {
    this.settings = settings;
    this.timeMs = timeMs;
    this.wallClockMs = wallClockMs;
    nearDeadlineMs =
        Math.max(recallUntilMs, LongMath.saturatedAdd(timeMs, settings.offloadAfterMs()));
  }

  /**
   * Plans about one object's worth of {@code name}.
   *
   * @param obsoleteBlocks selects the blocks that must be copied, so that their object can be
   *     deleted
   * @param isStarted whether an earlier object of this sweep has taken a part of the name's hash
   */
  NamePlan planName(
      KeyValueReader snapshot,
      NamePage.Name name,
      Predicate<BlockLocation> obsoleteBlocks,
      boolean isStarted) {
    long remainingBytes = settings.objectBytes();
    Set<BlockLocation> copiedBlocks = new LinkedHashSet<>();
    List<BlockLocation> keptBlocks = new ArrayList<>();
    for (BlockLocation block : listBlocks(name)) {
      if (remainingBytes > 0 && obsoleteBlocks.test(block)) {
        copiedBlocks.add(block);
        remainingBytes -= block.decodedBytes();
      } else {
        keptBlocks.add(block);
      }
    }
    boolean isIdle =
        name.members().stream().allMatch(member -> isIdleFor(member, settings.offloadAfterMs()));
    ListMultimap<Long, CommitPart> localParts =
        MultimapBuilder.linkedHashKeys().arrayListValues().build();
    boolean isComplete = true;
    if (isIdle
        || isStarted
        || name.members().stream().anyMatch(member -> isOverdue(snapshot, member))) {
      for (NamePage.Member member : name.members()) {
        if (member.hasLocalRecords()) {
          long cutoffMs =
              isIdleFor(member, settings.offloadAfterMs())
                  ? Long.MAX_VALUE
                  : wallClockMs - settings.offloadAfterMs();
          List<CommitPart> parts =
              new LocalPartReader(snapshot, member)
                  .readParts(
                      member.getLocalOffset(), cutoffMs, remainingBytes, settings.getBlockBytes());
          localParts.putAll(member.id().incarnation(), parts);
          remainingBytes -= parts.stream().mapToLong(CommitPart::estimateBytes).sum();
          isComplete &=
              !parts.isEmpty()
                  && parts.get(parts.size() - 1).getEndOffset() == member.state().getNextOffset();
        }
      }
    }
    if (!localParts.isEmpty() && remainingBytes > 0) {
      copiedBlocks.addAll(selectMergedBlocks(keptBlocks, settings.objectBytes() - remainingBytes));
    }
    return new NamePlan(
        name,
        localParts,
        copiedBlocks,
        isIdle && isComplete && remainingBytes > 0 && isArchivable(name));
  }

  private static List<BlockLocation> listBlocks(NamePage.Name name) {
    return name.members().stream()
        .flatMap(member -> member.extents().stream())
        .map(Extent::block)
        .distinct()
        .toList();
  }

  private boolean isIdleFor(NamePage.Member member, long durationMs) {
    return !member.state().exists() || timeMs - member.state().getLastWriteMs() >= durationMs;
  }

  /**
   * A name in use waits for twice the age, so that each offload takes an age's worth of it. A small
   * stream waits longer if the age is short, because its extents would cost more than they free.
   */
  private boolean isOverdue(KeyValueReader snapshot, NamePage.Member member) {
    StreamState state = member.state();
    if (!member.hasLocalRecords() || StreamNames.isConversation(state.getName())) {
      return false;
    }
    long overdueMs = 2 * settings.offloadAfterMs();
    if (overdueMs < settings.getSmallStreamDelayMs()
        && RecordRows.sumRowBytes(snapshot, member.id()) < settings.getSmallStreamBytes()) {
      overdueMs = settings.getSmallStreamDelayMs();
    }
    return isIdleFor(member, overdueMs)
        || (!state.hasEnded()
            && new LocalPartReader(snapshot, member).startsBy(wallClockMs - overdueMs));
  }

  /**
   * Selects the smallest of {@code blocks} if new records of {@code newBytes} would give the name
   * too many. Blocks of a similar size follow, so that a byte is copied a logarithmic number of
   * times.
   */
  private List<BlockLocation> selectMergedBlocks(List<BlockLocation> blocks, long newBytes) {
    List<BlockLocation> smallBlocks =
        blocks.stream()
            .filter(block -> block.decodedBytes() < settings.getBlockBytes() / 2)
            .sorted(Comparator.comparingInt(BlockLocation::decodedBytes))
            .toList();
    int largeCount = blocks.size() - smallBlocks.size();
    int maxKeptCount = MAX_BLOCKS - 1 - (largeCount < MAX_BLOCKS ? largeCount : 0);
    int mergedCount = 0;
    long mergedBytes = newBytes;
    for (BlockLocation block : smallBlocks) {
      boolean isSimilar = mergedCount > 0 && block.decodedBytes() <= 2 * mergedBytes;
      if (mergedBytes >= settings.getBlockBytes()
          || (smallBlocks.size() - mergedCount <= maxKeptCount && !isSimilar)) {
        break;
      }
      mergedCount++;
      mergedBytes += block.decodedBytes();
    }
    return smallBlocks.subList(0, mergedCount);
  }

  private boolean isArchivable(NamePage.Name name) {
    List<StreamState> states = Lists.transform(name.members(), NamePage.Member::state);
    return !name.plainName().startsWith(ReservedNames.PREFIX)
        && states.size() <= MAX_ARCHIVED_STREAMS
        && states.stream().anyMatch(StreamState::exists)
        && states.stream()
            .allMatch(state -> state.isArchivable() && state.getNextDeadlineMs() > nearDeadlineMs)
        && states.stream().mapToLong(StreamState::estimateBytes).sum() <= MAX_ARCHIVED_BYTES
        && name.members().stream().mapToInt(member -> member.extents().size()).sum()
            <= MAX_ARCHIVED_EXTENTS;
  }
}
