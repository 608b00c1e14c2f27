package io.epochstream.shard.leader;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Response;
import io.epochstream.runtime.EventLoop;
import io.epochstream.shard.request.RequestContext;
import io.epochstream.shard.state.CachedStream;
import java.util.List;

/**
 * A leader's prepares that wait briefly for the outcome of an earlier attempt. When steps follow
 * each other without a pause, the next prepare often overtakes that outcome, which another worker
 * sends. A refusal would cost the step two more log rounds and wake every resolver, so a stream
 * that had fallen behind could not catch up. See journal/held-prepares.md.
 */
public final class HeldPrepares {
  public static final long MAX_HOLD_NANOS = 10_000_000;

  private final EventLoop loop;

  /** All generations of a name have one hash. */
  private final ListMultimap<Long, Runnable> retriesByHash = ArrayListMultimap.create();

  private boolean retrying;

  HeldPrepares(EventLoop loop) {
    this.loop = loop;
  }

  /**
   * Returns whether {@code command} should wait instead of getting {@code response}. If so, its
   * caller's later commands are deferred.
   */
  boolean shouldHold(Command command, Response response, RequestContext context) {
    return !retrying
        && response instanceof Response.Refused refusal
        && refusal.code() == ErrorCode.IN_DOUBT
        && command instanceof Command.Prepare prepare
        && prepare.ordered()
        && context.tryDeferSuccessors();
  }

  /**
   * Runs {@code retry} once, after the next outcome in the name of {@code stream}, or after the
   * longest hold.
   */
  void holdPrepare(CachedStream stream, Runnable retry) {
    retriesByHash.put(stream.getHash(), retry);
    loop.schedule(
        MAX_HOLD_NANOS,
        () -> {
          if (retriesByHash.remove(stream.getHash(), retry)) {
            runRetry(retry);
          }
        });
  }

  /** Must follow the proposal of each {@code command} that has changed {@code stream}. */
  void onProposed(CachedStream stream, Command command) {
    if (!retriesByHash.isEmpty()
        && (command instanceof Command.Commit || command instanceof Command.Abort)) {
      List.copyOf(retriesByHash.removeAll(stream.getHash())).forEach(this::runRetry);
    }
  }

  /** Drops the retries. */
  void close() {
    retriesByHash.clear();
  }

  private void runRetry(Runnable retry) {
    retrying = true;
    retry.run();
    retrying = false;
  }
}
