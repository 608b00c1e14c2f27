package io.epochstream.storage;

/**
 * A read has met a damaged block of records, in a store with a {@link Scrubber}. The store stays
 * usable, and a later read succeeds once the row is repaired.
 */
public final class DamagedBlockException extends CorruptStorageException {
  private static final long serialVersionUID = 1;

  private final transient Runnable markerWriter;

  public DamagedBlockException(String message, Runnable markerWriter) {
    super(message);
    this.markerWriter = markerWriter;
  }

  /** Makes the next start treat the whole store as damaged. Blocks. */
  public void markStore() {
    markerWriter.run();
  }
}
