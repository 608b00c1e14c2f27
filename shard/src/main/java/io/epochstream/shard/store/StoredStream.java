package io.epochstream.shard.store;

import static java.util.Objects.requireNonNull;

import io.epochstream.core.Attempt;
import io.epochstream.core.ProducerState;
import io.epochstream.core.RowCodec;
import io.epochstream.core.StreamState;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.Fields;
import io.epochstream.storage.KeyValueReader;
import io.epochstream.storage.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A stream as read from the store, with the names of its active producer rows. */
public record StoredStream(StreamState state, List<String> activeProducers) {
  /** Reads the stream, and the producer that {@code firstCommand} needs. Blocks. */
  public static StoredStream read(
      KeyValueReader reader, String name, long hash, @Nullable Command firstCommand) {
    return requireNonNull(readWithin(reader, name, hash, firstCommand, Long.MAX_VALUE));
  }

  /** Like {@link #read}, but returns null once the active producers exceed {@code maxBytes}. */
  public static @Nullable StoredStream readWithin(
      KeyValueReader reader,
      String name,
      long hash,
      @Nullable Command firstCommand,
      long maxBytes) {
    StreamState state = readStreamRow(reader, name, hash);
    StreamId id = new StreamId(hash, state.getStorageIncarnation());
    List<String> activeProducers = new ArrayList<>();
    int activeCount = state.getActiveProducerCount();
    if (activeCount > 0) {
      RowKind.ACTIVE_PRODUCER
          .getStreamRange(id)
          .scan(
              reader,
              (key, value) -> {
                ProducerState producer = decodeActiveProducer(value);
                state.loadProducer(producer);
                activeProducers.add(producer.getName());
                return activeProducers.size() < activeCount
                    && state.getActiveProducerBytes() <= maxBytes;
              });
    }
    if (state.getActiveProducerBytes() > maxBytes) {
      return null;
    }
    String missing = firstCommand == null ? null : state.findMissingProducer(firstCommand);
    if (missing != null) {
      state.loadProducer(
          missing,
          readIdleProducer(reader, new StreamId(hash, state.getProducersIncarnation()), missing));
    }
    return new StoredStream(state, activeProducers);
  }

  /**
   * Reads one undecided attempt of the incarnation {@code id}, without the other producers' rows.
   * Returns null if the store has no such attempt. Blocks.
   */
  public static @Nullable Attempt readAttempt(
      KeyValueReader reader, String name, StreamId id, String producer, Epoch epoch) {
    StreamState state = readStreamRow(reader, name, id.hash());
    if (!state.exists() || state.getIncarnation() != id.incarnation()) {
      return null;
    }
    byte[] row = reader.get(Table.STATE, id.getProducerKey(RowKind.ACTIVE_PRODUCER, producer));
    if (row == null) {
      return null;
    }
    state.loadProducer(decodeActiveProducer(row));
    return state.findAttempt(producer, epoch);
  }

  private static StreamState readStreamRow(KeyValueReader reader, String name, long hash) {
    return RowCodec.decodeStream(
        name, reader.get(Table.STATE, RowKind.STREAM.createNamedKey(name, hash)));
  }

  private static ProducerState decodeActiveProducer(byte[] row) {
    return RowCodec.decodeProducer(ActiveProducerRow.decode(row).producerRow());
  }

  /** Reads the row of a producer that has no undecided attempt. Blocks. */
  public static byte @Nullable [] readIdleProducer(
      KeyValueReader reader, StreamId stream, String producer) {
    return reader.get(Table.STATE, stream.getProducerKey(RowKind.IDLE_PRODUCER, producer));
  }

  /** Returns the name of the generation {@code id}, if it exists. Blocks. */
  public static Optional<String> findGenerationName(KeyValueReader reader, StreamId id) {
    return Optional.ofNullable(
            reader.get(Table.STATE, RowKind.GENERATION.createKey(id.hash(), id.incarnation())))
        .map(row -> Fields.readString(ValueFormat.openValue(row)));
  }

  /** Reads the names of the streams with {@code hash} that have an undecided attempt. Blocks. */
  public static List<String> readActiveNames(KeyValueReader reader, long hash) {
    List<String> names = new ArrayList<>();
    KeyRange range =
        new KeyRange(
            Table.STATE,
            RowKind.ACTIVE_PRODUCER.createKey(hash),
            RowKind.ACTIVE_PRODUCER.createKey(hash + 1));
    for (List<KeyRange.Row> rows = range.readRows(reader, 1);
        !rows.isEmpty();
        rows = range.readRows(reader, 1)) {
      names.add(ActiveProducerRow.decode(rows.get(0).value()).streamName());
      range =
          range.startAt(
              RowKind.ACTIVE_PRODUCER.createKey(hash, RowKind.getNumber(rows.get(0).key(), 0) + 1));
    }
    return names;
  }

  /** Reads the names of the streams and tombstones with {@code hash}. Blocks. */
  public static List<String> readNames(KeyValueReader reader, long hash) {
    List<String> names = new ArrayList<>();
    reader.scan(
        Table.STATE,
        RowKind.STREAM.createKey(hash),
        RowKind.STREAM.createKey(hash + 1),
        (key, value) -> names.add(RowKind.getName(key, 0)));
    return names;
  }

  /** Returns the name of the live stream that owns the record row {@code key}, if any. Blocks. */
  public static Optional<String> findOwnerName(KeyValueReader reader, byte[] key) {
    long hash = RowKind.getHash(key);
    return readNames(reader, hash).stream()
        .filter(
            name ->
                read(reader, name, hash, null).state().getStorageIncarnation()
                    == RowKind.getNumber(key, 0))
        .findFirst();
  }
}
