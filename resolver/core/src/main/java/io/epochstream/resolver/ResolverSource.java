package io.epochstream.resolver;

import io.epochstream.client.Outcome;
import io.epochstream.client.OutcomeSource;
import io.epochstream.protocol.AttemptInfo;
import io.epochstream.protocol.ResolverRequest;
import java.util.List;
import java.util.Optional;

/**
 * An {@link OutcomeSource} with which resolvers divide their work, and find ended workflows without
 * visiting every stream. Implementations must be thread-safe.
 */
public interface ResolverSource extends OutcomeSource {
  /** A page of ended workflows. {@code nextPageToken} is empty on the last page. */
  record EndedWorkflowPage(List<EndedWorkflow> workflows, String nextPageToken) {}

  /**
   * Returns a text that is equal exactly for the sources that can replace each other. It may block,
   * and must throw while the engine is unreachable. A member calls it periodically, and joins
   * another group if the result changes.
   */
  String getGroup();

  /**
   * Returns false if the stream or the attempt belongs to another group. Must not block.
   *
   * @param reference the reference of the attempt or the stream; empty if it has none or is absent
   */
  boolean mayOwnStream(String stream, String reference);

  /**
   * Like {@link #mayOwnStream}, for an engine in which a workflow can write to the stream of
   * another. Must not block.
   */
  default boolean mayOwnAttempt(AttemptInfo attempt) {
    return mayOwnStream(attempt.id().stream(), attempt.reference());
  }

  /**
   * Lists the workflows that ended at or after {@code sinceMs} on the engine's clock, newest first.
   * A workflow may appear up to two minutes late. May block.
   *
   * @param pageToken empty for the first page
   */
  EndedWorkflowPage listEndedWorkflows(long sinceMs, String pageToken);

  /**
   * Creates the absent {@code stream} with its owner's reference if that workflow has ended, and
   * returns whether the resolver has to close it. A reader is waiting for the stream. May block.
   */
  default boolean createStreamIfEnded(String stream) {
    return false;
  }

  /** Like {@link #getOutcome}, for an attempt that a writer is waiting for. May block. */
  default Outcome getRequestedOutcome(AttemptInfo attempt, ResolverRequest.Reason reason) {
    return getOutcome(attempt);
  }

  /**
   * Seeds or redirects the generations that the run of {@code reference} needs in order to open
   * {@code generation}. It is called again for as long as a writer waits. May block.
   */
  default void seedGeneration(String generation, String reference) {}

  /**
   * Returns the stream that the ended run of {@code reference} wrote to when it opened {@code
   * generation}, if the resolver should now check whether that stream has ended. May block.
   */
  default Optional<String> findStreamOfEndedRun(String generation, String reference) {
    return Optional.of(generation);
  }

  /**
   * Returns the number of requests sent to the engine so far, so that a call that needs several is
   * charged for all. Each call that may block counts as at least one. Must not block.
   */
  default long getRequestCount() {
    return 0;
  }
}
