package io.epochstream.replication;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.replication.group.LogPosition;
import io.epochstream.replication.log.ReplicaLog;
import io.epochstream.replication.log.SalvageLogs;
import io.epochstream.replication.log.SalvagedLog;
import io.epochstream.storage.StorageOwner;
import io.epochstream.storage.fakes.MemoryDisk;
import io.epochstream.storage.wal.HardState;
import io.epochstream.storage.wal.LogEntry;
import io.epochstream.storage.wal.ReleasedLogWriter;
import io.epochstream.storage.wal.ScannedLog;
import io.epochstream.testsupport.KnownIssues;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Salvages beside a log that the salvage of an earlier release has replaced. */
class ReplacedLogTest {
  private static final int GROUP_ID = 1;
  private static final StorageOwner OWNER = StorageOwner.of("cluster", 1);

  /** An entry is {@code term:index} or {@code term:index:payload}. */
  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          # Case                             | Current log     | Replaced log          | Its hard state | Last | Proven index
          a gap in a term that is not reused | 1:1 1:4         | 1:2 1:3               | 1 | 1:4 | 1
          a gap below a common entry         | 1:1 1:2 1:4 2:6 | 1:3 1:4 1:5           | 0 | 1:4 | 1
          the start of the log               | 2:6             | 1:1 1:2 1:3 1:5       | 0 | 1:3 | 0
          the group has not continued        | 1:1 1:2         | 1:3 1:4               | 1 | 1:4 | 1
          a later term at the index          | 1:1 2:3:record  | 1:1 1:2 1:3 1:4       | 1 | 1:2 | 0
          an earlier term after the index    | 1:1 1:4         | 1:1 2:2 2:3           | 2 | 1:1 | 0
          the current log has a successor    | 1:1 2:2         | 1:1 1:2 1:3           | 1 | 2:2 | 0
          a term that may be reused          | 1:1 2:2         | 1:1 2:3               | 1 | 2:2 | 0
          other entries of one term          | 1:1 2:2 2:4 2:5 | 2:3 2:4:other 2:5     | 2 | 2:2 | 0
          """)
  void replacedLogSuppliesTheEntriesThatNoCurrentLogContradicts(
      String description,
      String current,
      String replaced,
      long hardStateTerm,
      String expectedLast,
      long expectedProvenIndex) {
    SalvagedLog log =
        new SalvagedLog(
            GROUP_ID,
            SalvagedLog.Start.ORIGIN,
            new SalvageLogs(
                List.of(scanLog(current, 0)), List.of(scanLog(replaced, hardStateTerm))));

    assertThat(log.readEntries()).isNotEmpty();

    LogPosition last = log.summarize().last();
    assertThat(last.term() + ":" + last.index()).isEqualTo(expectedLast);
    assertThat(log.findProvenIndex()).isEqualTo(expectedProvenIndex);
  }

  /** With an intact header, these logs are the first case above. */
  @Test
  void replacedLogWithADamagedHeaderFillsAGap() throws Exception {
    MemoryDisk replaced = writeLog("1:2 1:3", 1);
    String fileName = "0000000000000000000.wal";
    byte[] contents = replaced.readFile(fileName);
    contents[0] ^= 1;
    replaced.replaceFile(fileName, contents);
    SalvagedLog log =
        new SalvagedLog(
            GROUP_ID,
            SalvagedLog.Start.ORIGIN,
            new SalvageLogs(
                List.of(scanLog("1:1 1:4", 0)), List.of(new ScannedLog(replaced, OWNER))));

    assertThat(log.readEntries()).isNotEmpty();

    KnownIssues.expectFailure(
        "A salvage can recover less from a damaged log that an earlier salvage replaced",
        "expected: 4L but was: 1L",
        () -> assertThat(log.summarize().last().index()).isEqualTo(4));
  }

  private static ScannedLog scanLog(String entries, long hardStateTerm) {
    return new ScannedLog(writeLog(entries, hardStateTerm), OWNER);
  }

  private static MemoryDisk writeLog(String entries, long hardStateTerm) {
    MemoryDisk disk = new MemoryDisk();
    ReleasedLogWriter writer = new ReleasedLogWriter(disk, OWNER);
    writer.saveHardState(GROUP_ID, new HardState(hardStateTerm, HardState.NO_VOTE));
    for (String entry : entries.split(" ", -1)) {
      String[] fields = (entry + ":").split(":", -1);
      writer.appendEntry(
          GROUP_ID,
          new LogEntry(
              Long.parseLong(fields[1]),
              Long.parseLong(fields[0]),
              ReplicaLog.DATA_ENTRY,
              fields[2].getBytes(UTF_8)));
    }
    writer.endBlock();
    return disk;
  }
}
