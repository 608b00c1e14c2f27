package io.epochstream.shard.leader;

import com.google.common.collect.Sets;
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
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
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
  private static final int CONCURRENT_FETCHES = 4;
  private static final long NOT_STARTED = -1;

  private final AppliedState state;
  private final BlockingExecutor readExecutor;
  private final Function<RequestContext, RequestSender> senderFactory;
  private final List<RetentionPolicy> policies;

  /** Skips whatever needs a block, so that a slow object store delays no local stream. */
  private final Pass localPass = new Pass(/* fetchesBlocks= */ false);

  /** Runs only after the local pass has skipped a block, and until it has completed. */
  private final Pass coldPass = new Pass(/* fetchesBlocks= */ true);

  private boolean needsColdPass;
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
                (page, end) ->
                    fetchBlocks(
                        page,
                        refusal -> {
                          if (refusal != null) {
                            callback.accept(refusal);
                            return;
                          }
                          // As in a listing, only the cursor at the end of a shard has an empty
                          // position.
                          ScanCursor next =
                              new ScanCursor(
                                  end.hash(),
                                  end.hash() < state.route.endHash() ? "." + end.lastStream() : "");
                          callback.accept(
                              new Response.RetentionPage(
                                  page.listActions(), end.hash() == StreamHash.END ? null : next));
                        }));
    if (position.isEmpty()) {
      state.whenWritten(scan);
    } else {
      scan.run();
    }
  }

  void runTick() {
    if (!policies.isEmpty()) {
      localPass.startIfDue();
      if (needsColdPass && coldPass.startIfDue()) {
        needsColdPass = false;
      }
    }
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

  private void scanPage(
      List<RetentionPolicy> scannedPolicies,
      NamePage.Position start,
      long checkedBeforeMs,
      BiConsumer<RetentionScan, NamePage.Position> callback) {
    RetentionScan scan =
        new RetentionScan(
            state.context.store,
            state.route,
            scannedPolicies,
            state.shard,
            state.clock.getTimeMs(),
            checkedBeforeMs);
    readExecutor.submit(
        () -> scan.readNames(start, state.route.endHash()), end -> callback.accept(scan, end));
  }

  /**
   * Fetches the blocks that {@code scan} requests. {@code callback} gets null, or a refusal after
   * which the remaining requests can be fetched with another call.
   */
  private void fetchBlocks(RetentionScan scan, Consumer<@Nullable Response> callback) {
    if (closed) {
      return;
    }
    List<RetentionScan.BlockRequest> batch =
        Stream.generate(scan::pollBlockRequest)
            .limit(CONCURRENT_FETCHES)
            .filter(Objects::nonNull)
            .toList();
    if (batch.isEmpty()) {
      callback.accept(null);
      return;
    }
    Set<RetentionScan.BlockRequest> pending = Sets.newIdentityHashSet();
    pending.addAll(batch);
    List<Response> refusals = new ArrayList<>();
    for (RetentionScan.BlockRequest request : batch) {
      Runnable finish =
          () -> {
            if (pending.remove(request) && pending.isEmpty() && !closed) {
              if (refusals.isEmpty()) {
                fetchBlocks(scan, callback);
              } else {
                callback.accept(refusals.get(0));
              }
            }
          };
      state.context.fetchBlock(
          request.location(),
          request.callback().andThen(block -> finish.run()),
          refusal -> {
            refusals.add(refusal);
            finish.run();
          });
    }
  }

  /** Applies the node's policies to all names of the shard, repeatedly. */
  private final class Pass {
    private final boolean fetchesBlocks;
    private long nextPassMs;
    private long sizesCheckedBeforeMs;

    /**
     * The pass starts once the store has the entry at {@link #passIndex}, the last at this time.
     */
    private long passStartMs = NOT_STARTED;

    private long passIndex;
    private long readMs;
    private boolean isPassComplete;
    private boolean running;

    Pass(boolean fetchesBlocks) {
      this.fetchesBlocks = fetchesBlocks;
    }

    boolean startIfDue() {
      if (running || state.clock.getTimeMs() < nextPassMs) {
        return false;
      }
      if (passStartMs == NOT_STARTED) {
        passStartMs = state.shard.getTimeMs();
        passIndex = state.writer.getAppliedIndex();
      }
      if (!state.writer.hasWritten(passIndex)) {
        return false;
      }
      running = true;
      isPassComplete = true;
      readMs = 0;
      continuePass(NamePage.Position.ofHash(state.route.startHash()));
      return true;
    }

    private void continuePass(NamePage.Position start) {
      if (start.hash() < state.route.endHash()) {
        long startMs = state.clock.getTimeMs();
        scanPage(
            policies,
            start,
            sizesCheckedBeforeMs,
            (page, end) -> {
              readMs += state.clock.getTimeMs() - startMs;
              completePage(
                  page, () -> sendCommands(page, page.listActions(), () -> continuePass(end)));
            });
        return;
      }
      sizesCheckedBeforeMs = isPassComplete ? passStartMs : sizesCheckedBeforeMs;
      needsColdPass |= fetchesBlocks && !isPassComplete;
      nextPassMs =
          state.clock.getTimeMs() + Math.max(computeIntervalMs(), PAUSE_PER_READ_RATIO * readMs);
      passStartMs = NOT_STARTED;
      running = false;
    }

    /** The page omits the streams whose blocks are skipped or unavailable. */
    private void completePage(RetentionScan page, Runnable callback) {
      if (!fetchesBlocks) {
        needsColdPass |= page.pollBlockRequest() != null;
        callback.run();
        return;
      }
      fetchBlocks(
          page,
          refusal -> {
            if (refusal == null) {
              callback.run();
            } else {
              isPassComplete = false;
              completePage(page, callback);
            }
          });
    }

    /** The next pass repeats a command that is refused. */
    private void sendCommands(
        RetentionScan scan, List<RetentionAction> actions, Runnable callback) {
      if (closed) {
        return;
      }
      if (actions.isEmpty()) {
        callback.run();
        return;
      }
      List<RetentionAction> batch =
          actions.subList(0, Math.min(actions.size(), CONCURRENT_COMMANDS));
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
