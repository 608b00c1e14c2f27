package io.epochstream.resolver.temporal.migration;

import com.google.common.collect.Streams;
import io.epochstream.resolver.temporal.format.RunScope;
import io.epochstream.resolver.temporal.history.Run;
import io.epochstream.resolver.temporal.history.RunHistories;
import io.epochstream.resolver.temporal.history.RunOrigin;
import io.epochstream.resolver.temporal.history.TemporalNamespace;
import io.temporal.api.enums.v1.ParentClosePolicy;
import io.temporal.api.workflow.v1.PendingChildExecutionInfo;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;

/**
 * The children that a worker of releases 0.1.0 to 0.3.0, or one without the plugin, has started.
 * They have no scope header, and their producer names neither their parent nor its run.
 * Thread-safe. Calls block.
 */
public record ReleasedChildren(RunHistories histories) {
  public static String getProducer(String firstRunId) {
    return RunScope.CHILD_PREFIX + firstRunId;
  }

  /** Returns whether the parent close policy of {@code child} lets it outlive {@code parent}. */
  public boolean mayOutliveParent(RunOrigin child, Run parent) {
    ParentClosePolicy policy =
        Streams.stream(histories.readEventsInReverse(parent))
            .filter(event -> event.getEventId() <= child.parentInitiatedEventId())
            .map(
                event ->
                    event
                        .getStartChildWorkflowExecutionInitiatedEventAttributes()
                        .getParentClosePolicy())
            .findFirst()
            .orElse(ParentClosePolicy.PARENT_CLOSE_POLICY_TERMINATE);
    return policy == ParentClosePolicy.PARENT_CLOSE_POLICY_ABANDON
        || policy == ParentClosePolicy.PARENT_CLOSE_POLICY_REQUEST_CANCEL;
  }

  public boolean isRunning(Run child) {
    return histories
        .getNamespace()
        .findDescription(child.withRunId(""))
        .filter(latest -> !latest.getWorkflowExecutionInfo().hasCloseTime())
        .isPresent();
  }

  /** Returns the producers of {@code child} and of its running descendants. */
  public List<String> listRunningProducers(Run child) {
    List<String> producers = new ArrayList<>(List.of(getProducer(child.runId())));
    for (PendingChildExecutionInfo pending : listPendingChildren(child.withRunId(""))) {
      if (!pending.getRunId().isEmpty()) {
        producers.addAll(
            listRunningProducers(new Run(pending.getWorkflowId(), pending.getRunId())));
      }
    }
    return producers;
  }

  private List<PendingChildExecutionInfo> listPendingChildren(Run parent) {
    return histories
        .getNamespace()
        .findDescription(parent)
        .map(description -> description.getPendingChildrenList())
        .orElse(List.of());
  }

  /**
   * Returns the first run ids of all descendants of {@code base} and of its successors before
   * {@code fork}, except the children in {@code survivingRunIds} and their descendants.
   */
  public Set<String> listDiscardedRunIds(Run base, Run fork, Set<String> survivingRunIds) {
    Set<String> discardedRunIds = new HashSet<>();
    Queue<Run> pendingRuns = new ArrayDeque<>(List.of(base));
    while (!pendingRuns.isEmpty()) {
      Run run = pendingRuns.remove();
      for (Run child : listStartedChildren(run)) {
        if (!survivingRunIds.contains(child.runId()) && discardedRunIds.add(child.runId())) {
          pendingRuns.add(child);
        }
      }
      histories.findSuccessor(run).filter(next -> !next.equals(fork)).ifPresent(pendingRuns::add);
    }
    return discardedRunIds;
  }

  public List<Run> listStartedChildren(Run run) {
    return TemporalNamespace.findRetained(
            () ->
                Streams.stream(histories.readEventsInReverse(run))
                    .filter(event -> event.hasChildWorkflowExecutionStartedEventAttributes())
                    .map(event -> event.getChildWorkflowExecutionStartedEventAttributes())
                    .map(started -> Run.fromExecution(started.getWorkflowExecution()))
                    .toList())
        .orElse(List.of());
  }
}
