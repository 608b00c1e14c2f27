package io.epochstream.bench.backend.epochstream;

import java.io.IOException;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Parses an event once for all readers that receive the same bytes. Each reader's bytes are still
 * compared in full, and each reader's sequence is still checked. Owned by one event loop.
 */
final class EventCache {
  private static final int SLOT_COUNT = 512;
  private static final int MAX_EVENT_BYTES = 64 << 10;

  private record Entry(String stream, byte[] data, EventParser event) {}

  /** An event is copied only on its second arrival, because most have a single reader. */
  private final int[] checksums = new int[SLOT_COUNT];

  private final @Nullable Entry[] entries = new Entry[SLOT_COUNT];
  private final CRC32C crc = new CRC32C();

  /** Has the contract of {@link EventParser#EventParser}. */
  EventParser parseEvent(byte[] data, int start, int end, String expectedStream)
      throws IOException {
    if (end - start > MAX_EVENT_BYTES) {
      return new EventParser(data, start, end, expectedStream);
    }
    crc.reset();
    crc.update(data, start, end - start);
    int checksum = (int) crc.getValue();
    int slot = checksum & (SLOT_COUNT - 1);
    if (checksums[slot] != checksum) {
      checksums[slot] = checksum;
      return new EventParser(data, start, end, expectedStream);
    }
    Entry entry = entries[slot];
    if (entry == null
        || !entry.stream.equals(expectedStream)
        || !Arrays.equals(entry.data, 0, entry.data.length, data, start, end)) {
      entry =
          new Entry(
              expectedStream,
              Arrays.copyOfRange(data, start, end),
              new EventParser(data, start, end, expectedStream));
      entries[slot] = entry;
    }
    return entry.event;
  }
}
