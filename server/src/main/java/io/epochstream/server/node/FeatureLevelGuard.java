package io.epochstream.server.node;

import io.epochstream.controller.metadata.ClusterMap;
import io.epochstream.controller.metadata.ClusterMapFile;
import io.epochstream.controller.metadata.FeatureLevelRecord;
import io.epochstream.controller.network.ControlMessage;
import io.epochstream.controller.network.ControlSession.RequestHandler;
import io.epochstream.protocol.VersionRange;
import io.epochstream.replication.ReplicationService;
import io.epochstream.runtime.EventLoop;
import io.epochstream.shard.state.ShardContext;
import io.epochstream.storage.FileDisk;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Supplier;

/** Keeps a node out of a cluster whose feature level it does not support. */
final class FeatureLevelGuard {
  private FeatureLevelGuard() {}

  /** Throws if the cluster of {@code dataDirectory} excludes the node. Blocks, and only reads. */
  static void checkDirectory(Path dataDirectory, VersionRange supportedLevels) {
    if (Files.isReadable(dataDirectory.resolve(ClusterMapFile.FILE_NAME))) {
      FileDisk disk = new FileDisk(dataDirectory);
      if (ClusterMapFile.Contents.readFrom(disk) != null) {
        checkMap(ClusterMapFile.readMap(disk), supportedLevels);
      }
    }
  }

  /** Throws if the cluster of {@code map} excludes the node. */
  static void checkMap(ClusterMap map, VersionRange supportedLevels) {
    if (!map.getFeatureLevel().admits(supportedLevels)) {
      throw new IllegalStateException(map.getFeatureLevel().describeRefusal(supportedLevels));
    }
  }

  /**
   * Passes the level of {@code map} to the node's components, now and after each change. Stops a
   * node whose directory predates a finalization that excludes it.
   */
  static void followLevel(
      EventLoop loop,
      ClusterMap map,
      VersionRange supportedLevels,
      ShardContext shardContext,
      ReplicationService replication) {
    Runnable update =
        () -> {
          FeatureLevelRecord level = map.getFeatureLevel();
          if (level.admits(supportedLevels)) {
            shardContext.setFeatureLevels(level.level(), supportedLevels.highest());
            replication.setFeatureLevels(
                new VersionRange(level.level(), supportedLevels.highest()));
          } else {
            // An exception in a listener would only close the relay's connection.
            loop.execute(() -> checkMap(map, supportedLevels));
          }
        };
    update.run();
    map.addListener(
        record -> {
          if (record instanceof FeatureLevelRecord) {
            update.run();
          }
        });
  }

  /** Returns {@code handler}, except that it refuses a join that the cluster's level excludes. */
  static RequestHandler guardJoins(Supplier<FeatureLevelRecord> level, RequestHandler handler) {
    return (request, callback) -> {
      if (request instanceof ControlMessage.Join join
          && !level.get().admits(join.featureLevels())) {
        callback.accept(
            new ControlMessage.Refused(level.get().describeRefusal(join.featureLevels())));
      } else {
        handler.handleRequest(request, callback);
      }
    };
  }
}
