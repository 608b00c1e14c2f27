package io.epochstream.shard.state;

import io.epochstream.core.StreamState;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Response;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the memory of streams with many undecided attempts. A stream is loaded with all of them,
 * so eviction is no bound: any request can load it again. Such a stream therefore stays
 * <i>resident</i>, and a leader lets the resident streams of its node grow only up to a share of
 * the memory budget. The check precedes the log, so it does not affect how an entry applies.
 *
 * <p>A node may still hold more, through an earlier release, a lower budget or another node's
 * leader. It then evicts idle resident streams, and {@link ResidentLoadQueue} paces their loads.
 */
public final class AttemptMemoryLimit {
  static final long MAX_EVICTABLE_BYTES = 256 << 10;

  // Shares of the memory budget. Commands that let a task finish are refused last.
  private static final int NEW_TASK_PERCENT = 40;
  private static final int RETRY_PERCENT = 50;
  private static final int NEW_FENCE_PERCENT = 60;

  private static final int MAX_LOADED_PERCENT = 70;

  /**
   * A snapshot sends a producer's row in one frame of at most 64 MiB. The estimate counts 2 bytes
   * per character, and UTF-8 takes at most 3.
   */
  private static final long MAX_PRODUCER_BYTES = 40L << 20;

  private AttemptMemoryLimit() {}

  /** Returns the size of the loaded resident streams above which they are evicted. */
  static long getMaxLoadedBytes(ReplicaSettings settings) {
    return settings.memoryBudgetBytes() / 100 * MAX_LOADED_PERCENT;
  }

  /** Returns the size of the active producers of a resident stream, and 0 for any other stream. */
  static long getResidentBytes(StreamState stream) {
    long activeBytes = stream.getActiveProducerBytes();
    return activeBytes > MAX_EVICTABLE_BYTES ? activeBytes : 0;
  }

  /** Returns null if {@code command}, whose producer must be loaded, may run on {@code stream}. */
  public static Response.@Nullable Refused checkCommand(
      ShardContext context, CachedStream stream, Command command) {
    StreamState speculative = stream.getSpeculativeState();
    long streamBytes = getResidentBytes(speculative);
    if (streamBytes == 0) {
      return null;
    }
    int percent;
    if (command instanceof Command.Open open && speculative.findAttempt(open.attempt()) == null) {
      long producerBytes = speculative.estimateProducerBytes(open.attempt().producer());
      if (producerBytes > MAX_PRODUCER_BYTES) {
        return new Response.Refused(
            ErrorCode.OVERLOADED,
            Response.Refused.STREAM_OVERLOAD_PREFIX
                + "of producer '%s' in stream '%s' use %d bytes; the limit is %d"
                    .formatted(
                        open.attempt().producer(), stream.name, producerBytes, MAX_PRODUCER_BYTES));
      }
      percent = speculative.hasAttemptOfTask(open.attempt()) ? RETRY_PERCENT : NEW_TASK_PERCENT;
    } else if (command instanceof Command.Rollback) {
      percent = NEW_FENCE_PERCENT;
    } else if (command instanceof Command.Abort abort
        && speculative.isNewTaskOfActiveProducer(abort.attempt())) {
      percent = NEW_FENCE_PERCENT;
    } else {
      return null;
    }
    long nodeBytes =
        context.residentMemory.getBytes()
            + context.unloadedResidentMemory.getBytes()
            - stream.residentBytes
            + streamBytes;
    long limitBytes = context.settings.memoryBudgetBytes() / 100 * percent;
    return nodeBytes <= limitBytes
        ? null
        : new Response.Refused(
            ErrorCode.OVERLOADED,
            Response.Refused.STREAM_OVERLOAD_PREFIX
                + "use %d bytes on the leader's node, %d of them in stream '%s'; the limit for this request is %d, which is %d%% of --stream-memory-bytes"
                    .formatted(nodeBytes, streamBytes, stream.name, limitBytes, percent));
  }
}
