package io.epochstream.server.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.epochstream.replication.ReplicationService;
import io.epochstream.storage.DiskFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the peers' wall clocks, as offsets from the {@link MachineClock}, across restarts of the
 * process. The file is not synced, because a reboot voids it. Owned by the shard loop.
 *
 * <p>It holds pairs of a node id and an offset, and then a checksum that also covers the boot id.
 */
final class PeerClockFile {
  private static final Logger LOG = LoggerFactory.getLogger(PeerClockFile.class);
  private static final String NAME = "peer.clocks";
  private static final int ENTRY_BYTES = Integer.BYTES + Long.BYTES;
  private static final long CHECK_INTERVAL_NANOS = 1_000_000_000L;

  /** Smaller changes, such as the jitter of a measurement, cause no write. */
  private static final long MIN_CHANGE_MS = 250;

  private final NodeEnvironment environment;
  private final MachineClock clock;
  private final ReplicationService replication;
  private Map<Integer, Long> storedOffsetsMs = new TreeMap<>();

  PeerClockFile(NodeEnvironment environment, MachineClock clock, ReplicationService replication) {
    this.environment = environment;
    this.clock = clock;
    this.replication = replication;
  }

  /** Passes the stored clocks to the replication service, and stores their later changes. */
  void start() {
    byte[] contents = environment.disk().readFile(NAME);
    int entriesLength = contents == null ? -1 : contents.length - Long.BYTES;
    if (contents != null
        && entriesLength >= 0
        && ByteBuffer.wrap(contents).getLong(entriesLength)
            == computeChecksum(contents, entriesLength)) {
      for (ByteBuffer input = ByteBuffer.wrap(contents, 0, entriesLength); input.hasRemaining(); ) {
        storedOffsetsMs.put(input.getInt(), input.getLong());
      }
    }
    storedOffsetsMs.forEach(
        (nodeId, offsetMs) ->
            replication.getPeers().restorePeerClock(nodeId, clock.getTimeMs() + offsetMs));
    scheduleCheck();
  }

  private void scheduleCheck() {
    environment.loop().schedule(CHECK_INTERVAL_NANOS, this::storeChanges);
  }

  private void storeChanges() {
    Map<Integer, Long> offsetsMs = new TreeMap<>();
    replication
        .getPeers()
        .forEachEstimatedClock(
            (nodeId, timeMs) -> offsetsMs.put(nodeId, timeMs - clock.getTimeMs()));
    if (offsetsMs.entrySet().stream().allMatch(this::isStored)) {
      scheduleCheck();
      return;
    }
    ByteBuffer output = ByteBuffer.allocate(offsetsMs.size() * ENTRY_BYTES + Long.BYTES);
    offsetsMs.forEach((nodeId, offsetMs) -> output.putInt(nodeId).putLong(offsetMs));
    output.putLong(computeChecksum(output.array(), output.position())).flip();
    environment
        .bulkReadExecutor()
        .submit(
            () -> tryWriteFile(output),
            isWritten -> {
              if (isWritten) {
                storedOffsetsMs = offsetsMs;
              }
              scheduleCheck();
            });
  }

  private boolean isStored(Map.Entry<Integer, Long> offset) {
    Long storedMs = storedOffsetsMs.get(offset.getKey());
    return storedMs != null && Math.abs(storedMs - offset.getValue()) < MIN_CHANGE_MS;
  }

  /** A full disk must not stop the node for this file. */
  private boolean tryWriteFile(ByteBuffer contents) {
    try (DiskFile file = environment.disk().createFile(NAME)) {
      file.write(0, contents);
      return true;
    } catch (UncheckedIOException e) {
      LOG.debug("Cannot write {}", NAME, e);
      return false;
    }
  }

  private long computeChecksum(byte[] contents, int length) {
    return Hashing.farmHashFingerprint64()
        .newHasher()
        .putString(clock.bootId(), UTF_8)
        .putBytes(contents, 0, length)
        .hash()
        .asLong();
  }
}
