package io.epochstream.server.backup;

import java.time.Instant;

/** The contents of an object store are missing, damaged, or another cluster's. */
public final class BackupException extends IllegalStateException {
  private static final long serialVersionUID = 1;

  BackupException(String message) {
    super(message);
  }

  /** Returns a copy that names the latest restore which avoids the failure. */
  BackupException withLastIntactTime(long timeMs) {
    return new BackupException(
        "%s. A restore with --until %s does not need it"
            .formatted(getMessage(), Instant.ofEpochMilli(timeMs)));
  }
}
