package io.epochstream.core;

import static io.epochstream.protocol.Fields.readFormatVersion;
import static io.epochstream.protocol.Fields.readVarInt;
import static io.epochstream.protocol.Fields.readVarLong;
import static io.epochstream.protocol.Fields.writeVarLong;

import io.epochstream.core.feed.FeedHistory;
import io.epochstream.core.tier.NameStub;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.Feature;
import io.epochstream.protocol.Fields;
import io.epochstream.protocol.Limits;
import io.epochstream.protocol.MalformedDataException;
import io.epochstream.protocol.wire.ValueCodec;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * The disk format of the state machine's rows. Each row starts with a format version. Equal states
 * have equal bytes. Decoders throw {@link MalformedDataException}.
 */
public final class RowCodec {
  /** The first version that distinguishes shard time from the wall clock. */
  static final int WALL_CLOCK_VERSION = 4;

  /** The first version in which an open stream's row has the outcomes of all its producers. */
  static final int OPEN_STREAM_OUTCOMES_VERSION = 6;

  /** The first version in which a live stream's row has the incarnation that it replaced. */
  static final int PREDECESSOR_VERSION = 6;

  /** The only version in which a text stream and its attempts have their last bytes. */
  static final int TEXT_SUFFIX_VERSION = 6;

  /** The first version that has {@link StartThreshold#fencedStartsMs}. */
  static final int FENCED_STARTS_VERSION = 6;

  /** The first version that has a shard's {@link DataLoss} and a stream's visible incarnation. */
  static final int DATA_LOSS_VERSION = 7;

  /** The first version in which a stream with a TTL has its {@link TailLeases}. */
  static final int TAIL_LEASES_VERSION = 7;

  /** The first version in which a stream row ends with its generation fields. */
  static final int GENERATIONS_VERSION = 7;

  /** The version of a shard row with {@link Feature#STORED_LEVEL} and the feed's fields. */
  private static final int FEATURE_LEVEL_VERSION = 8;

  /**
   * The first byte of a {@link NameStub}. It shares its number space with a stream row's version.
   */
  private static final int STUB_VERSION = 127;

  /** Replaces {@link #FEATURE_LEVEL_VERSION} once {@link ShardState#hasArchivedNames} holds. */
  private static final int ARCHIVED_NAMES_VERSION = 9;

  /** The version of a shard row with {@link Feature#CLOCK_OFFSET_HISTORY}. */
  private static final int OFFSET_HISTORY_VERSION = 10;

  private static final int OLDEST_ROW_VERSION = 3;
  private static final int ROW_VERSION = 7;
  private static final int LOWEST_OFFSET_VERSION = 5;
  private static final int UNCONFIRMED_OFFSET_VERSION = 6;
  private static final int OLDEST_SETTINGS_VERSION = 3;
  private static final int SETTINGS_VERSION = 4;

  private RowCodec() {}

  /** Returns the row of a live stream or a tombstone, or null if the name needs no row. */
  public static byte @Nullable [] encodeStream(StreamState stream) {
    NameStub stub = stream.getStub();
    if (stub != null) {
      return encodeRow(STUB_VERSION, stub, (output, value) -> value.writeTo(output));
    }
    if (!stream.exists()
        && stream.header.retentionDeadlineMs == StreamState.NO_DEADLINE
        && !stream.header.startThreshold.isSet()) {
      return null;
    }
    return encodeRow(ROW_VERSION, stream, StreamRowFormat::writeStream);
  }

  /**
   * Returns the state of {@code name} with no producer but an idle owner. {@code row} is null if
   * there is none.
   */
  public static StreamState decodeStream(String name, byte @Nullable [] row) {
    NameStub stub = row == null ? null : decodeStub(row);
    if (stub != null) {
      StreamState stream = new StreamState(name);
      stream.header.stub = stub;
      return stream;
    }
    return row == null
        ? new StreamState(name)
        : decodeRow(
            "stream",
            ROW_VERSION,
            row,
            (input, version) -> StreamRowFormat.readStream(input, version, name));
  }

  /** Returns null unless the stream row {@code row} is a stub. */
  public static @Nullable NameStub decodeStub(byte[] row) {
    return row.length == 0 || row[0] != STUB_VERSION
        ? null
        : decodeRow("stub", STUB_VERSION, row, (input, version) -> NameStub.readFrom(input));
  }

  public static byte[] encodeProducer(ProducerState producer) {
    return encodeRow(ROW_VERSION, producer, ProducerRowFormat::writeProducer);
  }

  public static ProducerState decodeProducer(byte[] row) {
    return decodeRow("producer", ROW_VERSION, row, ProducerRowFormat::readProducer);
  }

  public static byte[] encodeShard(ShardState shard) {
    if (!Feature.STORED_LEVEL.isEnabledAt(shard.getFeatureLevel())) {
      return encodeRow(ROW_VERSION, shard, RowCodec::writeShard);
    }
    int earlierVersion = shard.hasArchivedNames() ? ARCHIVED_NAMES_VERSION : FEATURE_LEVEL_VERSION;
    return encodeRow(
        shard.hasOffsetHistory() ? OFFSET_HISTORY_VERSION : earlierVersion,
        shard,
        (output, value) -> {
          writeShard(output, value);
          writeVarLong(output, value.getFeatureLevel());
          writeVarLong(output, value.nextFeedSequence);
          value.feedHistory.writeTo(output);
          if (value.hasOffsetHistory()) {
            value.offsetHistory.writeTo(output.writeBoolean(value.hasArchivedNames()));
            ValueCodec.writeList(
                output, value.machineClocks, (buffer, clock) -> clock.writeTo(buffer));
          }
        });
  }

