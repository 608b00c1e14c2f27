package io.epochstream.testkit.history;

import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The events of one partition of the streams. Checks each event as it is added, and optionally
 * writes it to a history directory. Confined to one thread at a time.
 */
public final class History {
  private final LongSupplier nanoClock;
  private final @Nullable HistoryFileWriter file;
  private final HistoryChecker checker = new HistoryChecker();
  private @Nullable Consumer<HistoryEvent> listener;
  private long readerCount;

  private History(LongSupplier nanoClock, @Nullable HistoryFileWriter file) {
    this.nanoClock = nanoClock;
    this.file = file;
  }

  /** Returns a history that is checked but not stored. */
  public static History create(LongSupplier nanoClock) {
    return new History(nanoClock, null);
  }

  /**
   * Returns a history that is also stored, as one of {@code partitionCount} files in {@code
   * directory}.
   *
   * @throws IOException if the partition's file exists or cannot be created
   */
  public static History record(
      LongSupplier nanoClock, Path directory, int partitionIndex, int partitionCount)
      throws IOException {
    return new History(nanoClock, new HistoryFileWriter(directory, partitionIndex, partitionCount));
  }

  public void add(HistoryEvent event) {
    checker.checkEvent(recordEvent(event), event);
  }

  /** Adds {@code start}, and returns the handle for the attempt's appends. */
  public WriterHistory startAttempt(HistoryEvent.AttemptStarted start) {
    add(start);
    return getWriter(start.stream(), start.writer());
  }

  /** Returns the handle of an attempt that has started. */
  public WriterHistory getWriter(String stream, long writer) {
    return new WriterHistory(this, checker.getAttempt(stream, writer));
  }

  /**
   * Saves the memory and the rehashing of an index of all committed attempts. Their events must
   * then go through {@link #getWriter}, and {@link #checkStoredBytes} is unavailable. The checks
   * are the same.
   */
  public void disableWriterIndex() {
    checker.disableWriterIndex();
  }

  /** Returns whether a file or a listener needs each event as an object. */
  boolean isObserved() {
    return file != null || listener != null;
  }

  Violations getViolations() {
    return checker.violations;
  }

  void addWriterEvent(AttemptModel attempt, HistoryEvent.WriterEvent event) {
    checker.checkWriterEvent(recordEvent(event), attempt, event);
  }

  void addReaderEvent(ReaderChecker reader, HistoryEvent.ReaderEvent event) {
    checker.checkReaderEvent(recordEvent(event), reader, event);
  }

  /** Passes {@code event} to the file and the listener, and returns its time. */
  private long recordEvent(HistoryEvent event) {
    long timeNanos = nanoClock.getAsLong();
    if (file != null) {
      file.writeEvent(timeNanos, event);
    }
    if (listener != null) {
      listener.accept(event);
    }
    return timeNanos;
  }

  /**
   * Checks that {@code bytes}, taken from a table or a committed log entry, hold no record that was
   * sent after its fence.
   */
  public void checkStoredBytes(byte[] bytes) {
    Payloads.findRecords(bytes)
        .filter(stored -> checker.hasWriter(stored.writer()))
        .forEach(this::add);
  }

  /** Passes each later event to {@code listener}, before the event is checked. */
  public void setListener(Consumer<HistoryEvent> listener) {
    this.listener = listener;
  }

  /** Registers a reader. Call this before it connects. */
  public ReaderHistory startReader(String stream, boolean provisional, long offset) {
    long reader = readerCount++;
    add(new HistoryEvent.ReaderStarted(reader, stream, provisional, offset));
    return new ReaderHistory(this, checker.getReader(reader), reader);
  }

  /** Returns the highest tail offset that a commit acknowledgement or a delivery has shown. */
  public long getKnownTailOffset(String stream) {
    return checker.getStream(stream).getKnownTailOffset();
  }

  public boolean isCloseAcknowledged(String stream) {
    return checker.getStream(stream).closeAcknowledged;
  }

  /** Returns the number of violations so far. */
  public int getViolationCount() {
    return checker.getViolationCount();
  }

  /** Closes the file and returns the verdict. Later events are not stored. */
  public CheckResult finish() {
    if (file != null) {
      file.close();
    }
    return checker.getResult();
  }
}
