package io.epochstream.shard.state;

import io.epochstream.protocol.Command;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Request;
import io.epochstream.protocol.Response;

/**
 * Paces the deletes and trims that the leaders of a node with a full disk admit. Each grows the log
 * and the index, and only later checkpoints and compactions free space. Owned by the shard loop.
 */
public final class DeleteBudget {
  public static final Response.Refused REFUSAL =
      new Response.Refused(
          ErrorCode.OVERLOADED,
          "the leader's disk is almost full, so deletes and trims wait until earlier ones have freed space");

  /** The deletes between two polls of the disk may take one part in this many of its free space. */
  private static final int FREE_SPACE_FACTOR = 16;

  /** Applies without free space too, because nothing else frees any. */
  private static final long MIN_BUDGET_BYTES = 32 << 10;

  /** The name is in the log entry, and twice in the tombstone. */
  private static final int BYTES_PER_NAME_CHARACTER = 3;

  private static final int OVERHEAD_BYTES = 128;

  private long remainingBytes = Long.MAX_VALUE;

  void resetBudget(long freeBytes) {
    remainingBytes = Math.max(MIN_BUDGET_BYTES, freeBytes / FREE_SPACE_FACTOR);
  }

  public boolean tryAdmit(Request request) {
    if (!(request instanceof Command.Delete || request instanceof Command.Trim)) {
      return true;
    } else if (remainingBytes <= 0) {
      return false;
    }
    remainingBytes -=
        OVERHEAD_BYTES + (long) BYTES_PER_NAME_CHARACTER * ((Command) request).stream().length();
    return true;
  }
}
