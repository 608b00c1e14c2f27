package io.epochstream.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An immutable sequence of records, packed into one array with a varint length before each. The
 * same bytes travel through the wire, the log and the chunks without an object per record.
 */
public final class RecordBatch {
  public static final RecordBatch EMPTY = new RecordBatch(new byte[0], 0);

  private final byte[] encoded;
  private final int recordCount;

  private RecordBatch(byte[] encoded, int recordCount) {
    this.encoded = encoded;
    this.recordCount = recordCount;
  }

  public static RecordBatch of(List<byte[]> records) {
    int size = 0;
    for (byte[] record : records) {
      size += (38 - Integer.numberOfLeadingZeros(record.length | 1)) / 7 + record.length;
    }
    byte[] encoded = new byte[size];
    ByteBuf output = Unpooled.wrappedBuffer(encoded).clear();
    for (byte[] record : records) {
      Fields.writeBytes(output, record);
    }
    return new RecordBatch(encoded, records.size());
  }

  public static RecordBatch ofStrings(String... records) {
    return of(Arrays.stream(records).map(record -> record.getBytes(UTF_8)).toList());
  }

  public static RecordBatch concat(List<RecordBatch> batches) {
    if (batches.size() == 1) {
      return batches.get(0);
    }
    int size = 0;
    int recordCount = 0;
    for (RecordBatch batch : batches) {
      size += batch.encoded.length;
      recordCount += batch.recordCount;
    }
    byte[] encoded = new byte[size];
    int position = 0;
    for (RecordBatch batch : batches) {
      System.arraycopy(batch.encoded, 0, encoded, position, batch.encoded.length);
      position += batch.encoded.length;
    }
    return new RecordBatch(encoded, recordCount);
  }

  /** Reads what {@link #writeTo} wrote, and checks each record's length. */
  public static RecordBatch readFrom(ByteBuf input) {
    int size = Fields.readLength(input);
    int start = input.readerIndex();
    int recordCount = 0;
    while (input.readerIndex() < start + size) {
      input.skipBytes(Fields.readLength(input));
      recordCount++;
    }
    if (input.readerIndex() != start + size) {
      throw new MalformedDataException("the last record overruns its batch of " + size + " bytes");
    }
    return new RecordBatch(ByteBufUtil.getBytes(input, start, size), recordCount);
  }

  public void writeTo(ByteBuf output) {
    Fields.writeBytes(output, encoded);
  }

  public int getRecordCount() {
    return recordCount;
  }

  /** Returns the size of the records with their length prefixes. */
  public int getSizeBytes() {
    return encoded.length;
  }

  /** Returns the records in {@code [fromIndex, toIndex)}. */
  public RecordBatch slice(int fromIndex, int toIndex) {
    Objects.checkFromToIndex(fromIndex, toIndex, recordCount);
    if (toIndex - fromIndex == recordCount) {
      return this;
    }
    ByteBuf input = Unpooled.wrappedBuffer(encoded);
    int start = skipRecords(input, fromIndex);
    int end = skipRecords(input, toIndex - fromIndex);
    return new RecordBatch(Arrays.copyOfRange(encoded, start, end), toIndex - fromIndex);
  }

  private static int skipRecords(ByteBuf input, int count) {
    for (int i = 0; i < count; i++) {
      input.skipBytes(Fields.readLength(input));
    }
    return input.readerIndex();
  }

  public void forEachRecord(RecordVisitor visitor) {
    ByteBuf input = Unpooled.wrappedBuffer(encoded);
    while (input.isReadable()) {
      int length = Fields.readLength(input);
      visitor.visitRecord(encoded, input.readerIndex(), length);
      input.skipBytes(length);
    }
  }

  /** Returns a copy of each record. */
  public List<byte[]> toList() {
    List<byte[]> records = new ArrayList<>(recordCount);
    forEachRecord(
        (array, offset, length) -> records.add(Arrays.copyOfRange(array, offset, offset + length)));
    return records;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof RecordBatch batch && Arrays.equals(encoded, batch.encoded);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(encoded);
  }

  @Override
  public String toString() {
    return "RecordBatch[" + recordCount + " records, " + encoded.length + " bytes]";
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
}
