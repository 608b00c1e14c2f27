package io.epochstream.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.controller.metadata.MetadataCodec;
import io.epochstream.replication.group.LogLoss;
import io.epochstream.storage.Disk;
import io.epochstream.storage.fakes.MemoryDisk;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LostLogFileTest {
  private final Disk disk = new MemoryDisk();

  @Test
  void copyFromDuringARebuildReportsItsRecoveredGroupsAsCopies() {
    // These are the fields of release 0.2.0.
    disk.replaceFile(
        LostLogFile.FILE_NAME,
        MetadataCodec.encodeValue(
            Map.of("cause", "ERASED", "provenCommits", Map.of(), "recoveredGroupIds", List.of(1))));

    openFile().recordCopy(LogLoss.Cause.COPIED);

    assertThat(openFile().getLoss(1).cause()).isEqualTo(LogLoss.Cause.COPIED);
    assertThat(openFile().getLoss(2).cause()).isEqualTo(LogLoss.Cause.ERASED);
    assertThat(openFile().isCopy()).isTrue();

    openFile().recordErasure();
    assertThat(openFile().getLoss(1).cause()).isEqualTo(LogLoss.Cause.ERASED);
  }

  /** The methods under test block, and use no executor. */
  private LostLogFile openFile() {
    return new LostLogFile(disk, null);
  }
}
