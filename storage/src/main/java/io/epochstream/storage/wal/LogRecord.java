package io.epochstream.storage.wal;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * One change to one group, and its encoding. All types share a layout:
 *
 * <pre>
 * crc32c:4 payloadLength:4 type:1 groupId:4 index:8 term:8 argument:4 payload
 * </pre>
 *
 * <p>The checksum covers everything after itself. It is combined with the segment's salt, so that a
 * record from an earlier use of a recycled file is invalid.
 */
record LogRecord(Type type, int groupId, long index, long term, int argument, byte[] payload) {
  static final int HEADER_BYTES = 33;

  static final long UNKNOWN_TERM = -1;
  private static final int MAX_TERM_DISTANCE = (1 << 24) - 1;
  private static final byte[] NO_PAYLOAD = new byte[0];
  private static final Type[] TYPES = Type.values();

  enum Type {
    /**
     * The low byte of {@code argument} is the entry's kind. The others encode its previous term.
     */
    ENTRY(1),
    /** Removes the entries from {@code index} on. */
    TRUNCATE_SUFFIX(2),
    /** {@code argument} is the vote. */
    HARD_STATE(3),
    SNAPSHOT_MARKER(4),
    /** A snapshot marker that also removes all entries. */
    RESET(5),

    /** The group's last index at the start of a segment, from which replay can begin. */
    LOG_END(7),

    /**
     * A copy of an existing entry. Consecutive copies replace their originals once they reach the
     * group's last index.
     */
    ENTRY_COPY(8);

    final byte code;

    Type(int code) {
      this.code = (byte) code;
    }
  }

  /** Supplies the payloads that intact copies of an entry have. */
  interface PayloadSource {
    List<byte[]> listPayloads(int groupId, long index);
  }

  static LogRecord ofIndex(Type type, int groupId, long index) {
    return new LogRecord(type, groupId, index, 0, 0, NO_PAYLOAD);
  }

  /** {@code previousTerm} is that of the entry before {@code entry}, or {@link #UNKNOWN_TERM}. */
  static LogRecord ofEntry(int groupId, LogEntry entry, long previousTerm) {
    long distance = entry.term() - previousTerm;
    int encoded =
        previousTerm == UNKNOWN_TERM || distance < 0 || distance > MAX_TERM_DISTANCE
            ? 0
            : (int) distance;
    return new LogRecord(
        Type.ENTRY,
        groupId,
        entry.index(),
        entry.term(),
        encoded << Byte.SIZE | (entry.kind() & 0xff),
        entry.payload());
  }

  /** Returns the term of the entry before the first one of a term, or {@link #UNKNOWN_TERM}. */
  long getPreviousTerm() {
    int distance = argument >>> Byte.SIZE;
    return distance == 0 ? UNKNOWN_TERM : term - distance;
  }

  static LogRecord ofEntryCopy(int groupId, LogEntry entry) {
    return new LogRecord(
        Type.ENTRY_COPY, groupId, entry.index(), entry.term(), entry.kind(), entry.payload());
  }

  static LogRecord ofHardState(int groupId, HardState state) {
    return new LogRecord(Type.HARD_STATE, groupId, 0, state.term(), state.votedFor(), NO_PAYLOAD);
  }

  static LogRecord ofMarker(Type type, int groupId, SnapshotMarker marker) {
    return new LogRecord(type, groupId, marker.index(), marker.term(), 0, marker.metadata());
  }

  int getEncodedBytes() {
    return HEADER_BYTES + payload.length;
  }

  byte[] encodeHeader(long salt) {
    byte[] header = new byte[HEADER_BYTES];
    ByteBuffer buffer = ByteBuffer.wrap(header).putInt(0).putInt(payload.length).put(type.code);
    buffer.putInt(groupId).putLong(index).putLong(term).putInt(argument);
    buffer.putInt(0, computeChecksum(header, payload, salt));
    return header;
  }

  /** Consumes one record, or returns null if it is damaged or exceeds {@code input}. */
  static @Nullable LogRecord readRecord(ByteBuffer input, long salt) {
    if (input.remaining() < HEADER_BYTES) {
      return null;
    }
    byte[] header = new byte[HEADER_BYTES];
    input.get(header);
    ByteBuffer buffer = ByteBuffer.wrap(header);
    int checksum = buffer.getInt();
    int payloadLength = buffer.getInt();
    if (payloadLength < 0 || payloadLength > input.remaining()) {
      return null;
    }
    byte[] payload = new byte[payloadLength];
    input.get(payload);
    if (checksum != computeChecksum(header, payload, salt)) {
      return null;
    }
    byte code = buffer.get();
    for (Type type : TYPES) {
      if (type.code == code) {
        return new LogRecord(
            type, buffer.getInt(), buffer.getLong(), buffer.getLong(), buffer.getInt(), payload);
      }
    }
    return null;
  }

  /**
   * Like {@link #readRecord}, but replaces a damaged payload with the one from {@code copies} that
   * matches the record's checksum.
   */
  static @Nullable LogRecord reconstructRecord(ByteBuffer input, long salt, PayloadSource copies) {
    ByteBuffer stored = input.slice();
    LogRecord record = readRecord(input, salt);
    if (record != null || stored.remaining() < HEADER_BYTES) {
      return record;
    }
    int payloadLength = stored.position(Integer.BYTES).getInt();
    byte code = stored.get();
    if ((code != Type.ENTRY.code && code != Type.ENTRY_COPY.code)
        || payloadLength > stored.limit() - HEADER_BYTES) {
      return null;
    }
    for (byte[] payload : copies.listPayloads(stored.getInt(), stored.getLong())) {
      if (payload.length == payloadLength) {
        ByteBuffer candidate = ByteBuffer.allocate(HEADER_BYTES + payloadLength);
        record = readRecord(candidate.put(stored.slice(0, HEADER_BYTES)).put(payload).flip(), salt);
        if (record != null) {
          return record;
        }
      }
    }
    return null;
  }

  private static int computeChecksum(byte[] header, byte[] payload, long salt) {
    CRC32C checksum = new CRC32C();
    checksum.update(header, Integer.BYTES, HEADER_BYTES - Integer.BYTES);
    checksum.update(payload);
    return (int) checksum.getValue() ^ Long.hashCode(salt);
  }
}
