package io.epochstream.testkit.history;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectReader;
import com.google.common.base.CharMatcher;
import com.google.common.base.Throwables;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.GZIPInputStream;

/** Checks a history that {@link History#record} stored. */
public final class HistoryDirectory {
  private final Path directory;
  private int partitionCount = 1;

  private HistoryDirectory(Path directory) {
    this.directory = directory;
  }

  /**
   * Checks every partition, one at a time.
   *
   * @throws IOException if a partition's file is missing, truncated, damaged or of another version
   */
  public static CheckResult check(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      throw new IOException(directory + " is not a directory");
    }
    HistoryDirectory history = new HistoryDirectory(directory);
    CheckResult result = CheckResult.EMPTY;
    for (int index = 0; index < history.partitionCount; index++) {
      result = result.merge(history.checkPartition(index));
    }
    return result;
  }

  private CheckResult checkPartition(int index) throws IOException {
    Path file = HistoryFormat.getFile(directory, index);
    if (!Files.isRegularFile(file)) {
      throw new IOException("history file " + file + " is missing");
    }
    HistoryChecker checker = new HistoryChecker();
    ObjectReader entryReader = HistoryFormat.MAPPER.readerFor(HistoryFormat.Entry.class);
    long lineNumber = 1;
    try (InputStream input = Files.newInputStream(file);
        JsonParser parser =
            HistoryFormat.MAPPER.createParser(new GZIPInputStream(input, 64 << 10))) {
      readHeader(parser, index);
      while (parser.nextToken() != null) {
        lineNumber++;
        HistoryFormat.Entry entry = entryReader.readValue(parser);
        checkArgument(entry != null, "the entry is null");
        checker.checkEvent(entry.timeNanos(), entry.event());
      }
    } catch (IOException | IllegalArgumentException e) {
      throw new IOException(
          "cannot read history file %s near line %d: %s"
              .formatted(file, lineNumber, describeFailure(e)),
          e);
    }
    return checker.getResult();
  }

  private void readHeader(JsonParser parser, int index) throws IOException {
    JsonNode json = HistoryFormat.MAPPER.readTree(parser);
    checkArgument(json != null && json.has("version"), "the header is missing");
    checkArgument(
        json.get("version").asInt() == HistoryFormat.VERSION,
        "format version %s is not supported, expected %s",
        json.get("version"),
        HistoryFormat.VERSION);
    HistoryFormat.Header header =
        HistoryFormat.MAPPER.treeToValue(json, HistoryFormat.Header.class);
    if (index == 0) {
      partitionCount = Math.max(1, header.partitionCount());
    }
    checkArgument(
        header.partitionIndex() == index && header.partitionCount() == partitionCount,
        "the header names partition %s of %s, expected %s of %s",
        header.partitionIndex(),
        header.partitionCount(),
        index,
        partitionCount);
  }

  private static String describeFailure(Exception failure) {
    if (Throwables.getRootCause(failure) instanceof EOFException) {
      return "the file is truncated";
    }
    String firstLine = String.valueOf(failure.getMessage()).lines().findFirst().orElse("");
    return CharMatcher.javaIsoControl().replaceFrom(firstLine, '?');
  }
}
