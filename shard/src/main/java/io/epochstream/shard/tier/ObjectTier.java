package io.epochstream.shard.tier;

import io.epochstream.core.tier.BlockLocation;
import io.epochstream.core.tier.ObjectId;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A node's access to record objects. A blocking method throws an {@link
 * java.io.UncheckedIOException} while the object store fails, and runs only through {@link
 * #submit}. The other methods are called on the shard loop.
 */
public interface ObjectTier {
  /** Returns what this node may offload now, or null while it may not. */
  @Nullable TierSettings findOffloadSettings();

  /** Returns the {@link ObjectId#origin} of this cluster's objects. */
  long getOrigin();

  /** Runs {@code operation} off the loop, and passes its result or its failure back. */
  <T> void submit(
      Supplier<T> operation, Consumer<T> callback, Consumer<RuntimeException> failureHandler);

  /**
   * Returns the decoded block. Blocks.
   *
   * @throws UnreadableBlockException if the object is missing or the block is damaged
   */
  byte[] readBlock(BlockLocation location);

  /** Starts an object in memory. May be called on any thread. */
  ObjectWriter createObject(ObjectId id);

  /** Builds one object. */
  interface ObjectWriter {
    BlockLocation addBlock(byte[] block);

    /** Returns once the object is durable in a store that all nodes share. Blocks. */
    void uploadObject();
  }
}
