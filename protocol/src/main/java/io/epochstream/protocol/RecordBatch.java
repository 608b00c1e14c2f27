package io.epochstream.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An immutable sequence of records, packed into a range of one array with a minimal varint length
 * before each. The bytes travel through the wire and the server without an object per record.
 */
public final class RecordBatch {
  public static final RecordBatch EMPTY = new RecordBatch(new byte[0], 0);

  private final byte[] array;
  private final int arrayOffset;
  private final int sizeBytes;
  private final int recordCount;

  private RecordBatch(byte[] array, int recordCount) {
    this(array, 0, array.length, recordCount);
  }

  private RecordBatch(byte[] array, int arrayOffset, int sizeBytes, int recordCount) {
    this.array = array;
    this.arrayOffset = arrayOffset;
    this.sizeBytes = sizeBytes;
    this.recordCount = recordCount;
  }

  /**
   * Returns a view of a range of {@code array}, which must never change. The range is not parsed:
   * it must hold the bytes of batches with {@code recordCount} records in total.
   */
  @InternalApi
  public static RecordBatch wrap(byte[] array, int arrayOffset, int sizeBytes, int recordCount) {
    Objects.checkFromIndexSize(arrayOffset, sizeBytes, array.length);
    return new RecordBatch(array, arrayOffset, sizeBytes, recordCount);
  }

  /** Returns a batch with a copy of each of {@code records}. */
  public static RecordBatch of(List<byte[]> records) {
    int size = 0;
    for (byte[] record : records) {
      size += Fields.getVarLongSize(record.length) + record.length;
    }
    byte[] encoded = new byte[size];
    ByteBuf output = Unpooled.wrappedBuffer(encoded).clear();
    for (byte[] record : records) {
      Fields.writeBytes(output, record);
    }
    return new RecordBatch(encoded, records.size());
  }

  /**
   * Returns a batch with the UTF-8 encoding of each of {@code records}.
   *
   * @throws IllegalArgumentException if a record contains an unpaired surrogate
   */
  public static RecordBatch ofStrings(String... records) {
    for (String record : records) {
      Fields.checkUnicode("a record", record);
    }
    return of(Arrays.stream(records).map(record -> record.getBytes(UTF_8)).toList());
  }

  public static RecordBatch concat(List<RecordBatch> batches) {
    if (batches.size() == 1) {
      return batches.get(0);
    }
    int size = 0;
    int recordCount = 0;
    for (RecordBatch batch : batches) {
      size += batch.sizeBytes;
      recordCount += batch.recordCount;
    }
    byte[] encoded = new byte[size];
    int position = 0;
    for (RecordBatch batch : batches) {
      System.arraycopy(batch.array, batch.arrayOffset, encoded, position, batch.sizeBytes);
      position += batch.sizeBytes;
    }
    return new RecordBatch(encoded, recordCount);
  }

  /** Reads what {@link #writeTo} wrote, and checks each record's length. */
  @InternalApi
  public static RecordBatch readFrom(ByteBuf input) {
    byte[] encoded = Fields.readBytes(input);
    int size = encoded.length;
    int recordCount = 0;
    for (int position = 0; position < size; position = skipRecord(encoded, position, size)) {
      recordCount++;
    }
    return new RecordBatch(encoded, recordCount);
  }

  @InternalApi
  public void writeTo(ByteBuf output) {
    Fields.writeVarLong(output, sizeBytes);
    output.writeBytes(array, arrayOffset, sizeBytes);
  }

  public int getRecordCount() {
    return recordCount;
  }

  /** Returns the size of the records with their length prefixes. */
  public int getSizeBytes() {
    return sizeBytes;
  }

  /** Returns the array that holds the records, which the caller must not modify. */
  @InternalApi
  public byte[] getArray() {
    return array;
  }

  @InternalApi
  public int getArrayOffset() {
    return arrayOffset;
  }

  /** Returns an equal batch that keeps no larger array in memory. */
  public RecordBatch compact() {
    return sizeBytes == array.length
        ? this
        : copyRange(arrayOffset, arrayOffset + sizeBytes, recordCount);
  }

