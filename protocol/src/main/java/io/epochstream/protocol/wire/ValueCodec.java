package io.epochstream.protocol.wire;

import static io.epochstream.protocol.Fields.readBoolean;
import static io.epochstream.protocol.Fields.readEpoch;
import static io.epochstream.protocol.Fields.readLength;
import static io.epochstream.protocol.Fields.readString;
import static io.epochstream.protocol.Fields.readVarInt;
import static io.epochstream.protocol.Fields.readVarLong;
import static io.epochstream.protocol.Fields.writeEpoch;
import static io.epochstream.protocol.Fields.writeString;
import static io.epochstream.protocol.Fields.writeVarLong;

import com.google.common.net.HostAndPort;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.AttemptInfo;
import io.epochstream.protocol.CommitInfo;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.Fields;
import io.epochstream.protocol.MalformedDataException;
import io.epochstream.protocol.NodeInfo;
import io.epochstream.protocol.OffsetRange;
import io.epochstream.protocol.PlainProducer;
import io.epochstream.protocol.Redirection;
import io.epochstream.protocol.RoutingTable;
import io.epochstream.protocol.ScanCursor;
import io.epochstream.protocol.SeedRange;
import io.epochstream.protocol.ShardLeader;
import io.epochstream.protocol.ShardRoute;
import io.epochstream.protocol.StreamInfo;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The encodings of the value types that several messages share. */
public final class ValueCodec {
  private ValueCodec() {}

  public static <T> void writeList(ByteBuf output, List<T> items, BiConsumer<ByteBuf, T> writer) {
    writeVarLong(output, items.size());
    for (T item : items) {
      writer.accept(output, item);
    }
  }

  public static <T> List<T> readList(ByteBuf input, Function<ByteBuf, T> reader) {
    int size = readLength(input);
    // Grows with the decoded items, so that a false size allocates nothing.
    List<T> items = new ArrayList<>();
    for (int i = 0; i < size; i++) {
      items.add(reader.apply(input));
    }
    return List.copyOf(items);
  }

  public static <T> void writeOptional(
      ByteBuf output, @Nullable T value, BiConsumer<ByteBuf, T> writer) {
    output.writeBoolean(value != null);
    if (value != null) {
      writer.accept(output, value);
    }
  }

  public static <T> @Nullable T readOptional(ByteBuf input, Function<ByteBuf, T> reader) {
    return readBoolean(input) ? reader.apply(input) : null;
  }

  public static void writeAttemptId(ByteBuf output, AttemptId attempt) {
    writeString(output, attempt.stream());
    writeString(output, attempt.producer());
    writeEpoch(output, attempt.epoch());
    writeString(output, attempt.writer());
  }

  public static AttemptId readAttemptId(ByteBuf input) {
    return new AttemptId(
        readString(input),
        readString(input, AttemptId.DEFAULT_PRODUCER),
        readEpoch(input),
        readString(input));
  }

  static void writeAttemptInfo(ByteBuf output, AttemptInfo attempt) {
    writeAttemptId(output, attempt.id());
    output.writeBoolean(attempt.prepared());
    writeString(output, attempt.reference());
    writeVarLong(output, attempt.startedAtMs());
    writeVarLong(output, attempt.recordCount());
    writeVarLong(output, attempt.idleMs());
  }

  static AttemptInfo readAttemptInfo(ByteBuf input) {
    return new AttemptInfo(
        readAttemptId(input),
        readBoolean(input),
        readString(input),
        readVarLong(input),
        readVarLong(input),
        readVarLong(input));
  }

  public static void writeExpiry(ByteBuf output, Expiry expiry) {
    // The bias of one encodes UNSET in a single byte.
    writeVarLong(output, expiry.ttlMs() + 1);
    writeVarLong(output, expiry.expiresAtMs() + 1);
  }

  public static Expiry readExpiry(ByteBuf input) {
    return new Expiry(readVarLong(input) - 1, readVarLong(input) - 1);
  }

  static void writePlainProducer(ByteBuf output, PlainProducer producer) {
    writeString(output, producer.id());
    writeVarLong(output, producer.epoch());
    writeVarLong(output, producer.sequence());
  }

  static PlainProducer readPlainProducer(ByteBuf input) {
    return new PlainProducer(readString(input), readVarLong(input), readVarLong(input));
  }

  public static void writeStreamInfo(ByteBuf output, StreamInfo stream) {
    writeString(output, stream.name());
    writeVarLong(output, stream.incarnation());
    writeString(output, stream.contentType());
    writeVarLong(output, stream.firstOffset());
    writeVarLong(output, stream.nextOffset());
    output.writeBoolean(stream.closed());
    writeOptional(output, stream.endReason(), Fields::writeString);
    writeExpiry(output, stream.expiry());
    writeString(output, stream.reference());
    writeVarLong(output, stream.undecidedAttemptCount());
    writeVarLong(output, stream.idleMs());
    writeOptional(output, stream.next(), Fields::writeString);
    writeOptional(output, stream.redirection(), ValueCodec::writeRedirection);
  }

