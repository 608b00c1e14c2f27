package io.epochstream.shard.tier;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import io.epochstream.core.tier.BlockLocation;
import io.epochstream.core.tier.Extent;
import io.epochstream.core.tier.NameStub;
import io.epochstream.core.tier.ObjectId;
import io.epochstream.protocol.ShardRoute;
import io.epochstream.shard.store.NamePage;
import io.epochstream.shard.store.StreamId;
import io.epochstream.storage.KeyValueReader;
import io.epochstream.storage.KeyValueStore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One pass of a leader over its shard's stored names, in hash order. It fills one object at a time,
 * and counts the offsets that are left in each earlier object. The store must have the results of
 * all earlier sweeps. One thread at a time may use it.
 */
public final class Sweep {
  private static final int MAX_RECALLED_NAMES = 1024;

  /** Lets the reads of clients take turns with the sweep. */
  private static final int STEP_BYTES = 1 << 20;

  private final KeyValueStore store;
  private final ShardRoute route;
  private final long recallUntilMs;
  private final @Nullable TierSettings settings;
  private final @Nullable NamePlanner planner;
  private final Set<ObjectId> obsoleteObjects;
  private final Predicate<String> recentlyRecalled;
  private final Map<ObjectId, Long> offsetCounts = new HashMap<>();
  private final List<String> dueNames = new ArrayList<>();
  private List<NamePlan> plans = new ArrayList<>();
  private long plannedBytes;
  private NamePage.Position position;
  private long rowCount;

  /** Whether an object has filled up within the names at {@link #position}. */
  private boolean isHashStarted;

  /** The extents of the hash at {@link #position} that the store may lack. */
  private final Map<StreamId, List<Extent>> committedExtents = new HashMap<>();

  /**
   * The blocks of the names at {@link #position} that are not copied again, even if they were
   * unreadable.
   */
  private final Set<BlockLocation> copiedBlocks = new HashSet<>();

  /**
   * Starts a sweep at the shard time {@code timeMs}, when commits have the time {@code
   * wallClockMs}.
   *
   * @param recallUntilMs a name with a deadline up to this shard time needs its rows, because only
   *     those are in the deadline index
   * @param settings null if the sweep only finds the archived names with such a deadline
   * @param obsoleteObjects the objects whose remaining records it copies to new ones
   * @param recentlyRecalled selects the plain names whose rows stay
   */
  public Sweep(
      KeyValueStore store,
      ShardRoute route,
      long timeMs,
      long wallClockMs,
      long recallUntilMs,
      @Nullable TierSettings settings,
      Set<ObjectId> obsoleteObjects,
      Predicate<String> recentlyRecalled) {
    this.store = store;
    this.route = route;
    this.recallUntilMs = recallUntilMs;
    this.settings = settings;
    this.obsoleteObjects = obsoleteObjects;
    this.recentlyRecalled = recentlyRecalled;
    planner =
        settings == null ? null : new NamePlanner(settings, timeMs, wallClockMs, recallUntilMs);
    position = NamePage.Position.ofHash(route.startHash());
  }

  /** Reads some names. Returns false once the object is full or the sweep is finished. Blocks. */
  public boolean runStep() {
    long stepEndBytes = plannedBytes + STEP_BYTES;
    try (KeyValueStore.Snapshot snapshot = store.openSnapshot()) {
      NamePage page = NamePage.read(snapshot, position, route.endHash());
      for (var names : Multimaps.index(page.names(), NamePage.Name::hash).asMap().entrySet()) {
        if (names.getKey() != position.hash()) {
          advanceTo(NamePage.Position.ofHash(names.getKey()));
        }
        if (isFull() || plannedBytes >= stepEndBytes) {
          return !isFull();
        }
        if (!isHashStarted) {
          names.getValue().forEach(this::surveyName);
        }
        if (!names.getValue().stream()
            .allMatch(name -> planName(snapshot, name, page.isPartial()))) {
          isHashStarted = true;
          return false;
        }
      }
      advanceTo(page.end());
    }
    return !isFull() && !isFinished();
  }

