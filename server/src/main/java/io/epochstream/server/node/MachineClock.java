package io.epochstream.server.node;

import com.google.common.hash.Hashing;
import io.epochstream.core.MachineClockReading;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import java.util.function.LongSupplier;

/** A monotonic clock whose readings are comparable between processes with equal {@code bootId}s. */
public record MachineClock(String bootId, LongSupplier nanoTime) {
  /** Without Linux's boot id, each process counts as a boot of its own. */
  static MachineClock createForThisMachine() {
    try {
      return new MachineClock(
          Files.readString(Path.of("/proc/sys/kernel/random/boot_id")).strip(), System::nanoTime);
    } catch (IOException e) {
      return new MachineClock(UUID.randomUUID().toString(), System::nanoTime);
    }
  }

  /** Machines that are cloned from one running image share a boot id, but no node id. */
  MachineClockReading readForNode(int nodeId) {
    return new MachineClockReading(
        Hashing.murmur3_128().hashUnencodedChars(nodeId + "/" + bootId).asLong(), getTimeMs());
  }

  long getTimeMs() {
    return Math.floorDiv(nanoTime.getAsLong(), 1_000_000);
  }
}
