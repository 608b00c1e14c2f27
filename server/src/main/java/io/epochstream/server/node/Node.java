package io.epochstream.server.node;

import com.google.common.net.HostAndPort;
import io.epochstream.protocol.RoutingTable;
import io.epochstream.protocol.ShardRoute;
import io.epochstream.replication.GroupStatus;
import io.epochstream.replication.ReplicationService;
import io.epochstream.runtime.BlockingExecutor;
import io.epochstream.server.session.ShardDirectory;
import io.epochstream.server.shard.ShardContext;
import io.epochstream.server.shard.ShardReplica;
import io.epochstream.storage.CorruptStorageException;
import io.epochstream.storage.Mutation;
import io.epochstream.storage.Table;
import io.epochstream.storage.wal.WriteAheadLog;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The replicas of one node, connected to its log, store and peers. It owns no thread or socket. The
 * constructor, which blocks while it opens the log, and all methods run on the shard loop.
 */
public final class Node {
  private static final Logger LOG = LoggerFactory.getLogger(Node.class);

  private final WriteAheadLog log;
  private final ShardContext shardContext;
  private final ReplicationService replication;
  private final LocalShardDirectory directory;
  private final List<ShardReplica> replicas = new ArrayList<>();

  public Node(NodeEnvironment environment, NodeSettings settings, NodeIdentity identity) {
    RoutingTable table = identity.routingTable();
    log = openLog(environment, settings, identity);
    directory = new LocalShardDirectory(identity.nodeId(), table);
    shardContext =
        new ShardContext(
            environment.loop(),
            environment.store(),
            environment.storeWriteExecutor(),
            environment.readExecutor(),
            settings.replica(),
            environment.disk()::getFreeBytes);
    Map<Integer, HostAndPort> addresses = new HashMap<>();
    table.nodes().forEach(node -> addresses.put(node.id(), node.address()));
    replication =
        new ReplicationService(
            environment.loop(),
            environment.network(),
            log,
            callback ->
                runBlocking(environment.storeFlushExecutor(), environment.store()::flush, callback),
            table.clusterId(),
            identity.nodeId(),
            addresses::get,
            settings.replication(),
            directory::setLeader);
    for (ShardRoute route : table.shards()) {
      if (route.replicaNodeIds().contains(identity.nodeId())) {
        startReplica(route, identity.createsShards());
      }
    }
    if (identity.createsShards()) {
      NodeIdentity initialized = new NodeIdentity(identity.nodeId(), table, false);
      log.whenDurable(
          log.getAppendedPosition(),
          () ->
              runBlocking(
                  environment.logExecutor(),
                  () -> initialized.writeTo(environment.disk()),
                  () -> LOG.debug("Created {} replicas", replicas.size())));
    }
  }

  private void startReplica(ShardRoute route, boolean create) {
    ShardReplica replica = ShardReplica.open(shardContext, route);
    replica.attach(replication.startGroup(route.id(), route.replicaNodeIds(), replica, create));
    replicas.add(replica);
    directory.addReplica(route.id(), replica);
  }

  /** Opens the log. A node with a corrupt log discards its state and recovers from its peers. */
  private static WriteAheadLog openLog(
      NodeEnvironment environment, NodeSettings settings, NodeIdentity identity) {
    Supplier<WriteAheadLog> opener =
        () ->
            WriteAheadLog.open(
                environment.disk(),
                environment.loop(),
                environment.logExecutor(),
                environment.readExecutor(),
                settings.logSegmentBytes());
    try {
      return opener.get();
    } catch (CorruptStorageException e) {
      if (identity.holdsOnlyCopy()) {
        throw e;
      }
      LOG.error("Discarding all replicas, to recover them from peers: {}", e.getMessage());
      // The log goes last, so that a crash in between finds the corruption again.
      byte[] endKey = new byte[32];
      Arrays.fill(endKey, (byte) 0xFF);
      environment
          .store()
          .write(
              Arrays.stream(Table.values())
                  .<Mutation>map(table -> new Mutation.DeleteRange(table, new byte[0], endKey))
                  .toList());
      environment.store().flush();
      WriteAheadLog.deleteAll(environment.disk());
      return opener.get();
    }
  }

  private static void runBlocking(
      BlockingExecutor executor, Runnable operation, Runnable callback) {
    executor.submit(Executors.callable(operation, true), unused -> callback.run());
  }

  public ShardDirectory getDirectory() {
    return directory;
  }

  public ReplicationService getReplication() {
    return replication;
  }

  public ShardContext getShardContext() {
    return shardContext;
  }

  /** Returns whether every local replica has recovered and knows its leader. */
  public boolean isReady() {
    return replication.getGroupStatuses().stream()
        .allMatch(status -> status.role() != GroupStatus.Role.RECOVERING && status.leaderId() != 0);
  }

  /** Hands over leadership and writes a checkpoint, then runs {@code callback}. */
  public void shutDown(Runnable callback) {
    replication.shutdown(
        () -> {
          replicas.forEach(ShardReplica::close);
          shardContext.close();
          callback.run();
        });
  }

  /**
   * Closes the log's files. Call it on any thread, after the loop and the executors have stopped.
   */
  public void closeLog() {
    log.close();
  }
}
