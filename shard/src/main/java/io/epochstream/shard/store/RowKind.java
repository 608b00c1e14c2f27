package io.epochstream.shard.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Ints;
import io.epochstream.protocol.MalformedDataException;
import io.epochstream.protocol.ShardRoute;
import io.epochstream.storage.Table;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;

/**
 * The kinds of row in the store. Each key is the kind's byte, a big-endian 32-bit hash and a
 * suffix, so a shard owns one key range per kind.
 */
enum RowKind {
  /** Stream hash, incarnation, producer name: a producer that has an undecided attempt. */
  ACTIVE_PRODUCER('A', Table.STATE),
  /** Stream hash, incarnation, end offset: consecutive commits; see {@link RecordRows}. */
  COMMIT('C', Table.CHUNKS),
  /** The shard's start hash, deadline, stream name. */
  DEADLINE('D', Table.STATE),
  /** The shard's start hash, end sequence: consecutive feed entries; see {@link FeedRows}. */
  FEED('F', Table.STATE),

  /** Stream hash, incarnation, garbage type, number: rows that await deletion. */
  GARBAGE('G', Table.STATE),
  /** Stream hash, incarnation: the name of an existing generation. */
  GENERATION('I', Table.STATE),
  /** The shard's start hash: its applied index and shard state. */
  SHARD('M', Table.STATE),
  /** Stream hash, incarnation, end offset: an extent of offloaded records. */
  EXTENT('O', Table.STATE),

  /** Stream hash, incarnation, producer name. An active row of the same producer overrides it. */
  IDLE_PRODUCER('P', Table.STATE),
  /** Stream hash, incarnation, attempt number, end sequence. */
  CHUNK('R', Table.CHUNKS),
  /** Stream hash, stream name: a live stream or a tombstone. */
  STREAM('S', Table.STATE);

  static final int PREFIX_BYTES = 5;

  private static final byte[] NO_SUFFIX = {};
  private static final VarHandle INT_VIEW =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private final byte id;
  final Table table;

  RowKind(char id, Table table) {
    this.id = (byte) id;
    this.table = table;
  }

  static RowKind ofKey(byte[] key) {
    for (RowKind kind : values()) {
      if (key.length >= PREFIX_BYTES && kind.id == key[0]) {
        return kind;
      }
    }
    throw new MalformedDataException("unknown row kind in key " + Arrays.toString(key));
  }

  static long getHash(byte[] key) {
    return Integer.toUnsignedLong(Ints.fromBytes(key[1], key[2], key[3], key[4]));
  }

  /** Returns the number at {@code index} among those passed to {@link #createKey}. */
  static long getNumber(byte[] key, int index) {
    return (long) LONG_VIEW.get(key, PREFIX_BYTES + index * Long.BYTES);
  }

  /** Returns the name that follows {@code numberCount} numbers in {@code key}. */
  static String getName(byte[] key, int numberCount) {
    int start = PREFIX_BYTES + numberCount * Long.BYTES;
    return new String(key, start, key.length - start, UTF_8);
  }

  byte[] createKey(long hash, long... numbers) {
    return encodeKey(NO_SUFFIX, hash, numbers);
  }

  /** A {@code hash} of {@link StreamHash#END} carries into the kind's byte, as an upper bound. */
  byte[] createNamedKey(String name, long hash, long... numbers) {
    return encodeKey(name.getBytes(UTF_8), hash, numbers);
  }

  private byte[] encodeKey(byte[] suffix, long hash, long[] numbers) {
    byte[] key = new byte[PREFIX_BYTES + numbers.length * Long.BYTES + suffix.length];
    key[0] = (byte) (id + (hash >>> Integer.SIZE));
    INT_VIEW.set(key, 1, (int) hash);
    for (int i = 0; i < numbers.length; i++) {
      LONG_VIEW.set(key, PREFIX_BYTES + i * Long.BYTES, numbers[i]);
    }
    System.arraycopy(suffix, 0, key, key.length - suffix.length, suffix.length);
    return key;
  }

  /** Returns the ranges of one shard in {@code table}, in key order. */
  static List<KeyRange> listShardRanges(Table table, ShardRoute route) {
    return Arrays.stream(values())
        .filter(kind -> kind.table == table)
        .map(kind -> kind.getShardRange(route))
        .toList();
  }

  KeyRange getShardRange(ShardRoute route) {
    return new KeyRange(table, createKey(route.startHash()), createKey(route.endHash()));
  }

  KeyRange getStreamRange(StreamId stream) {
    return new KeyRange(
        table,
        createKey(stream.hash(), stream.incarnation()),
        createKey(stream.hash(), stream.incarnation() + 1));
  }
}
