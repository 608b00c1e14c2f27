package io.epochstream.storage;

import java.io.IOException;
import java.io.UncheckedIOException;

/** The device has repeatedly failed to read bytes that a file has, as for a bad sector. */
public final class UnreadableFileException extends UncheckedIOException {
  private static final long serialVersionUID = 1;

  public UnreadableFileException(String message, IOException cause) {
    super(message, cause);
  }
}
