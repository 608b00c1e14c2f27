package io.epochstream.shard.retention;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.epochstream.core.ForkRetention;
import io.epochstream.core.ShardState;
import io.epochstream.core.StreamLookup;
import io.epochstream.core.StreamState;
import io.epochstream.core.StreamUpdate;
import io.epochstream.core.SuccessorChain;
import io.epochstream.core.tier.BlockLocation;
import io.epochstream.core.tier.Extent;
import io.epochstream.core.tier.NameStub;
import io.epochstream.protocol.RetentionAction;
import io.epochstream.protocol.RetentionPolicy;
import io.epochstream.protocol.ShardRoute;
import io.epochstream.protocol.StreamNames;
import io.epochstream.shard.store.NamePage;
import io.epochstream.shard.store.ShardRow;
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
  private final ShardRoute route;
  private final List<RetentionPolicy> policies;
  private final long timeMs;
  private final long seedTimeoutMs;
  private final long sizesCheckedBeforeMs;
  private final Map<String, RetentionAction> actions = new LinkedHashMap<>();
  private final ArrayDeque<BlockRequest> blockRequests = new ArrayDeque<>();

  /** The results of {@link #isNeededByFork}, so that a long chain is followed once. */
  private final Map<String, Boolean> neededByStream = new HashMap<>();

  /** The state in the snapshot, which alone has every clock reading that dates its commits. */
  private @Nullable ShardRow shardRow;

  /** A block that the scan needs. {@code callback} does not block, and may request further ones. */
  public record BlockRequest(BlockLocation location, Consumer<Block> callback) {}

  /**
   * Starts a scan at the shard time {@code timeMs}.
   *
   * @param sizesCheckedBeforeMs a stream without a write since this shard time is within its size
   */
  public RetentionScan(
      KeyValueStore store,
      ShardRoute route,
      List<RetentionPolicy> policies,
      ShardState shard,
      long timeMs,
      long sizesCheckedBeforeMs) {
    this.store = store;
    this.route = route;
    this.policies = policies;
    this.timeMs = timeMs;
    this.sizesCheckedBeforeMs = sizesCheckedBeforeMs;
    seedTimeoutMs = shard.getSettings().tombstoneGraceMs();
  }

  /**
   * Examines the first names from {@code start} up to {@code toHash}, and returns their end.
   * Blocks.
   */
  public NamePage.Position readNames(NamePage.Position start, long toHash) {
    NamePage.Position position = start;
    try (KeyValueStore.Snapshot snapshot = store.openSnapshot()) {
      shardRow = ShardRow.read(snapshot, route);
      for (int pageCount = 0;
          pageCount < MAX_PAGES && position.hash() < toHash && !isFull();
          pageCount++) {
        NamePage page = NamePage.read(snapshot, position, toHash);
        long previousHash = page.names().isEmpty() ? 0 : page.names().get(0).hash();
        for (NamePage.Name name : page.names()) {
          if (isFull() && name.hash() > previousHash) {
            return NamePage.Position.ofHash(name.hash());
          }
          examineName(snapshot, name);
          previousHash = name.hash();
        }
        position = page.end();
      }
    }
    return position;
  }

  /**
   * Returns whether a policy still deletes {@code stream}, which a fork may have superseded since
   * the scan. Where {@code streams} returns null, the scan's result stands.
   */
  public boolean allowsDelete(StreamState stream, StreamLookup streams) {
    RetentionPolicy policy =
        RetentionPolicy.findPolicy(policies, StreamNames.getPlainName(stream.getName()));
    return policy != null
        && isExpired(stream, policy)
        && !isNeededByFork(stream, policy, streams, new HashMap<>());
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
      examineStreams(
          snapshot, policy, name.members(), stream -> NamePage.readStream(snapshot, stream));
    } else if (policy != null
        && stub != null
        && (timeMs - stub.oldestWriteMs() >= policy.maxAgeMs()
            || stub.maxStreamBytes() > policy.maxBytes())) {
      // An archived stream has no local records, so the closed snapshot is not read.
      blockRequests.add(
          new BlockRequest(
              stub.block(),
              block ->
                  examineStreams(
                      snapshot,
                      policy,
                      listMembers(name.hash(), (StateBlock) block),
                      StreamState::new)));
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

  /** {@code otherStreams} has the streams of the name that are not among {@code members}. */
  private void examineStreams(
      KeyValueReader snapshot,
      RetentionPolicy policy,
      List<NamePage.Member> members,
      StreamLookup otherStreams) {
    Map<String, StreamState> states = new HashMap<>();
    members.forEach(member -> states.put(member.state().getName(), member.state()));
    StreamLookup streams =
        name -> states.containsKey(name) ? states.get(name) : otherStreams.findStream(name);
    for (NamePage.Member member : members) {
      StreamState state = member.state();
      if (!state.exists() || StreamNames.isConversation(state.getName())) {
        continue;
      }
      if (isExpired(state, policy) && !isNeededByFork(state, policy, streams, neededByStream)) {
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
                : points.findByAge(computeCutoffMs(policy.maxAgeMs())));
      }
      if (policy.maxBytes() != RetentionPolicy.UNLIMITED
          && state.getLastWriteMs() >= sizesCheckedBeforeMs) {
        addTrim(member, points.findBySize(policy.maxBytes()));
      }
    }
  }

  /** Returns a commit time that every commit younger than {@code ageMs} exceeds. */
  private long computeCutoffMs(long ageMs) {
    return shardRow == null ? 0 : shardRow.state().getMinCommitTimeMs(timeMs - ageMs);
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
      StreamState state,
      RetentionPolicy policy,
      StreamLookup streams,
      Map<String, Boolean> results) {
    Set<String> visited = new HashSet<>();
    Boolean isNeeded = results.get(state.getName());
    for (StreamState current = state;
        isNeeded == null
            && SuccessorChain.hasSuccessor(current)
            && visited.add(current.getName()); ) {
      StreamState successor = streams.findStream(requireNonNull(current.getNext()));
      if (successor == null) {
        break;
      }
      boolean keepsPredecessors =
          successor.exists()
              ? !isExpired(successor, policy)
              : ForkRetention.awaitsSeed(current, successor, timeMs, seedTimeoutMs);
      isNeeded = keepsPredecessors ? Boolean.TRUE : results.get(successor.getName());
      current = successor;
    }
    boolean result = Boolean.TRUE.equals(isNeeded);
    visited.forEach(name -> results.put(name, result));
    return result;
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
                  member,
                  point
                      .search()
                      .apply(Lists.transform(parts, part -> part.trimTo(state.getFirstOffset()))));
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
