package io.epochstream.shard.retention;

import com.google.common.collect.Lists;
import io.epochstream.core.ShardState;
import io.epochstream.core.StreamState;
import io.epochstream.core.StreamUpdate;
import io.epochstream.core.tier.BlockLocation;
import io.epochstream.core.tier.Extent;
import io.epochstream.core.tier.NameStub;
import io.epochstream.protocol.RetentionAction;
import io.epochstream.protocol.RetentionPolicy;
import io.epochstream.protocol.StreamNames;
import io.epochstream.shard.store.NamePage;
import io.epochstream.shard.store.StreamId;
import io.epochstream.shard.tier.Block;
import io.epochstream.shard.tier.CommitPart;
import io.epochstream.shard.tier.RecordBlock;
import io.epochstream.shard.tier.StateBlock;
import io.epochstream.storage.KeyValueReader;
import io.epochstream.storage.KeyValueStore;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds what retention policies remove from the stored names of one range of hashes. It changes
 * nothing, so a preview and a leader's own pass get the same result. One thread at a time may use
 * it.
 */
public final class RetentionScan {
  private static final int MAX_PAGES = 16;
  private static final int MAX_ACTIONS = 1000;
  private static final int MAX_BLOCKS = 64;

  private final KeyValueStore store;
  private final List<RetentionPolicy> policies;
  private final long timeMs;
  private final long wallClockMs;
  private final long seedTimeoutMs;
  private final long sizesCheckedBeforeMs;
  private final Map<String, RetentionAction> actions = new LinkedHashMap<>();
  private final ArrayDeque<BlockRequest> blockRequests = new ArrayDeque<>();
  private long endHash;

  /** A block that the scan needs. {@code callback} does not block, and may request further ones. */
  public record BlockRequest(BlockLocation location, Consumer<Block> callback) {}

  /**
   * Starts a scan at the shard time {@code timeMs}.
   *
   * @param sizesCheckedBeforeMs a stream without a write since this shard time is within its size
   */
  public RetentionScan(
      KeyValueStore store,
      List<RetentionPolicy> policies,
      ShardState shard,
      long timeMs,
      long sizesCheckedBeforeMs) {
    this.store = store;
    this.policies = policies;
    this.timeMs = timeMs;
    this.sizesCheckedBeforeMs = sizesCheckedBeforeMs;
    wallClockMs = shard.toEarliestWallClockMs(timeMs);
    seedTimeoutMs = shard.getSettings().tombstoneGraceMs();
  }

  /** Examines the first names of {@code [fromHash, toHash)}, and returns the next hash. Blocks. */
  public long readNames(long fromHash, long toHash) {
    endHash = fromHash;
    try (KeyValueStore.Snapshot snapshot = store.openSnapshot()) {
      for (int pageCount = 0; pageCount < MAX_PAGES && endHash < toHash && !isFull(); pageCount++) {
        NamePage page = NamePage.read(snapshot, endHash, toHash);
        endHash = page.endHash();
        for (NamePage.Name name : page.names()) {
          if (name.hash() < endHash) {
            examineName(snapshot, name);
            endHash = isFull() ? name.hash() + 1 : endHash;
          }
        }
      }
    }
    return endHash;
  }

  private boolean isFull() {
    return actions.size() >= MAX_ACTIONS || blockRequests.size() >= MAX_BLOCKS;
  }

  /** Takes the next block that {@link #listActions} depends on, or null. */
  public @Nullable BlockRequest pollBlockRequest() {
    return blockRequests.poll();
  }

  public List<RetentionAction> listActions() {
    return List.copyOf(actions.values());
  }

  private void examineName(KeyValueReader snapshot, NamePage.Name name) {
    RetentionPolicy policy = RetentionPolicy.findPolicy(policies, name.plainName());
    NameStub stub = name.findStub();
    if (policy != null && stub == null) {
      examineStreams(snapshot, policy, name.members());
    } else if (policy != null
        && stub != null
        && (timeMs - stub.oldestWriteMs() >= policy.maxAgeMs()
            || stub.maxStreamBytes() > policy.maxBytes())) {
      // An archived stream has no local records, so the closed snapshot is not read.
      blockRequests.add(
          new BlockRequest(
              stub.block(),
              block ->
                  examineStreams(snapshot, policy, listMembers(name.hash(), (StateBlock) block))));
    }
  }

