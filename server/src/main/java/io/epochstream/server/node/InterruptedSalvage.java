package io.epochstream.server.node;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.epochstream.storage.Disk;
import io.epochstream.storage.FileDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Completes the installation that {@code cluster salvage} of release 0.2.0 or 0.3.0 had begun. */
final class InterruptedSalvage {
  /** A complete output, which must replace the current files. */
  private static final String READY_NAME = "salvage.ready";

  /** That output once the current files are in quarantine. */
  private static final String INSTALLING_NAME = "salvage.installing";

  private InterruptedSalvage() {}

  /** Each step can be repeated after a crash. {@code dataDirectory} must be locked. Blocks. */
  static void completeInstallation(Path dataDirectory) throws IOException {
    Path output = dataDirectory.resolve(INSTALLING_NAME);
    Disk disk = new FileDisk(dataDirectory);
    if (Files.exists(dataDirectory.resolve(READY_NAME))) {
      Quarantine quarantine = new Quarantine(dataDirectory);
      for (Path entry : quarantine.listEntries(Quarantine.Kind.DAMAGED)) {
        quarantine.markSalvaged(entry);
      }
      quarantine.addEntry(Quarantine.Kind.REPLACED, "replaced by 'cluster salvage'");
      Files.move(dataDirectory.resolve(READY_NAME), output);
      disk.syncDirectory();
    }
    if (Files.exists(output)) {
      DataDirectory.moveLogAndStore(output, dataDirectory);
      LostLogFile.deleteFrom(disk);
      MoreFiles.deleteRecursively(output, RecursiveDeleteOption.ALLOW_INSECURE);
      disk.syncDirectory();
    }
  }
}
