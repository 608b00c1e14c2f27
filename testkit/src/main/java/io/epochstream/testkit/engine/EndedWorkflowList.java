package io.epochstream.testkit.engine;

import io.epochstream.resolver.EndedWorkflow;
import io.epochstream.resolver.ResolverSource.EndedWorkflowPage;
import java.util.List;
import java.util.TreeMap;

/** A simulated engine's list of the workflows that ended most recently. */
public final class EndedWorkflowList {
  private static final int PAGE_SIZE = 1000;
  private static final int MAX_WORKFLOWS = 100_000;

  private record Item(List<String> streams, long endedAtMs) implements EndedWorkflow {}

  private final TreeMap<Long, EndedWorkflow> workflowsByIndex = new TreeMap<>();
  private long nextIndex;

  /** Adds the workflow of {@code stream}. {@code endedAtMs} must not decrease. */
  public void addWorkflow(String stream, long endedAtMs) {
    workflowsByIndex.remove(nextIndex - MAX_WORKFLOWS);
    workflowsByIndex.put(nextIndex++, new Item(List.of(stream), endedAtMs));
  }

  public EndedWorkflowPage listPage(long sinceMs, String pageToken) {
    long endIndex = pageToken.isEmpty() ? nextIndex : Long.parseLong(pageToken);
    List<EndedWorkflow> page =
        workflowsByIndex.headMap(endIndex, false).descendingMap().values().stream()
            .takeWhile(workflow -> workflow.endedAtMs() >= sinceMs)
            .limit(PAGE_SIZE)
            .toList();
    return new EndedWorkflowPage(
        page, page.size() < PAGE_SIZE ? "" : Long.toString(endIndex - PAGE_SIZE));
  }
}