  private void advanceTo(NamePage.Position next) {
    if (!next.equals(position)) {
      position = next;
      isHashStarted = false;
      committedExtents.clear();
      copiedBlocks.clear();
    }
  }

  private boolean isFull() {
    return (settings != null && plannedBytes >= settings.objectBytes())
        || dueNames.size() >= MAX_RECALLED_NAMES;
  }

  public long getRowCount() {
    return rowCount;
  }

  public boolean isFinished() {
    return position.hash() >= route.endHash();
  }

  private void surveyName(NamePage.Name name) {
    rowCount += name.members().size();
    NameStub stub = name.findStub();
    if (stub != null) {
      stub.offsetCounts().forEach((object, count) -> offsetCounts.merge(object, count, Long::sum));
      if (stub.deadlineMs() <= recallUntilMs
          || stub.offsetCounts().keySet().stream().anyMatch(obsoleteObjects::contains)) {
        dueNames.add(name.plainName());
      }
    }
    for (NamePage.Member member : name.members()) {
      for (Extent extent : member.extents()) {
        offsetCounts.merge(
            extent.block().object(),
            extent.countOffsetsFrom(member.state().getFirstOffset()),
            Long::sum);
      }
    }
  }

  /** Returns false if the name may have more records than this object takes. */
  private boolean planName(KeyValueReader snapshot, NamePage.Name stored, boolean isPartial) {
    if (planner == null || stored.findStub() != null) {
      return true;
    }
    NamePlan plan =
        planner.planName(
            snapshot,
            addCommittedExtents(stored),
            block -> obsoleteObjects.contains(block.object()) && !copiedBlocks.contains(block),
            isHashStarted);
    if (plan.archives()
        && (recentlyRecalled.test(stored.plainName()) || isHashStarted || isPartial)) {
      plan =
          new NamePlan(plan.name(), plan.localParts(), plan.copiedBlocks(), /* archives= */ false);
    }
    if (plan.isEmpty()) {
      return true;
    }
    plans.add(plan);
    plannedBytes += plan.estimateBytes();
    copiedBlocks.addAll(plan.copiedBlocks());
    return plan.archives() || plan.estimateBytes() < requireNonNull(settings).objectBytes();
  }

  private NamePage.Name addCommittedExtents(NamePage.Name name) {
    if (committedExtents.isEmpty()) {
      return name;
    }
    List<NamePage.Member> members = new ArrayList<>();
    for (NamePage.Member member : name.members()) {
      members.add(
          new NamePage.Member(
              member.state(),
              member.id(),
              committedExtents.getOrDefault(member.id(), member.extents()).stream()
                  .filter(extent -> extent.endOffset() > member.state().getFirstOffset())
                  .toList()));
    }
    return new NamePage.Name(name.hash(), name.plainName(), members);
  }

  /** Takes the object that the steps since the last call have planned, or null if it is empty. */
  public @Nullable ObjectPacker pollObject(ObjectTier tier) {
    List<NamePlan> planned = plans;
    plans = new ArrayList<>();
    plannedBytes = 0;
    return planned.isEmpty()
        ? null
        : new ObjectPacker(tier, requireNonNull(settings).getBlockBytes(), planned);
  }

  /** Must follow the commit of an object's updates, before the next step. */
  public void recordCommitted(List<PackedName> names) {
    names.stream()
        .filter(name -> name.hash() == position.hash())
        .forEach(name -> committedExtents.putAll(name.extents()));
  }

  /** Takes the archived names that have a near deadline or records in an obsolete object. */
  public List<String> pollDueNames() {
    List<String> names = List.copyOf(dueNames);
    dueNames.clear();
    return names;
  }

  /**
   * Returns the objects that had records which no stream needs, as the finished sweep found them.
   * An object that another shard shares counts too, because no single shard can tell.
   */
  public ImmutableSet<ObjectId> listObsoleteObjects() {
    return ImmutableSet.copyOf(
        Maps.filterEntries(
                offsetCounts,
                entry ->
                    entry.getValue() < entry.getKey().offsetCount()
                        || !route.containsHash(entry.getKey().firstHash())
                        || !route.containsHash(entry.getKey().lastHash()))
            .keySet());
  }
}
