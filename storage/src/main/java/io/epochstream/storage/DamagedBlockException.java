package io.epochstream.storage;

/**
 * A read has met a damaged block of records, in a store with a {@link Scrubber}. The store stays
 * usable, and a later read succeeds once the row is repaired.
 */
public final class DamagedBlockException extends CorruptStorageException {
  private static final long serialVersionUID = 1;

  private final transient Runnable markerWriter;
  private final boolean lost;

  public DamagedBlockException(String message, Runnable markerWriter) {
    this(message, markerWriter, /* lost= */ false);
  }

  private DamagedBlockException(String message, Runnable markerWriter, boolean lost) {
    super(message);
    this.markerWriter = markerWriter;
    this.lost = lost;
  }

  /** Returns this failure for a row that {@link Scrubber#markRowLost} has marked. */
  public DamagedBlockException toLost() {
    return new DamagedBlockException(String.valueOf(getMessage()), markerWriter, /* lost= */ true);
  }

  /** Returns whether no repair of the row is expected. */
  public boolean isLost() {
    return lost;
  }

  /** Makes the next start treat the whole store as damaged. Blocks. */
  public void markStore() {
    markerWriter.run();
  }
}
