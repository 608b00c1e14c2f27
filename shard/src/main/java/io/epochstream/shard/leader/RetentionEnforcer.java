package io.epochstream.shard.leader;

import io.epochstream.core.StreamLookup;
import io.epochstream.core.StreamState;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.RetentionAction;
import io.epochstream.protocol.RetentionPolicy;
import io.epochstream.protocol.ScanCursor;
import io.epochstream.protocol.StreamHash;
import io.epochstream.runtime.BlockingExecutor;
import io.epochstream.shard.request.RequestContext;
import io.epochstream.shard.request.RequestSender;
import io.epochstream.shard.retention.RetentionScan;
import io.epochstream.shard.state.AppliedState;
import io.epochstream.shard.state.ShardCounters;
import io.epochstream.shard.store.NamePage;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Previews retention policies, and applies the node's own, for one term of leadership. It removes
 * records only through ordinary deletes and trims of one incarnation.
 */
final class RetentionEnforcer {
  private static final long MIN_INTERVAL_MS = 1000;
  private static final long SIZE_INTERVAL_MS = 10_000;
  private static final long MAX_INTERVAL_MS = 3_600_000;
  private static final int PASSES_PER_AGE = 8;

  /** A pass pauses for this multiple of the time that it has read the store. */
  private static final int PAUSE_PER_READ_RATIO = 20;

  private static final int CONCURRENT_COMMANDS = 16;
  private static final long NOT_STARTED = -1;

  private final AppliedState state;
  private final BlockingExecutor readExecutor;
  private final Function<RequestContext, RequestSender> senderFactory;
  private final List<RetentionPolicy> policies;
  private long nextPassMs;
  private long sizesCheckedBeforeMs;

  /** The pass starts once the store has the entry at {@link #passIndex}, the last at this time. */
  private long passStartMs = NOT_STARTED;

  private long passIndex;
  private long readMs;
  private boolean isPassComplete;
  private boolean running;
  private boolean closed;

  RetentionEnforcer(
      AppliedState state,
      BlockingExecutor readExecutor,
      Function<RequestContext, RequestSender> senderFactory) {
    this.state = state;
    this.readExecutor = readExecutor;
    this.senderFactory = senderFactory;
    policies = state.context.settings.retentionPolicies();
  }

  /** Drops all callbacks. */
  void close() {
    closed = true;
  }

  void answerPreview(Query.PreviewRetention query, Consumer<Response> callback) {
    String position = query.cursor().position();
    Runnable scan =
        () ->
            scanPage(
                query.policies(),
                new NamePage.Position(
                    query.cursor().hash(), position.isEmpty() ? "" : position.substring(1)),
                /* checkedBeforeMs= */ 0,
                (page, end) -> {
                  // As in a listing, only the cursor at the end of a shard has an empty position.
                  ScanCursor next =
                      new ScanCursor(
                          end.hash(),
                          end.hash() < state.route.endHash() ? "." + end.lastStream() : "");
                  callback.accept(
                      new Response.RetentionPage(
                          page.listActions(), end.hash() == StreamHash.END ? null : next));
                },
                callback);
    if (position.isEmpty()) {
      state.whenWritten(scan);
    } else {
      scan.run();
    }
  }

  void runTick() {
    if (policies.isEmpty() || running || state.clock.getTimeMs() < nextPassMs) {
      return;
    }
    if (passStartMs == NOT_STARTED) {
      passStartMs = state.shard.getTimeMs();
      passIndex = state.writer.getAppliedIndex();
    }
    if (state.writer.hasWritten(passIndex)) {
      running = true;
      isPassComplete = true;
      readMs = 0;
      continuePass(NamePage.Position.ofHash(state.route.startHash()));
    }
  }

  private void continuePass(NamePage.Position start) {
    if (start.hash() < state.route.endHash()) {
      scanPage(
          policies,
          start,
          sizesCheckedBeforeMs,
          (page, end) -> sendCommands(page, page.listActions(), () -> continuePass(end)),
          null);
      return;
    }
    sizesCheckedBeforeMs = isPassComplete ? passStartMs : sizesCheckedBeforeMs;
    nextPassMs =
        state.clock.getTimeMs() + Math.max(computeIntervalMs(), PAUSE_PER_READ_RATIO * readMs);
    passStartMs = NOT_STARTED;
    running = false;
  }

