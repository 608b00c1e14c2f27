package io.epochstream.server.node;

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

  long getTimeMs() {
    return Math.floorDiv(nanoTime.getAsLong(), 1_000_000);
  }
}