  /** Returns the records in {@code [fromIndex, toIndex)}. */
  public RecordBatch slice(int fromIndex, int toIndex) {
    Objects.checkFromToIndex(fromIndex, toIndex, recordCount);
    if (toIndex - fromIndex == recordCount) {
      return this;
    }
    int start = skipRecords(arrayOffset, fromIndex);
    return copyRange(start, skipRecords(start, toIndex - fromIndex), toIndex - fromIndex);
  }

  private RecordBatch copyRange(int start, int end, int count) {
    return new RecordBatch(Arrays.copyOfRange(array, start, end), count);
  }

  public void forEachRecord(RecordVisitor visitor) {
    int end = arrayOffset + sizeBytes;
    for (int position = arrayOffset; position < end; ) {
      int length = readRecordLength(array, position, end);
      position += Fields.getVarLongSize(length);
      visitor.visitRecord(array, position, length);
      position += length;
    }
  }

  /** Returns whether {@code predicate} accepts every record. */
  @InternalApi
  public boolean allMatch(RecordPredicate predicate) {
    int end = arrayOffset + sizeBytes;
    for (int position = arrayOffset; position < end; ) {
      int length = readRecordLength(array, position, end);
      position += Fields.getVarLongSize(length) + length;
      if (!predicate.testRecord(array, position - length, length)) {
        return false;
      }
    }
    return true;
  }

  /** Returns a copy of each record. */
  public List<byte[]> toList() {
    List<byte[]> records = new ArrayList<>(recordCount);
    forEachRecord(
        (bytes, offset, length) -> records.add(Arrays.copyOfRange(bytes, offset, offset + length)));
    return records;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof RecordBatch batch && asByteBuffer().equals(batch.asByteBuffer());
  }

  @Override
  public int hashCode() {
    return asByteBuffer().hashCode();
  }

  private ByteBuffer asByteBuffer() {
    return ByteBuffer.wrap(array, arrayOffset, sizeBytes);
  }

  @Override
  public String toString() {
    return "RecordBatch[" + recordCount + " records, " + sizeBytes + " bytes]";
  }

  /** Returns the position after {@code count} records that start at {@code start}. */
  private int skipRecords(int start, int count) {
    int position = start;
    for (int i = 0; i < count; i++) {
      position = skipRecord(array, position, arrayOffset + sizeBytes);
    }
    return position;
  }

  private static int skipRecord(byte[] array, int start, int end) {
    int length = readRecordLength(array, start, end);
    return start + Fields.getVarLongSize(length) + length;
  }

  private static int readRecordLength(byte[] array, int start, int end) {
    int position = start;
    long length = 0;
    byte next = -1;
    for (int shift = 0; next < 0 && shift < Integer.SIZE && position < end; shift += 7) {
      next = array[position++];
      length |= (next & 0x7FL) << shift;
    }
    if (next < 0 || length > end - position) {
      throw new MalformedDataException("a record overruns its batch, which ends at byte " + end);
    }
    if (next == 0 && position - start > 1) {
      throw new MalformedDataException(
          "the record length at byte " + start + " is an overlong varint");
    }
    return (int) length;
  }

  /** Packs records as they are added, without an object for each. */
  public static final class Builder {
    private final ByteBuf output = Unpooled.buffer();
    private int recordCount;

    public void addRecord(byte[] array, int offset, int length) {
      Fields.writeVarLong(output, length);
      output.writeBytes(array, offset, length);
      recordCount++;
    }

    public int getRecordCount() {
      return recordCount;
    }

    public RecordBatch build() {
      return new RecordBatch(ByteBufUtil.getBytes(output), recordCount);
    }
  }

  /** Receives each record as a range of an array that it must not modify. */
  @FunctionalInterface
  public interface RecordVisitor {
    void visitRecord(byte[] array, int offset, int length);
  }

  /** Tests a record, which is a range of an array that it must not modify. */
  @InternalApi
  @FunctionalInterface
  public interface RecordPredicate {
    boolean testRecord(byte[] array, int offset, int length);
  }
}
