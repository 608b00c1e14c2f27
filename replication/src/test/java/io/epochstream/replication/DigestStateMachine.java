package io.epochstream.replication;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.primitives.Longs;
import io.epochstream.replication.group.ReplicaGroup;
import io.epochstream.replication.group.ReplicatedStateMachine;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/** Folds every entry into a digest, and checks the contracts of {@link ReplicaGroup}. */
final class DigestStateMachine implements ReplicatedStateMachine {
  record State(long index, long digest) {
    static final State EMPTY = new State(0, 0);
  }

  private record Proposal(byte[] entry, long startNanos) {}

  static final int CHILD_GROUP_ID = 100;
  private static final byte[] SPLIT_ENTRY = Longs.toByteArray(CHILD_GROUP_ID);

  State state;
  ReplicaGroup group;
  boolean leading;
  long minStateIndex;
  long applyBacklogBytes;
  int pageBytes = 1;

  int openSnapshotCount;
  long pageWriteDelayNanos;
  LongSupplier recentlyWrittenIndex = () -> 0;
  int checkpointWriteCount;
  private final TestNode node;
  private final int groupId;
  private final GroupChecker checker;
  private final ArrayDeque<Proposal> proposals = new ArrayDeque<>();
  private long term;

  DigestStateMachine(TestNode node, int groupId, State state, GroupChecker checker) {
    this.node = node;
    this.groupId = groupId;
    this.state = state;
    this.checker = checker;
  }

  void proposeIfLeading(int sizeBytes) {
    if (leading && !checker.quiet && proposals.size() < ReplicaGroup.MAX_UNAPPLIED_PROPOSALS) {
      propose(Arrays.copyOf(Longs.toByteArray(node.loop.getRandom().nextLong()), sizeBytes));
    }
  }

  int getPendingProposalCount() {
    return proposals.size();
  }

  void proposeSplit() {
    propose(SPLIT_ENTRY);
  }

  private void propose(byte[] entry) {
    proposals.add(new Proposal(entry, node.loop.nanoTime()));
    group.propose(entry);
  }

  void confirmIfLeading() {
    if (leading) {
      long servingTerm = checker.getHighestServingTerm();
      group.confirmLeadership(
          () -> {
            checkState(
                leading && term >= servingTerm,
                "term %s was confirmed after term %s began to serve",
                term,
                servingTerm);
            checker.confirmationCount++;
          });
    }
  }

  @Override
  public long getApplyBacklogBytes() {
    return applyBacklogBytes;
  }

  @Override
  public long getAppliedIndex() {
    return state.index();
  }

  @Override
  public long getMinStateIndex() {
    return minStateIndex;
  }

  @Override
  public void apply(long index, byte[] entry) {
    checkState(index > state.index(), "index %s follows %s", index, state.index());
    state = new State(index, state.digest() * 1_000_003 + Arrays.hashCode(entry));
    checker.recordApply(node.id, state);
    checkState(
        entry.length == 0 || !checker.discardedEntries.contains(Longs.fromByteArray(entry)),
        "entry %s was reported as discarded",
        index);
    if (Arrays.equals(entry, SPLIT_ENTRY) && !node.stateMachines.containsKey(CHILD_GROUP_ID)) {
      DigestStateMachine child = node.addStateMachine(CHILD_GROUP_ID, state);
      child.group =
          node.service.startChildGroup(
              groupId, index, CHILD_GROUP_ID, /* inheritsTerm= */ true, child);
    }
    if (leading && entry.length > 0) {
      Proposal proposal = proposals.remove();
      checkState(proposal.entry() == entry, "entry %s is not the proposed instance", index);
      checker.commitLatenciesNanos.add(node.loop.nanoTime() - proposal.startNanos());
    }
  }

  @Override
  public void onLeadershipGained() {
    checkState(!leading);
    leading = true;
    term = node.getStatus(groupId).term();
    checker.recordLeadershipGained(term, node.loop.nanoTime() + group.getPredecessorLeaseNanos());
  }

  @Override
  public void onProposalsDiscarded(int count) {
    for (int index = 0; index < count; index++) {
      checker.discardedEntries.add(Longs.fromByteArray(proposals.removeLast().entry()));
    }
  }

  @Override
  public void onLeadershipLost() {
    checkState(leading);
    leading = false;
    proposals.forEach(proposal -> checker.checkLease(term, proposal.startNanos()));
    checker.abandonedProposalCount += proposals.size();
    proposals.clear();
  }

  @Override
  public long getRecentlyWrittenIndex() {
    return recentlyWrittenIndex.getAsLong();
  }

  @Override
  public void writeCheckpoint(LongConsumer callback) {
    checkpointWriteCount++;
    long index = state.index();
    runAfterIo(() -> callback.accept(index));
  }

  /** Sends the digest one byte per page, so that a lost or repeated page changes it. */
  @Override
  public void openSnapshot(Consumer<SnapshotReader> callback) {
    openSnapshotCount++;
    runAfterIo(
        () ->
            callback.accept(
                new SnapshotReader() {
                  private final State pinned = state;
                  private int pageIndex;
                  private boolean closed;

                  @Override
                  public long getIndex() {
                    return pinned.index();
                  }

                  @Override
                  public long getEstimatedDiskBytes() {
                    return (long) (Long.BYTES - pageIndex) * pageBytes;
                  }

                  @Override
                  public void readPage(Consumer<byte[]> pageCallback) {
                    checkState(!closed);
                    byte[] page =
                        pageIndex == Long.BYTES
                            ? new byte[0]
                            : Arrays.copyOf(
                                new byte[] {Longs.toByteArray(pinned.digest())[pageIndex++]},
                                pageBytes);
                    runAfterIo(() -> pageCallback.accept(page));
                  }

                  @Override
                  public void close() {
                    checkState(!closed);
                    closed = true;
                    openSnapshotCount--;
                  }
                }));
  }

  @Override
  public SnapshotInstaller installSnapshot(int sourceId, boolean resumes) {
    checkState(!leading);
    state = State.EMPTY;
    return new SnapshotInstaller() {
      @Override
      public void writePage(byte[] page, Runnable callback) {
        state = new State(0, (state.digest() << Byte.SIZE) | Byte.toUnsignedLong(page[0]));
        checker.writtenPageCount++;
        runAfterIo(
            pageWriteDelayNanos == 0
                ? callback
                : () -> node.loop.schedule(pageWriteDelayNanos, callback));
      }

      @Override
      public void finish(long index, Runnable callback) {
        state = new State(index, state.digest());
        checker.recordApply(node.id, state);
        checker.installedSnapshotCount++;
        node.flushStore(callback);
      }
    };
  }

  private void runAfterIo(Runnable task) {
    node.loop.schedule(node.loop.getRandom().nextLong(8 * node.syncNanos), task);
  }
}