  private static List<NamePage.Member> listMembers(long hash, StateBlock block) {
    List<NamePage.Member> members = new ArrayList<>();
    for (StreamUpdate.Recall row : block.streams()) {
      StreamState state = row.decodeState();
      members.add(
          new NamePage.Member(
              state, new StreamId(hash, state.getStorageIncarnation()), row.extents()));
    }
    return members;
  }

  private void examineStreams(
      KeyValueReader snapshot, RetentionPolicy policy, List<NamePage.Member> members) {
    Map<String, StreamState> states = new HashMap<>();
    members.forEach(member -> states.put(member.state().getName(), member.state()));
    for (NamePage.Member member : members) {
      StreamState state = member.state();
      if (!state.exists() || StreamNames.isConversation(state.getName())) {
        continue;
      }
      if (isExpired(state, policy) && !isNeededByFork(state, policy, states)) {
        actions.put(
            state.getName(),
            new RetentionAction(
                state.getName(),
                state.getIncarnation(),
                true,
                state.getFirstOffset(),
                state.getNextOffset()));
        continue;
      }
      TrimPoints points = new TrimPoints(snapshot, member);
      if (policy.maxAgeMs() != RetentionPolicy.UNLIMITED && !state.isClosed()) {
        addTrim(
            member,
            isIdleFor(state, policy.maxAgeMs())
                ? TrimPoints.Result.of(state.getNextOffset())
                : points.findByAge(wallClockMs - policy.maxAgeMs()));
      }
      if (policy.maxBytes() != RetentionPolicy.UNLIMITED
          && state.getLastWriteMs() >= sizesCheckedBeforeMs) {
        addTrim(member, points.findBySize(policy.maxBytes()));
      }
    }
  }

  private boolean isIdleFor(StreamState state, long durationMs) {
    return timeMs - state.getLastWriteMs() >= durationMs;
  }

  /** A redirect has no records, and serves its workflow for as long as that runs. */
  private boolean isExpired(StreamState state, RetentionPolicy policy) {
    return state.hasEnded() && !state.isRedirected() && isIdleFor(state, policy.maxAgeMs());
  }

  /** A later fork copies from a superseded stream, which therefore outlives its successors. */
  private boolean isNeededByFork(
      StreamState state, RetentionPolicy policy, Map<String, StreamState> states) {
    Set<String> visited = new HashSet<>();
    for (StreamState current = state;
        current.getNext() != null && visited.add(current.getName()); ) {
      StreamState successor = states.get(current.getNext());
      if (successor == null) {
        // Its seed may be about to start.
        return current.exists() && !current.hasContinuation() && !isIdleFor(current, seedTimeoutMs);
      }
      if (successor.exists() && !isExpired(successor, policy)) {
        return true;
      }
      current = successor;
    }
    return false;
  }

  private void addTrim(NamePage.Member member, TrimPoints.Result point) {
    StreamState state = member.state();
    Extent extent = point.extent();
    if (extent == null) {
      addTrim(state, point.offset());
      return;
    }
    blockRequests.add(
        new BlockRequest(
            extent.block(),
            block -> {
              List<CommitPart> parts =
                  ((RecordBlock) block)
                      .listParts(member.id().incarnation(), extent, state.getFirstOffset());
              addTrim(
                  state,
                  point
                      .search()
                      .applyAsLong(
                          Lists.transform(parts, part -> part.trimTo(state.getFirstOffset()))));
            }));
  }

  private void addTrim(StreamState state, long offset) {
    if (offset > state.getFirstOffset()) {
      actions.merge(
          state.getName(),
          new RetentionAction(
              state.getName(), state.getIncarnation(), false, state.getFirstOffset(), offset),
          BinaryOperator.maxBy(Comparator.comparingLong(RetentionAction::toOffset)));
    }
  }
}
