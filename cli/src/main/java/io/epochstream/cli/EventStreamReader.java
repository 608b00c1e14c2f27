package io.epochstream.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Closeables;
import java.io.BufferedReader;
import java.io.Closeable;
import java.io.EOFException;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Parses the server-sent events of one response of {@code /v1/events}. */
final class EventStreamReader implements Closeable {
  static final long KEEP_ALIVE_MS = 1000;
  private static final long IDLE_TIMEOUT_MS = 2500;

  /** An absent field is empty. */
  record Event(String type, String data, String id) {}

  private final BufferedReader lines;

  EventStreamReader(InputStream body) {
    lines = new BufferedReader(new InputStreamReader(new IdleTimeoutStream(body), UTF_8));
  }

  /** Returns the next complete event, or throws if the response ends or the node is silent. */
  Event readEvent() throws IOException {
    Map<String, String> fields = new HashMap<>();
    for (String line = lines.readLine(); line != null; line = lines.readLine()) {
      int separatorIndex = line.indexOf(": ");
      if (separatorIndex > 0) {
        fields.put(line.substring(0, separatorIndex), line.substring(separatorIndex + 2));
      } else if (line.isEmpty()) {
        return new Event(
            fields.getOrDefault("event", ""),
            fields.getOrDefault("data", ""),
            fields.getOrDefault("id", ""));
      }
    }
    throw new EOFException("the response ended before the end marker");
  }

  @Override
  public void close() throws IOException {
    lines.close();
  }

  /** The JDK's client has no read timeout, but closing a body fails its blocked read. */
  private static final class IdleTimeoutStream extends FilterInputStream {
    IdleTimeoutStream(InputStream body) {
      super(body);
    }

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
      CompletableFuture<Boolean> hasReturned = new CompletableFuture<>();
      var unused =
          hasReturned
              .completeOnTimeout(false, IDLE_TIMEOUT_MS, TimeUnit.MILLISECONDS)
              .thenAccept(
                  isInTime -> {
                    if (!isInTime) {
                      Closeables.closeQuietly(in);
                    }
                  });
      try {
        return in.read(buffer, offset, length);
      } finally {
        hasReturned.complete(true);
      }
    }
  }
}
