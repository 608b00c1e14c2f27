package io.epochstream.controller;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import io.epochstream.controller.metadata.ClusterMap;
import io.epochstream.controller.metadata.MetadataCodec;
import io.epochstream.controller.metadata.MetadataRecord;
import io.epochstream.controller.metadata.NodeRecord;
import io.epochstream.controller.network.ControlMessage;
import io.epochstream.replication.group.ReplicaGroup;
import io.epochstream.replication.group.ReplicatedStateMachine;
import io.epochstream.replication.group.ReplicatedStateMachine.SnapshotInstaller;
import io.epochstream.replication.group.ReplicatedStateMachine.SnapshotReader;
import io.epochstream.runtime.BlockingExecutor;
import io.epochstream.storage.KeyValueStore;
import io.epochstream.storage.Mutation;
import io.epochstream.storage.Table;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * This node's replica of the controller's Raft group. Its state is the committed node records and
 * plans, kept in one row of the store. Applying an entry also merges it into the node's {@link
 * ClusterMap}, from which the relay spreads it. Owned by the shard loop.
 */
public final class ControllerReplica implements ReplicatedStateMachine {

  private static final int RECORDS_PER_PAGE = 8192;

  private final ControlContext context;

  private final int groupId;

  /** Sorts before the rows of all shards. */
  private final byte[] rowKey;

  private final KeyValueStore store;
  private final BlockingExecutor writeExecutor;

  /**
   * When this replica applied each node's latest record, from which a leader measures a repair
   * delay.
   */
  private final Map<Integer, Long> nodeRecordNanos = new HashMap<>();

  private ClusterMap state = new ClusterMap();
  private long appliedIndex;
  private long writtenIndex = -1;
  private @Nullable ReplicaGroup group;
  private @Nullable ControllerLeader leader;

  /**
   * Holds only the changes since the cluster was founded, because every map has the founding
   * records.
   */
  private record Row(long appliedIndex, List<MetadataRecord> records) {}

  /** Creates an empty replica. {@code writeExecutor} must be serial. */
  public ControllerReplica(
      ControlContext context, int groupId, KeyValueStore store, BlockingExecutor writeExecutor) {
    this.groupId = groupId;
    rowKey =
        ("#controller"
                + (groupId == ClusterMap.FOUNDING_CONTROLLER_ID ? "" : String.valueOf(groupId)))
            .getBytes(UTF_8);
    this.context = context;
    this.store = store;
    this.writeExecutor = writeExecutor;
  }

  /** Reads the state from the store. Blocks. */
  public void loadState() {
    byte[] value = store.get(Table.STATE, rowKey);
    if (value != null) {
      Row row = MetadataCodec.decodeValue(value, Row.class);
      mergeRecords(row.records());
      appliedIndex = row.appliedIndex();
    }
  }

  public void attach(ReplicaGroup replicaGroup) {
    group = replicaGroup;
  }

  public int getGroupId() {
    return groupId;
  }

  /** Deletes the stored state of a replica that has left its group. */
  public void delete(Runnable callback) {
    writeDurably(() -> new Mutation.Delete(Table.STATE, rowKey), callback);
  }

  public void handleRequest(
      ControlMessage.ControllerRequest request, Consumer<ControlMessage> callback) {
    if (leader == null || groupId != context.map().getControllerId()) {
      callback.accept(
          new ControlMessage.Unavailable(
              "node " + context.nodeId() + " does not lead the controller"));
    } else {
      leader.handleRequest(request, callback);
    }
  }

  @Override
  public long getAppliedIndex() {
    return appliedIndex;
  }

  @Override
  public void apply(long index, byte[] entry) {
    appliedIndex = index;
    if (entry.length > 0) {
      mergeRecords(MetadataCodec.decodeRecords(entry));
      if (leader != null) {
        leader.onProposalApplied();
      }
    }
  }

  @Override
  public void onLeadershipGained() {
    long term = requireNonNull(context.replication().getGroupStatus(groupId)).term();
    leader =
        new ControllerLeader(
            context, groupId, requireNonNull(group), term, nodeRecordNanos, this::restartLeader);
  }

  private void restartLeader() {
    onLeadershipLost();
    onLeadershipGained();
  }

  @Override
  public void onLeadershipLost() {
    if (leader != null) {
      leader.close();
      leader = null;
    }
  }

  @Override
  public void writeCheckpoint(LongConsumer callback) {
    long index = appliedIndex;
    Row row = index == writtenIndex ? null : new Row(index, state.listRecords());
    writtenIndex = index;
    writeExecutor.submit(
        () -> {
          if (row != null) {
            store.write(List.of(toMutation(row)));
          }
          return index;
        },
        callback::accept);
  }

  @Override
  public void openSnapshot(Consumer<SnapshotReader> callback) {
    SnapshotReader reader = new RecordPages();
    context.loop().execute(() -> callback.accept(reader));
  }

  @Override
  public SnapshotInstaller installSnapshot(int sourceId, boolean resumes) {
    ClusterMap installed = new ClusterMap();
    state = installed;
    appliedIndex = 0;
    writtenIndex = -1;
    delete(() -> {});
    return new SnapshotInstaller() {
      @Override
      public void writePage(byte[] page, Runnable callback) {
        mergeRecords(MetadataCodec.decodeRecords(page));
        context.loop().execute(callback);
      }

      @Override
      public void finish(long index, Runnable callback) {
        Row row = new Row(index, installed.listRecords());
        writeDurably(
            () -> toMutation(row),
            () -> {
              if (state.equals(installed)) {
                appliedIndex = index;
                callback.run();
              }
            });
      }
    };
  }

  private void mergeRecords(List<MetadataRecord> records) {
    for (MetadataRecord record : records) {
      if (state.mergeRecord(record) && record instanceof NodeRecord) {
        nodeRecordNanos.put(record.id(), context.loop().nanoTime());
      }
      context.map().mergeRecord(record);
    }
  }

  private void writeDurably(Supplier<Mutation> mutation, Runnable callback) {
    writeExecutor.submit(
        () -> {
          store.write(List.of(mutation.get()));
          store.flush();
          return true;
        },
        unused -> callback.run());
  }

  private Mutation toMutation(Row row) {
    return new Mutation.Put(Table.STATE, rowKey, MetadataCodec.encodeValue(row));
  }

  /** A copy of the state at the time of its creation. */
  private final class RecordPages implements SnapshotReader {
    private final long index = appliedIndex;
    private final Iterator<List<MetadataRecord>> pages =
        Iterables.partition(state.listRecords(), RECORDS_PER_PAGE).iterator();

    @Override
    public long getIndex() {
      return index;
    }

    @Override
    public void readPage(Consumer<byte[]> callback) {
      byte[] page = pages.hasNext() ? MetadataCodec.encodeRecords(pages.next()) : new byte[0];
      context.loop().execute(() -> callback.accept(page));
    }

    @Override
    public void close() {}
  }
}
