package io.epochstream.storage;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.function.Consumer;

/** One change in an atomic write to a {@link KeyValueStore}. */
public sealed interface Mutation {
  Table table();

  /** Returns the first key that the mutation affects. */
  byte[] key();

  /** Returns an equivalent mutation that is no {@link LazyPut}. */
  default Mutation materialize() {
    return this;
  }

  /**
   * A put whose value {@code encoder} appends to the store's own heap buffer, which saves a copy.
   */
  record LazyPut(Table table, byte[] key, Consumer<ByteBuf> encoder) implements Mutation {
    public static LazyPut of(Put put) {
      return new LazyPut(put.table(), put.key(), output -> output.writeBytes(put.value()));
    }

    @Override
    public Mutation materialize() {
      ByteBuf value = Unpooled.buffer();
      encoder.accept(value);
      return new Put(table, key, ByteBufUtil.getBytes(value));
    }
  }

  record Put(Table table, byte[] key, byte[] value) implements Mutation {}

  record Delete(Table table, byte[] key) implements Mutation {}

  /** Deletes {@code [fromKey, toKey)}. Each one slows reads, so it is for rare, large ranges. */
  record DeleteRange(Table table, byte[] fromKey, byte[] toKey) implements Mutation {
    @Override
    public byte[] key() {
      return fromKey;
    }
  }
}
