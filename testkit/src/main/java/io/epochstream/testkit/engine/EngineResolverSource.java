package io.epochstream.testkit.engine;

import io.epochstream.client.Outcome;
import io.epochstream.client.OutcomeSource;
import io.epochstream.protocol.AttemptInfo;
import io.epochstream.resolver.ResolverSource;
import java.util.Optional;
import java.util.Set;

/** What the resolvers in a simulated engine's workers know of that engine. */
record EngineResolverSource(
    String group, OutcomeSource engine, Set<String> streams, EndedWorkflowList endedWorkflows)
    implements ResolverSource {
  @Override
  public Outcome getOutcome(AttemptInfo attempt) {
    return engine.getOutcome(attempt);
  }

  @Override
  public Optional<String> getEndReason(String stream, String reference) {
    return engine.getEndReason(stream, reference);
  }

  @Override
  public String getGroup() {
    return group;
  }

  @Override
  public boolean mayOwnStream(String stream, String reference) {
    return streams.contains(stream);
  }

  @Override
  public EndedWorkflowPage listEndedWorkflows(long sinceMs, String pageToken) {
    return endedWorkflows.listPage(sinceMs, pageToken);
  }
}
