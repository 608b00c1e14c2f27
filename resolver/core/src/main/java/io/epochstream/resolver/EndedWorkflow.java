package io.epochstream.resolver;

import io.epochstream.client.OutcomeSource;
import io.epochstream.protocol.StreamInfo;
import java.util.List;

/**
 * An item of an engine's list of ended workflows. It is only a hint: the resolver closes a stream
 * once {@link OutcomeSource#getEndReason} confirms the end. Repeated items must be equal.
 */
public interface EndedWorkflow {
  long endedAtMs();

  /**
   * Returns one or more likely names of the workflow's stream, the default name first. Must not
   * block.
   */
  List<String> streams();

  /**
   * Returns whether the workflow may own a stream with another name. Must not block.
   *
   * @param existing those of {@link #streams} that exist
   */
  default boolean needsLookup(List<StreamInfo> existing) {
    return false;
  }

  /**
   * Returns whether a workflow for which none of {@link #streams} exists can still own a stream,
   * although too rarely for {@link #needsLookup}. The resolver then looks it up with spare
   * requests. Must not block.
   */
  default boolean needsBackgroundLookup() {
    return false;
  }

  /** Asks the engine for the other possible names of the workflow's stream. May block. */
  default List<String> lookUpStreams() {
    return List.of();
  }
}
