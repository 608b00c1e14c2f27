package io.epochstream.testkit.history;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HistoryDirectoryTest {
  private static final String HEADER =
      "{\"version\":1,\"partitionIndex\":0,\"partitionCount\":1}\n";

  private final Path directory;
  private final Path firstFile;

  HistoryDirectoryTest(@TempDir Path directory) {
    this.directory = directory;
    firstFile = HistoryFormat.getFile(directory, 0);
  }

  private CheckResult recordPartition(int index, int count, int... deliveredSequences)
      throws IOException {
    History history = History.record(() -> 0, directory, index, count);
    HistoryBuilder builder = new HistoryBuilder(history);
    ReaderHistory reader = builder.startCommittedReader();
    builder
        .startAttempt(5, 1, 2L)
        .completeWithRecords(2)
        .commitAt(0)
        .deliverSequences(reader, 0, deliveredSequences);
    reader.onFinalTail();
    return history.finish();
  }

  private void writeFirstFile(String content) throws IOException {
    try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(firstFile))) {
      output.write(content.getBytes(UTF_8));
    }
  }

  private void assertCheckFails(String message) {
    assertThatThrownBy(() -> HistoryDirectory.check(directory))
        .isInstanceOf(IOException.class)
        .hasMessageContaining(message);
  }

  @Test
  void givesTheSameVerdictAsTheLiveChecker() throws IOException {
    CheckResult live = recordPartition(0, 2, 0, 1).merge(recordPartition(1, 2, 0));
    assertThat(live.brokenPromises()).containsExactly(Promise.EXACTLY_ONCE);
    assertThat(HistoryDirectory.check(directory)).isEqualTo(live);
  }

  @Test
  void rejectsMissingPartition() throws IOException {
    assertCheckFails("partition-0.jsonl.gz is missing");
    recordPartition(0, 2, 0, 1);
    assertCheckFails("partition-1.jsonl.gz is missing");
    recordPartition(1, 3, 0, 1);
    assertCheckFails("partition 1 of 3, expected 1 of 2");
  }

  @Test
  void rejectsEveryTruncation() throws IOException {
    recordPartition(0, 1, 0, 1);
    byte[] content = Files.readAllBytes(firstFile);
    for (int length = 0; length < content.length; length++) {
      Files.write(firstFile, Arrays.copyOf(content, length));
      assertCheckFails("the file is truncated");
    }
  }

  @Test
  void rejectsEveryDamagedByte() throws IOException {
    recordPartition(0, 1, 0, 1);
    byte[] content = Files.readAllBytes(firstFile);
    int gzipHeaderBytes = 10;
    for (int index = gzipHeaderBytes; index < content.length; index++) {
      byte[] damaged = content.clone();
      damaged[index] ^= (byte) 0xFF;
      Files.write(firstFile, damaged);
      assertCheckFails("cannot read history file " + firstFile);
    }
  }

  @Test
  void rejectsAnotherVersion() throws IOException {
    writeFirstFile("{\"version\":2,\"shards\":[]}");
    assertCheckFails("format version 2 is not supported");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "null",
        "{\"type\":\"Other\"}",
        "{\"type\":\"OpenSent\",\"writer\":5}",
        "{\"type\":\"WorkflowTerminated\"}",
        "{\"type\":\"WorkflowTerminated\",\"stream\":null}"
      })
  void rejectsInvalidEvent(String event) throws IOException {
    writeFirstFile(HEADER + "{\"timeNanos\":0,\"event\":" + event + "}");
    assertCheckFails("near line 2");
  }

  @Test
  void refusesToOverwriteAHistory() throws IOException {
    recordPartition(0, 1, 0, 1);
    assertThatThrownBy(() -> recordPartition(0, 1, 0)).hasMessageContaining("already exists");
    assertThat(HistoryDirectory.check(directory).isPassed()).isTrue();
  }
}
