package io.epochstream.storage.wal;

import io.epochstream.storage.CorruptStorageException;

/** The write-ahead log, as opposed to the store, has lost or damaged bytes that it needs. */
public final class CorruptLogException extends CorruptStorageException {
  private static final long serialVersionUID = 1L;

  public CorruptLogException(String message) {
    super(message);
  }

  CorruptLogException(String message, Throwable cause) {
    super(message, cause);
  }
}
