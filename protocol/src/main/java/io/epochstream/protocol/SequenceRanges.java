package io.epochstream.protocol;

import static com.google.common.base.Preconditions.checkArgument;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * An immutable set of an attempt's sequences. Each maximal range is encoded as two varints, its
 * distance from the previous range and its length, so interleaved records take 2 bytes each.
 */
public final class SequenceRanges {
  public static final SequenceRanges EMPTY = new SequenceRanges(new byte[0], 0, 0, 0);

  /** The limit for one attempt. It bounds a producer's row and the work of one rollback. */
  public static final int MAX_RANGE_COUNT = 65_536;

  private final byte[] encoded;
  private final int rangeCount;
  private final long sequenceCount;
  private final long endSequence;

  private SequenceRanges(byte[] encoded, int rangeCount, long sequenceCount, long endSequence) {
    this.encoded = encoded;
    this.rangeCount = rangeCount;
    this.sequenceCount = sequenceCount;
    this.endSequence = endSequence;
  }

  /** Returns the sequences in {@code [fromSequence, toSequence)}. */
  public static SequenceRanges of(long fromSequence, long toSequence) {
    return new Builder().addRange(fromSequence, toSequence).build();
  }

  @InternalApi
  public static SequenceRanges readFrom(ByteBuf input) {
    ByteBuf ranges = input.readSlice(Fields.readLength(input));
    Builder builder = new Builder();
    try {
      while (ranges.isReadable()) {
        long fromSequence = builder.toSequence + Fields.readVarLong(ranges);
        builder.addRange(fromSequence, fromSequence + Fields.readVarLong(ranges));
      }
    } catch (IllegalArgumentException e) {
      throw new MalformedDataException(String.valueOf(e.getMessage()));
    }
    return builder.build();
  }

  @InternalApi
  public void writeTo(ByteBuf output) {
    Fields.writeBytes(output, encoded);
  }

  public boolean isEmpty() {
    return rangeCount == 0;
  }

  public int getRangeCount() {
    return rangeCount;
  }

  public long getSequenceCount() {
    return sequenceCount;
  }

  /** Returns the highest sequence plus one, or 0 if the set is empty. */
  public long getEndSequence() {
    return endSequence;
  }

  @InternalApi
  public int getSizeBytes() {
    return encoded.length;
  }

  public SequenceRanges computeUnion(SequenceRanges other) {
    Builder union = new Builder();
    Cursor left = createCursor();
    Cursor right = other.createCursor();
    while (left.hasRange() || right.hasRange()) {
      Cursor first = left.fromSequence <= right.fromSequence ? left : right;
      if (first.toSequence > union.toSequence) {
        union.addRange(Math.max(first.fromSequence, union.toSequence), first.toSequence);
      }
      first.advance();
    }
    return union.build();
  }

  /** Returns the sequence outside this set that has {@code index} lower ones outside it. */
  @InternalApi
  public long findRemainingSequence(long index) {
    if (isEmpty()) {
      return index;
    }
    long sequence = index;
    for (Cursor cursor = createCursor(); cursor.fromSequence <= sequence; cursor.advance()) {
      sequence += cursor.toSequence - cursor.fromSequence;
    }
    return sequence;
  }

  /** Returns a cursor at the first range. */
  @InternalApi
  public Cursor createCursor() {
    return new Cursor(Unpooled.wrappedBuffer(encoded));
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof SequenceRanges ranges && Arrays.equals(encoded, ranges.encoded);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(encoded);
  }

  @Override
  public String toString() {
    return "SequenceRanges[" + sequenceCount + " sequences below " + endSequence + "]";
  }

  /** Visits the ranges in order. After the last one, both bounds are {@link Long#MAX_VALUE}. */
  @InternalApi
  public static final class Cursor {
    private final ByteBuf input;
    private long fromSequence;
    private long toSequence;

    private Cursor(ByteBuf input) {
      this.input = input;
      advance();
    }

    public boolean hasRange() {
      return fromSequence != Long.MAX_VALUE;
    }

    public long getFromSequence() {
      return fromSequence;
    }

    public long getToSequence() {
      return toSequence;
    }

    public void advance() {
      if (input.isReadable()) {
        fromSequence = toSequence + Fields.readVarLong(input);
        toSequence = fromSequence + Fields.readVarLong(input);
      } else {
        fromSequence = Long.MAX_VALUE;
        toSequence = Long.MAX_VALUE;
      }
    }
  }

  /** Collects ascending ranges, and joins adjacent ones. */
  public static final class Builder {
    /** The ranges before the last one, which may still grow. */
    private final ByteBuf output = Unpooled.buffer(0);

    private long writtenEndSequence;
    private long fromSequence;
    private long toSequence;
    private int rangeCount;
    private long sequenceCount;

    /** Adds {@code [from, to)}, which must not be empty or start before the previous range ends. */
    public Builder addRange(long from, long to) {
      checkArgument(
          toSequence <= from && from < to && to <= Epoch.MAX_COMPONENT,
          "the range from %s to %s must not be empty, start below %s or end above 2^53-1",
          from,
          to,
          toSequence);
      if (rangeCount == 0 || from > toSequence) {
        writeLastRange(output);
        writtenEndSequence = toSequence;
        fromSequence = from;
        rangeCount++;
      }
      toSequence = to;
      sequenceCount += to - from;
      return this;
    }

    public SequenceRanges build() {
      ByteBuf copy = output.copy();
      writeLastRange(copy);
      return new SequenceRanges(ByteBufUtil.getBytes(copy), rangeCount, sequenceCount, toSequence);
    }

    private void writeLastRange(ByteBuf target) {
      if (rangeCount > 0) {
        Fields.writeVarLong(target, fromSequence - writtenEndSequence);
        Fields.writeVarLong(target, toSequence - fromSequence);
      }
    }
  }
}