  private static void writeShard(ByteBuf output, ShardState shard) {
    writeSettings(output, shard.getSettings());
    writeVarLong(output, shard.getTimeMs());
    writeVarLong(output, shard.getLastIncarnation());
    writeVarLong(output, shard.getLastAttemptNumber());
    StreamRowFormat.writeThreshold(output, shard.getPurgeHorizon());
    writeVarLong(output, shard.getPurgedIncarnation());
    WallClockEstimate wallClock = shard.getWallClock();
    output.writeLong(wallClock.latestOffsetMs());
    output.writeLong(wallClock.confirmedOffsetMs());
    output.writeLong(wallClock.candidateOffsetMs());
    output.writeLong(wallClock.candidateSinceMs());
    output.writeLong(wallClock.lowestOffsetMs());
    output.writeLong(wallClock.unconfirmedOffsetMs());
    writeVarLong(output, shard.unprovenTimeMs);
    shard.getDataLoss().writeTo(output);
  }

  public static ShardState decodeShard(byte[] row) {
    return decodeRow("shard", OFFSET_HISTORY_VERSION, row, RowCodec::readShard);
  }

  private static ShardState readShard(ByteBuf input, int version) {
    ShardState shard =
        new ShardState(
            readSettings(input),
            readVarLong(input),
            readVarLong(input),
            readVarLong(input),
            StreamRowFormat.readThreshold(input, version),
            readVarLong(input),
            version < WALL_CLOCK_VERSION ? WallClockEstimate.NONE : readWallClock(input, version));
    if (version >= DATA_LOSS_VERSION) {
      shard.unprovenTimeMs = readVarLong(input);
      shard.setDataLoss(DataLoss.readFrom(input));
    }
    if (version >= FEATURE_LEVEL_VERSION) {
      shard.raiseFeatureLevel(readVarInt(input));
      shard.nextFeedSequence = readVarLong(input);
      shard.feedHistory = FeedHistory.readFrom(input);
    }
    if (version >= OFFSET_HISTORY_VERSION
        ? Fields.readBoolean(input)
        : version == ARCHIVED_NAMES_VERSION) {
      shard.markNamesArchived();
    }
    if (version >= OFFSET_HISTORY_VERSION) {
      shard.offsetHistory = ClockOffsetHistory.readFrom(input);
      shard.machineClocks = ValueCodec.readList(input, MachineClockReading::readFrom);
    }
    return shard;
  }

  private static WallClockEstimate readWallClock(ByteBuf input, int version) {
    long latestOffsetMs = input.readLong();
    long confirmedOffsetMs = input.readLong();
    return new WallClockEstimate(
        latestOffsetMs,
        confirmedOffsetMs,
        input.readLong(),
        input.readLong(),
        version < LOWEST_OFFSET_VERSION ? confirmedOffsetMs : input.readLong(),
        version < UNCONFIRMED_OFFSET_VERSION ? WallClockEstimate.NO_OFFSET : input.readLong());
  }

  /** Writes {@code settings} with their own format version, for a log entry or a row. */
  public static void writeSettings(ByteBuf output, ShardSettings settings) {
    Limits limits = settings.limits();
    output.writeByte(SETTINGS_VERSION);
    writeVarLong(output, limits.maxNameBytes());
    writeVarLong(output, limits.maxRecordBytes());
    writeVarLong(output, limits.maxRequestBytes());
    writeVarLong(output, limits.maxStagedBytesPerAttempt());
    writeVarLong(output, limits.maxConcurrentTasks());
    writeVarLong(output, limits.maxPreparedAttemptsPerTask());
    writeVarLong(output, limits.maxActiveProducers());
    writeVarLong(output, limits.maxStreamsPerEventsConnection());
    writeVarLong(output, settings.defaultAttemptTimeoutMs());
    writeVarLong(output, settings.retentionAfterCloseMs());
    writeVarLong(output, settings.clockSkewMarginMs());
    writeVarLong(output, settings.tombstoneGraceMs());
    writeVarLong(output, settings.maxFutureStartMs());
    writeVarLong(output, settings.maxClockErrorMs());
  }

  public static ShardSettings readSettings(ByteBuf input) {
    int version = readFormatVersion(input, "settings", OLDEST_SETTINGS_VERSION, SETTINGS_VERSION);
    Limits limits =
        new Limits(
            readVarInt(input),
            readVarInt(input),
            readVarInt(input),
            readVarLong(input),
            readVarInt(input),
            readVarInt(input),
            readVarInt(input),
            readVarInt(input));
    return new ShardSettings(
        limits,
        readVarLong(input),
        readVarLong(input),
        readVarLong(input),
        readVarLong(input),
        readVarLong(input),
        version == OLDEST_SETTINGS_VERSION ? Expiry.UNSET : readVarLong(input));
  }

  private static <T> byte[] encodeRow(int version, T value, BiConsumer<ByteBuf, T> writer) {
    ByteBuf output = ScratchBuffer.acquire().writeByte(version);
    writer.accept(output, value);
    return ByteBufUtil.getBytes(output);
  }

  private static <T> T decodeRow(
      String kind, int latestVersion, byte[] row, BiFunction<ByteBuf, Integer, T> reader) {
    ByteBuf input = Unpooled.wrappedBuffer(row);
    int version = readFormatVersion(input, kind + " row", OLDEST_ROW_VERSION, latestVersion);
    T value;
    try {
      value = reader.apply(input, version);
    } catch (IndexOutOfBoundsException | IllegalArgumentException e) {
      throw new MalformedDataException(kind + " row of " + row.length + " bytes is invalid: " + e);
    }
    if (input.isReadable()) {
      throw new MalformedDataException(
          kind + " row has " + input.readableBytes() + " trailing bytes");
    }
    return value;
  }
}
