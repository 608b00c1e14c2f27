package io.epochstream.testkit.history;

import com.fasterxml.jackson.databind.SequenceWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;

/** Writes one partition's file in the {@link HistoryFormat}, on the caller's thread. */
final class HistoryFileWriter {
  private final Path file;
  private final SequenceWriter output;
  private boolean closed;

  HistoryFileWriter(Path directory, int partitionIndex, int partitionCount) throws IOException {
    Files.createDirectories(directory);
    file = HistoryFormat.getFile(directory, partitionIndex);
    try {
      OutputStream compressed =
          new FastGzipOutputStream(Files.newOutputStream(file, StandardOpenOption.CREATE_NEW));
      output = HistoryFormat.MAPPER.writer().withRootValueSeparator("\n").writeValues(compressed);
    } catch (FileAlreadyExistsException e) {
      throw new IOException("history file " + file + " already exists; use an empty directory", e);
    }
    output.write(new HistoryFormat.Header(HistoryFormat.VERSION, partitionIndex, partitionCount));
  }

  void writeEvent(long timeNanos, HistoryEvent event) {
    if (closed) {
      return;
    }
    try {
      output.write(new HistoryFormat.Entry(timeNanos, event));
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write history file " + file, e);
    }
  }

  void close() {
    closed = true;
    try {
      output.close();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot close history file " + file, e);
    }
  }

  private static final class FastGzipOutputStream extends GZIPOutputStream {
    FastGzipOutputStream(OutputStream output) throws IOException {
      super(output, 64 << 10);
      def.setLevel(Deflater.BEST_SPEED);
    }
  }
}
