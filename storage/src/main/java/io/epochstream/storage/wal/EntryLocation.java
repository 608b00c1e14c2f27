package io.epochstream.storage.wal;

import io.epochstream.storage.CorruptStorageException;

/** Where one entry is stored. The loop resolves it, and the read executor reads it. */
record EntryLocation(int groupId, long index, Segment segment, long position, int payloadBytes) {
  LogEntry readEntry() {
    long offset = position - segment.basePosition;
    LogRecord record =
        LogRecord.readRecord(
            segment.readBytes(offset, LogRecord.HEADER_BYTES + payloadBytes), segment.salt);
    if (record == null || record.groupId() != groupId || record.index() != index) {
      throw new CorruptStorageException(
          "log segment "
              + segment.getFileName()
              + " is corrupt: entry "
              + index
              + " of group "
              + groupId
              + " at offset "
              + offset
              + " is damaged");
    }
    return new LogEntry(index, record.term(), (byte) record.argument(), record.payload());
  }
}
