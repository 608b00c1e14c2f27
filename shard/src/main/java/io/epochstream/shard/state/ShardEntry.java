package io.epochstream.shard.state;

import io.epochstream.core.DataLoss;
import io.epochstream.core.MachineClockReading;
import io.epochstream.core.RowCodec;
import io.epochstream.core.ShardSettings;
import io.epochstream.core.ShardState;
import io.epochstream.protocol.ArrayCursor;
import io.epochstream.protocol.Fields;
import io.epochstream.runtime.ObjectPool;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The content of one log entry. Its encoding is a version, the time, flags for the optional fields,
 * those fields, and the operations up to the end of the entry. {@link #TIME_TAG} and a shard time
 * precede each operation that is later than its predecessor.
 *
 * @param timeMs the shard time of the operations before the first {@link Operation#newTimeMs}
 * @param wallClockMs the wall clock of a majority at {@code timeMs}, or {@link #NO_WALL_CLOCK}
 * @param featureLevel the level that takes effect with this entry, or {@link #UNCHANGED_LEVEL}
 * @param settings the settings that take effect with this entry, or null if they are unchanged
 * @param dataLoss the shard's new {@link DataLoss}, or null if it is unchanged
 * @param machineClock the leader's clock at {@code timeMs}, or null
 */
public record ShardEntry(
    int version,
    long timeMs,
    long wallClockMs,
    int featureLevel,
    @Nullable ShardSettings settings,
    @Nullable DataLoss dataLoss,
    @Nullable MachineClockReading machineClock,
    List<Operation> operations) {
  public static final long NO_WALL_CLOCK = 0;
  public static final int UNCHANGED_LEVEL = 0;

  /** The size at which a leader ends an entry. */
  public static final int FULL_ENTRY_BYTES = 128 << 10;

  /** The encoding buffer drops a larger array after each entry. */
  public static final int MAX_BUFFER_BYTES = 2 * FULL_ENTRY_BYTES;

  /** Version 5 differs from 6 only in that it never has a wall clock. */
  private static final int OLDEST_VERSION = 5;

  /** The last version for which {@link ShardState#isLegacyEntry} holds. */
  private static final int LAST_LEGACY_VERSION = 6;

  private static final int GENERATIONS_VERSION = 8;
  private static final int VERSION = 8;

  /** The version of an entry that raises the feature level, which follows the version. */
  private static final int FEATURE_LEVEL_VERSION = 9;

  private static final int SETTINGS_FLAG = 1;
  private static final int WALL_CLOCK_FLAG = 2;
  private static final int DATA_LOSS_FLAG = 4;
  private static final int MACHINE_CLOCK_FLAG = 8;

  /** Shares its number space with the tags of the operations. */
  private static final int TIME_TAG = 7;

  /** Precedes, with {@link Operation#groupSize}, the first operation of a group. */
  private static final int GROUP_TAG = 21;

  // Size the list of a decoded entry.
  private static final int USUAL_OPERATION_BYTES = 256;
  private static final int MAX_INITIAL_OPERATIONS = 512;

  /** Creates an entry without operations that changes only the time. */
  public ShardEntry(long timeMs) {
    this(timeMs, NO_WALL_CLOCK, UNCHANGED_LEVEL, null, List.of());
  }

  public ShardEntry(
      long timeMs,
      long wallClockMs,
      int featureLevel,
      @Nullable ShardSettings settings,
      List<Operation> operations) {
    this(
        featureLevel == UNCHANGED_LEVEL ? VERSION : FEATURE_LEVEL_VERSION,
        timeMs,
        wallClockMs,
        featureLevel,
        settings,
        null,
        null,
        operations);
  }

  public ShardEntry(long timeMs, DataLoss dataLoss) {
    this(VERSION, timeMs, NO_WALL_CLOCK, UNCHANGED_LEVEL, null, dataLoss, null, List.of());
  }

  public ShardEntry(long timeMs, MachineClockReading machineClock) {
    this(VERSION, timeMs, NO_WALL_CLOCK, UNCHANGED_LEVEL, null, null, machineClock, List.of());
  }

  public void writeHeader(ByteBuf output) {
    output.writeByte(version);
    if (version == FEATURE_LEVEL_VERSION) {
      Fields.writeVarLong(output, featureLevel);
    }
    Fields.writeVarLong(output, timeMs);
    boolean hasWallClock = wallClockMs != NO_WALL_CLOCK;
    output.writeByte(
        (hasWallClock ? WALL_CLOCK_FLAG : 0)
            | (settings != null ? SETTINGS_FLAG : 0)
            | (dataLoss != null ? DATA_LOSS_FLAG : 0)
            | (machineClock != null ? MACHINE_CLOCK_FLAG : 0));
    if (hasWallClock) {
      Fields.writeVarLong(output, wallClockMs);
    }
    if (settings != null) {
      RowCodec.writeSettings(output, settings);
    }
    if (dataLoss != null) {
      dataLoss.writeTo(output);
    }
    if (machineClock != null) {
      machineClock.writeTo(output);
    }
  }

  public static void writeOperation(ByteBuf output, Operation operation, boolean packsRecords) {
    if (operation.newTimeMs != Operation.UNCHANGED_TIME) {
      Fields.writeVarLong(output.writeByte(TIME_TAG), operation.newTimeMs);
    }
    if (operation.groupSize > 1) {
      Fields.writeVarLong(output.writeByte(GROUP_TAG), operation.groupSize);
    }
    operation.writeTo(output, packsRecords);
  }

  /** Applies the fields that precede the operations. */
  public void applyHeader(ShardState shard) {
    shard.setLegacyEntry(version <= LAST_LEGACY_VERSION);
    shard.setPrecedesGenerations(version < GENERATIONS_VERSION);
    shard.raiseFeatureLevel(featureLevel);
    shard.advanceTime(timeMs);
    if (wallClockMs != NO_WALL_CLOCK) {
      shard.recordWallClock(wallClockMs);
    }
    if (settings != null) {
      shard.setSettings(settings);
    }
    if (dataLoss != null) {
      shard.setDataLoss(dataLoss);
    }
    if (machineClock != null) {
      shard.recordMachineClock(machineClock);
    }
  }

  /** Makes the operations refer to {@code encoded}, this entry's encoding, as decoded ones do. */
  public void moveRecordsTo(byte[] encoded) {
    for (Operation operation : operations) {
      if (operation instanceof AttemptOperation attemptOperation) {
        attemptOperation.moveRecordsTo(encoded);
      }
    }
  }

  public static ShardEntry decode(byte[] encoded, ObjectPool<AttemptOperation> pool) {
    if (encoded.length == 0) {
      return new ShardEntry(0);
    }
    ByteBuf input = Unpooled.wrappedBuffer(encoded);
    int version =
        Fields.readFormatVersion(input, "log entry", OLDEST_VERSION, FEATURE_LEVEL_VERSION);
    int featureLevel =
        version == FEATURE_LEVEL_VERSION ? Fields.readVarInt(input) : UNCHANGED_LEVEL;
    long timeMs = Fields.readVarLong(input);
    int flags = input.readByte();
    long wallClockMs = (flags & WALL_CLOCK_FLAG) != 0 ? Fields.readVarLong(input) : NO_WALL_CLOCK;
    ShardSettings settings = (flags & SETTINGS_FLAG) != 0 ? RowCodec.readSettings(input) : null;
    DataLoss dataLoss = (flags & DATA_LOSS_FLAG) != 0 ? DataLoss.readFrom(input) : null;
    MachineClockReading machineClock =
        (flags & MACHINE_CLOCK_FLAG) != 0 ? MachineClockReading.readFrom(input) : null;
    List<Operation> operations =
        new ArrayList<>(
            Math.min(MAX_INITIAL_OPERATIONS, encoded.length / USUAL_OPERATION_BYTES + 1));
    ArrayCursor cursor = new ArrayCursor(encoded, input.readerIndex());
    while (cursor.isReadable()) {
      int tag = cursor.readByte();
      long newTimeMs = Operation.UNCHANGED_TIME;
      if (tag == TIME_TAG) {
        newTimeMs = cursor.readVarLong();
        tag = cursor.readByte();
      }
      int groupSize = 1;
      if (tag == GROUP_TAG) {
        groupSize = Math.toIntExact(cursor.readVarLong());
        tag = cursor.readByte();
      }
      Operation operation;
      if (tag == StreamOperation.COMMAND_TAG
          || tag == StreamOperation.UPDATE_TAG
          || tag == StreamOperation.MAINTENANCE_TAG) {
        operation = StreamOperation.readFrom(tag, input.readerIndex(cursor.getIndex()));
        cursor.setIndex(input.readerIndex());
      } else {
        operation = AttemptOperation.readFrom(pool, tag, cursor);
      }
      operation.newTimeMs = newTimeMs;
      operation.groupSize = groupSize;
      operations.add(operation);
    }
    return new ShardEntry(
        version, timeMs, wallClockMs, featureLevel, settings, dataLoss, machineClock, operations);
  }
}