  private long computeIntervalMs() {
    long intervalMs = MAX_INTERVAL_MS;
    for (RetentionPolicy policy : policies) {
      intervalMs = Math.min(intervalMs, policy.maxAgeMs() / PASSES_PER_AGE);
      if (policy.maxBytes() != RetentionPolicy.UNLIMITED) {
        intervalMs = Math.min(intervalMs, SIZE_INTERVAL_MS);
      }
    }
    return Math.max(MIN_INTERVAL_MS, intervalMs);
  }

  /** Without a {@code refusalHandler}, the page omits the streams whose blocks are unavailable. */
  private void scanPage(
      List<RetentionPolicy> scannedPolicies,
      NamePage.Position start,
      long checkedBeforeMs,
      BiConsumer<RetentionScan, NamePage.Position> callback,
      @Nullable Consumer<Response> refusalHandler) {
    long startMs = state.clock.getTimeMs();
    RetentionScan scan =
        new RetentionScan(
            state.context.store,
            state.route,
            scannedPolicies,
            state.shard,
            startMs,
            checkedBeforeMs);
    readExecutor.submit(
        () -> scan.readNames(start, state.route.endHash()),
        end -> {
          readMs += state.clock.getTimeMs() - startMs;
          fetchBlocks(scan, () -> callback.accept(scan, end), refusalHandler);
        });
  }

  private void fetchBlocks(
      RetentionScan scan, Runnable callback, @Nullable Consumer<Response> refusalHandler) {
    RetentionScan.BlockRequest request = scan.pollBlockRequest();
    if (closed) {
      return;
    }
    if (request == null) {
      callback.run();
      return;
    }
    state.context.fetchBlock(
        request.location(),
        block -> {
          request.callback().accept(block);
          fetchBlocks(scan, callback, refusalHandler);
        },
        refusal -> {
          if (refusalHandler == null) {
            isPassComplete = false;
            fetchBlocks(scan, callback, null);
          } else if (!closed) {
            refusalHandler.accept(refusal);
          }
        });
  }

  /** The next pass repeats a command that is refused. */
  private void sendCommands(RetentionScan scan, List<RetentionAction> actions, Runnable callback) {
    if (closed) {
      return;
    }
    if (actions.isEmpty()) {
      callback.run();
      return;
    }
    List<RetentionAction> batch = actions.subList(0, Math.min(actions.size(), CONCURRENT_COMMANDS));
    Set<RetentionAction> pending = new HashSet<>(batch);
    for (RetentionAction action : batch) {
      senderFactory
          .apply(action.deletesStream() ? new DeleteContext(scan) : RequestContext.NON_OBSERVING)
          .send(
              action.toCommand(),
              response -> {
                boolean isDone =
                    response instanceof Response.Done || response instanceof Response.Described;
                isPassComplete &= isDone;
                state.context.counters.addCount(
                    action.deletesStream()
                        ? ShardCounters.Counter.RETENTION_DELETES
                        : ShardCounters.Counter.RETENTION_TRIMS,
                    isDone ? 1 : 0);
                if (pending.remove(action) && pending.isEmpty()) {
                  state.context.loop.execute(
                      () ->
                          sendCommands(
                              scan, actions.subList(batch.size(), actions.size()), callback));
                }
              });
    }
  }

  /** A scan reads a snapshot, so each of its deletes is checked again when it runs. */
  private record DeleteContext(RetentionScan scan) implements RequestContext {
    @Override
    public long getAgeNanos(long nowNanos) {
      return NON_OBSERVING.getAgeNanos(nowNanos);
    }

    @Override
    public Response.@Nullable Refused checkPrecondition(StreamState stream, StreamLookup streams) {
      return scan.allowsDelete(stream, streams)
          ? null
          : new Response.Refused(
              ErrorCode.STREAM_CONFLICT,
              "stream \"%s\" has changed since the retention scan".formatted(stream.getName()));
    }
  }
}
