package io.epochstream.shard.state;

import static java.util.Objects.requireNonNull;

import io.epochstream.core.Attempt;
import io.epochstream.core.RecordValidator;
import io.epochstream.core.StreamState;
import io.epochstream.core.StreamStateMachine;
import io.epochstream.core.TextValidator;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Command;
import org.jspecify.annotations.Nullable;

/**
 * Caches the result of a leader's lookups for one attempt, so that its later commands need none. A
 * caller creates one handle per attempt, on any thread, and submits it with commands that share one
 * {@link AttemptId} instance. Only the shard loop accesses its fields.
 *
 * <p>A handle never changes a response: a command that it does not fit takes the lookup by name.
 */
public final class AttemptHandle {
  private @Nullable AttemptId id;
  private @Nullable StreamState view;
  private @Nullable Attempt attempt;
  private boolean requiresJson;
  private @Nullable TextValidator textValidator;

  /** The attempt's stream, or null if the handle is not bound. */
  @Nullable CachedStream stream;

  /** No maintenance before this time can affect the attempt, because its deadlines only rise. */
  long deadlineMs;

  /**
   * Remembers the attempt {@code attemptId} of {@code cachedStream}, or nothing if it is not
   * undecided.
   */
  public void bind(AttemptId attemptId, CachedStream cachedStream) {
    StreamState speculative = cachedStream.getSpeculativeState();
    attempt = speculative.findAttempt(attemptId);
    id = attemptId;
    stream = attempt == null ? null : cachedStream;
    view = attempt == null ? null : speculative;
    requiresJson = RecordValidator.acceptsJson(speculative);
    textValidator = RecordValidator.findTextValidator(speculative);
    deadlineMs = speculative.getNextDeadlineMs();
  }

  /**
   * Returns the stream if the handle is bound to {@code attemptId}, in a speculative state that no
   * eviction or change of leader has discarded since. Otherwise returns null.
   */
  @SuppressWarnings("ReferenceEquality")
  public @Nullable CachedStream findStream(AttemptId attemptId) {
    return id == attemptId && stream != null && stream.speculativeState == view ? stream : null;
  }

  /**
   * Returns whether {@code machine} staged all the records of {@code append}. Requires that {@link
   * #findStream} has just succeeded.
   */
  public boolean tryAppend(
      StreamStateMachine machine, Command.Append append, boolean isValidatedJson, long nowMs) {
    return nowMs < deadlineMs
        && (!requiresJson
            || isValidatedJson
            || RecordValidator.validateJson(append.records()) == null)
        && (textValidator == null || textValidator.validateRecords(append.records()) == null)
        && machine.tryAppend(
            getView(),
            getAttempt(),
            append.sequence(),
            append.records().getRecordCount(),
            append.records().getSizeBytes(),
            nowMs);
  }

  public Attempt getAttempt() {
    return requireNonNull(attempt);
  }

  StreamState getView() {
    return requireNonNull(view);
  }
}
