package io.epochstream.replication;

import io.epochstream.protocol.Feature;
import io.epochstream.protocol.ShardLeader;
import io.epochstream.protocol.VersionRange;
import io.epochstream.replication.DigestStateMachine.State;
import io.epochstream.replication.group.BootWitness;
import io.epochstream.replication.group.GroupStatus;
import io.epochstream.replication.group.LogLoss;
import io.epochstream.replication.group.LogPosition;
import io.epochstream.replication.group.LostLog;
import io.epochstream.runtime.BlockingExecutor;
import io.epochstream.runtime.Network;
import io.epochstream.storage.StorageOwner;
import io.epochstream.storage.fakes.MemoryDisk;
import io.epochstream.storage.wal.WriteAheadLog;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.function.Consumer;

/** A simulated node: the real service and write-ahead log over a memory disk. */
final class TestNode {
  /** A copy of everything that a node stores. */
  record DiskImage(MemoryDisk disk, Map<Integer, State> states) {}

  final int id;
  final Map<Integer, DigestStateMachine> stateMachines = new TreeMap<>();
  final Map<Integer, ShardLeader> leaders = new TreeMap<>();
  Map<Integer, State> durableStates = new TreeMap<>();
  String clusterId = "test";
  long syncNanos = 500_000;
  long diskResumeNanos;
  TestLoop loop;
  WriteAheadLog wal;
  ReplicationService service;
  boolean running;
  ByteBuffer witnessMemory = ByteBuffer.allocate(BootWitness.MEMORY_BYTES);
  private LogLoss loss = LogLoss.NONE;
  private final TestCluster cluster;
  private MemoryDisk disk = new MemoryDisk();

  TestNode(TestCluster cluster, int id) {
    this.cluster = cluster;
    this.id = id;
  }

  void boot() {
    running = true;
    loop = new TestLoop(cluster.scheduler, id);
    cluster.network.acceptPeers(loop, connection -> service.acceptPeer(connection));
    stateMachines.clear();
    leaders.clear();
    wal =
        WriteAheadLog.open(
            disk,
            StorageOwner.of("cluster", 1),
            loop,
            new DiskExecutor(),
            new DiskExecutor(),
            cluster.settings.checkpointBytes() / 2);
    service =
        new ReplicationService(
            loop,
            createNetwork(loop),
            wal,
            new SingleGroupLostLog(),
            cluster.hasBootWitnesses ? new BootWitness(witnessMemory) : BootWitness.createEmpty(),
            this::flushStore,
            clusterId,
            id,
            cluster.voterCount,
            peerId -> TestNetwork.getAddress(cluster.undialableIds.contains(peerId) ? 0 : peerId),
            cluster.settings,
            leader -> {
              leaders.put(leader.shardId(), leader);
              cluster.getChecker(leader.shardId()).recordLeader(leader);
            });
    if (cluster.hasBootWitnesses) {
      int level = Feature.BOOT_WITNESS.getLevel();
      service.setFeatureLevels(new VersionRange(level, level));
    }
    service.setOperationCountSource(
        () -> stateMachines.values().stream().mapToLong(machine -> machine.state.index()).sum());
  }

  Network createNetwork(TestLoop owner) {
    return cluster.network.createEndpoint(owner);
  }

  void startGroup(int groupId, List<Integer> voters, boolean create) {
    DigestStateMachine stateMachine =
        addStateMachine(groupId, durableStates.getOrDefault(groupId, State.EMPTY));
    stateMachine.group = service.startGroup(groupId, voters, stateMachine, create);
  }

  void deleteReplica(int groupId) {
    service.deleteReplica(groupId, () -> {});
    stateMachines.remove(groupId);
  }

  DigestStateMachine addStateMachine(int groupId, State state) {
    DigestStateMachine stateMachine =
        new DigestStateMachine(this, groupId, state, cluster.getChecker(groupId));
    stateMachines.put(groupId, stateMachine);
    return stateMachine;
  }

  /** Loses unsynced log writes. The store may have flushed by itself, ahead of the log. */
  void crash() {
    if (running) {
      running = false;
      loop.getProcess().kill();
      cluster.network.closeConnections(id);
      disk.crash(loop.getRandom());
      if (loop.getRandom().nextBoolean()) {
        durableStates.putAll(captureStates());
      }
    }
  }

  /** Like {@link #crash}, but also loses the boot witness. */
  void cutPower() {
    crash();
    witnessMemory = ByteBuffer.allocate(BootWitness.MEMORY_BYTES);
  }

  DiskImage copyDisk() {
    return new DiskImage(disk.copy(), new TreeMap<>(durableStates));
  }

  void restoreDisk(DiskImage image) {
    disk = image.disk().copy();
    durableStates = new TreeMap<>(image.states());
  }

  void eraseDisk() {
    restoreDisk(new DiskImage(new MemoryDisk(), Map.of()));
  }

  /** Crashes the node, which next starts as if its files had moved into quarantine. */
  void damageDisk() {
    crash();
    eraseDisk();
    loss = new LogLoss(LogLoss.Cause.DAMAGED, LogPosition.ORIGIN);
  }

  GroupStatus getStatus(int groupId) {
    return service.getGroupStatus(groupId);
  }

  boolean isRecovered() {
    return running
        && service.getGroupStatuses().stream()
            .noneMatch(status -> status.role() == GroupStatus.Role.RECOVERING);
  }

  void flushStore(Runnable callback) {
    loop.schedule(
        4 * syncNanos,
        () -> {
          durableStates.putAll(captureStates());
          loop.schedule(syncNanos, callback);
        });
  }

  private Map<Integer, State> captureStates() {
    Map<Integer, State> states = new TreeMap<>();
    stateMachines.forEach((groupId, stateMachine) -> states.put(groupId, stateMachine.state));
    return states;
  }

  private final class SingleGroupLostLog implements LostLog {
    @Override
    public LogLoss getLoss(int groupId) {
      return loss;
    }

    @Override
    public void recordRecovery(int groupId, Runnable callback) {
      loss = LogLoss.NONE;
      callback.run();
    }
  }

  private final class DiskExecutor implements BlockingExecutor {
    @Override
    public <T> void submit(Callable<T> operation, Consumer<T> callback) {
      long delayNanos =
          Math.max(0, diskResumeNanos - loop.nanoTime())
              + syncNanos / 2
              + loop.getRandom().nextLong(syncNanos);
      loop.schedule(
          delayNanos,
          () -> {
            T result;
            try {
              result = operation.call();
            } catch (Exception failure) {
              throw new AssertionError(failure);
            }
            callback.accept(result);
          });
    }
  }
}