  public static StreamInfo readStreamInfo(ByteBuf input) {
    return new StreamInfo(
        readString(input),
        readVarLong(input),
        readString(input),
        readVarLong(input),
        readVarLong(input),
        readBoolean(input),
        readOptional(input, Fields::readString),
        readExpiry(input),
        readString(input),
        readVarInt(input),
        readVarLong(input),
        readOptional(input, Fields::readString),
        readOptional(input, ValueCodec::readRedirection));
  }

  public static void writeRedirection(ByteBuf output, Redirection redirection) {
    writeString(output, redirection.ownerProducer());
    writeString(output, redirection.producerPrefix());
    writeVarLong(output, redirection.runOffset());
  }

  public static Redirection readRedirection(ByteBuf input) {
    return new Redirection(readString(input), readString(input), readVarLong(input));
  }

  public static void writeSeedRange(ByteBuf output, SeedRange range) {
    writeString(output, range.stream());
    writeVarLong(output, range.incarnation());
    writeVarLong(output, range.fromOffset());
    writeVarLong(output, range.toOffset());
  }

  public static SeedRange readSeedRange(ByteBuf input) {
    return new SeedRange(
        readString(input), readVarLong(input), readVarLong(input), readVarLong(input));
  }

  static void writeScanCursor(ByteBuf output, ScanCursor cursor) {
    writeVarLong(output, cursor.hash());
    writeString(output, cursor.position());
  }

  static ScanCursor readScanCursor(ByteBuf input) {
    return new ScanCursor(readVarLong(input), readString(input));
  }

  static void writeShardLeader(ByteBuf output, ShardLeader leader) {
    writeVarLong(output, leader.shardId());
    writeVarLong(output, leader.term());
    writeVarLong(output, leader.nodeId());
  }

  static ShardLeader readShardLeader(ByteBuf input) {
    return new ShardLeader(readVarInt(input), readVarLong(input), readVarInt(input));
  }

  public static void writeRoutingTable(ByteBuf output, RoutingTable table) {
    writeString(output, table.clusterId());

    writeList(output, table.nodes(), ValueCodec::writeNode);
    writeList(
        output,
        table.entries(),
        (buffer, entry) -> {
          writeShardRoute(buffer, entry.route());
          writeVarLong(buffer, entry.version());
        });
  }

  public static RoutingTable readRoutingTable(ByteBuf input) {
    try {
      return new RoutingTable(
          readString(input),
          readList(input, ValueCodec::readNode),
          readList(
              input,
              buffer -> new RoutingTable.Entry(readShardRoute(buffer), readVarLong(buffer))));
    } catch (IllegalArgumentException e) {
      throw new MalformedDataException("invalid routing table: " + e.getMessage());
    }
  }

  private static void writeNode(ByteBuf output, NodeInfo node) {
    writeVarLong(output, node.id());
    writeString(output, node.address().getHost());
    writeVarLong(output, node.address().getPort());
    writeString(output, node.machine());
    writeString(output, node.zone());
  }

  private static NodeInfo readNode(ByteBuf input) {
    return new NodeInfo(
        readVarInt(input),
        HostAndPort.fromParts(readString(input), readVarInt(input)),
        readString(input),
        readString(input));
  }

  private static void writeShardRoute(ByteBuf output, ShardRoute shard) {
    writeVarLong(output, shard.id());
    writeVarLong(output, shard.startHash());
    writeVarLong(output, shard.endHash());
    writeList(output, shard.replicaNodeIds(), (buffer, nodeId) -> writeVarLong(buffer, nodeId));
  }

  private static ShardRoute readShardRoute(ByteBuf input) {
    return new ShardRoute(
        readVarInt(input),
        readVarLong(input),
        readVarLong(input),
        readList(input, Fields::readVarInt));
  }

  public static void writeCommitInfo(ByteBuf output, CommitInfo commit) {
    writeVarLong(output, commit.offset());
    writeVarLong(output, commit.recordCount());
    writeString(output, commit.producer());
    writeEpoch(output, commit.epoch());
    writeVarLong(output, commit.committedAtMs());
    writeVarLong(output, commit.conversationOffset() + 1);
  }

  public static CommitInfo readCommitInfo(ByteBuf input) {
    return new CommitInfo(
        readVarLong(input),
        readVarLong(input),
        readString(input),
        readEpoch(input),
        readVarLong(input),
        readVarLong(input) - 1);
  }

  public static void writeOffsetRange(ByteBuf output, OffsetRange range) {
    writeVarLong(output, range.fromOffset());
    writeVarLong(output, range.toOffset());
  }

  public static OffsetRange readOffsetRange(ByteBuf input) {
    return new OffsetRange(readVarLong(input), readVarLong(input));
  }
}
