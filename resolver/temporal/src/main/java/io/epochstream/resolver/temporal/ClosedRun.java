package io.epochstream.resolver.temporal;

import io.epochstream.protocol.StreamInfo;
import io.epochstream.protocol.StreamNames;
import io.epochstream.resolver.EndedWorkflow;
import io.epochstream.resolver.temporal.history.Run;
import io.epochstream.resolver.temporal.migration.ReleasedReference;
import java.util.List;

/**
 * An item of Temporal's list of closed runs. The list does not say which generation a run belongs
 * to, so that takes a request unless the run has started or written one of {@link #streams}.
 */
record ClosedRun(TemporalResolverSource source, Run run, String plainName, long endedAtMs)
    implements EndedWorkflow {
  @Override
  public List<String> streams() {
    return List.of(plainName, StreamNames.pinGeneration(plainName, run.runId()));
  }

  @Override
  public boolean needsLookup(List<StreamInfo> existing) {
    return !existing.isEmpty() && existing.stream().noneMatch(this::isStreamOfRun);
  }

  private boolean isStreamOfRun(StreamInfo stream) {
    return stream.redirection() == null
        && (stream.getGeneration().equals(run.runId())
            || ReleasedReference.parseAnyVersion(stream.reference())
                .filter(reference -> reference.runId().equals(run.runId()))
                .isPresent());
  }

  @Override
  public List<String> lookUpStreams() {
    return source.findStreamOfEndedRun(run).stream().toList();
  }
}
