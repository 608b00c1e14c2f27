package io.epochstream.server.node;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.net.HostAndPort;
import io.epochstream.protocol.NodeInfo;
import io.epochstream.storage.CorruptStorageException;
import io.epochstream.storage.Disk;
import io.epochstream.storage.FileDisk;
import io.epochstream.storage.KeyValueStore;
import io.epochstream.storage.RocksDbStore;
import io.epochstream.storage.wal.WriteAheadLog;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's locked data directory: the identity file and the log, with the store in {@code store/}.
 */
final class DataDirectory implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(DataDirectory.class);

  private final Path path;
  private final Disk disk;
  private final FileChannel lockFile;

  DataDirectory(Path path) throws IOException {
    this.path = path;
    disk = new FileDisk(path);
    lockFile =
        FileChannel.open(path.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    if (lockFile.tryLock() == null) {
      lockFile.close();
      throw new IOException("the data directory " + path + " is in use by another process");
    }
  }

  Disk getDisk() {
    return disk;
  }

  /** Returns the stored identity, or discovers and stores it if the directory is empty. */
  NodeIdentity loadIdentity(ServerOptions options) {
    HostAndPort address = options.getAdvertisedAddress();
    NodeIdentity identity = NodeIdentity.readFrom(disk);
    if (identity == null) {
      checkState(
          !options.seeds.isEmpty(),
          "%s belongs to no cluster; create one with 'epochstream cluster init', or name its nodes with --join",
          path);
      identity = ClusterDiscovery.discoverIdentity(address, options.seeds);
      identity.writeTo(disk);
    }
    int nodeId = identity.nodeId();
    NodeInfo node =
        identity.routingTable().nodes().stream()
            .filter(member -> member.id() == nodeId)
            .findAny()
            .orElseThrow();
    checkState(
        node.address().equals(address)
            && (options.machine == null || options.machine.equals(node.machine()))
            && (options.zone.isEmpty() || options.zone.equals(node.zone())),
        "%s belongs to the node with --advertise=%s --machine=%s --zone=%s",
        path,
        node.address(),
        node.machine(),
        node.zone());
    return identity;
  }

  /** Opens the store. A corrupt one is discarded with the log, if peers hold other copies. */
  KeyValueStore openStore(RocksDbStore.Settings settings, NodeIdentity identity) {
    Path storePath = path.resolve("store");
    try {
      return RocksDbStore.open(storePath, settings);
    } catch (CorruptStorageException e) {
      if (identity.holdsOnlyCopy()) {
        throw e;
      }
      LOG.error("Discarding all replicas, to recover them from peers: {}", e.getMessage());
      WriteAheadLog.deleteAll(disk);
      RocksDbStore.destroy(storePath);
      return RocksDbStore.open(storePath, settings);
    }
  }

  @Override
  public void close() throws IOException {
    lockFile.close();
  }
}
