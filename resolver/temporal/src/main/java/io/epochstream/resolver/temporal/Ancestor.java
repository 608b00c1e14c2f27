package io.epochstream.resolver.temporal;

import com.google.common.collect.ImmutableList;
import io.epochstream.resolver.temporal.history.ResetPoint;
import io.epochstream.resolver.temporal.history.Run;
import io.epochstream.resolver.temporal.history.RunHistories;
import io.epochstream.resolver.temporal.history.RunOrigin;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A run from which a fork descends, and the part of it that the fork's history includes.
 *
 * @param origin null if Temporal no longer retains the run
 * @param location that of the run's generation, or null if it is unknown or undecided
 * @param follower the next run on the path to the fork
 * @param isRetried whether a retry has replaced the run's whole history
 * @param resetPoints the points at which resets have cut the run's history
 */
record Ancestor(
    Run run,
    @Nullable RunOrigin origin,
    @Nullable Location location,
    RunOrigin follower,
    boolean isRetried,
    List<ResetPoint> resetPoints) {
  /** Bounds the requests of one fork. The output of earlier runs is kept as it is. */
  private static final int MAX_COUNT = 256;

  boolean survivesEntirely() {
    return !isRetried && resetPoints.isEmpty();
  }

  boolean hasSurvivingTask(String producer, long task) {
    return !isRetried
        && resetPoints.stream().allMatch(point -> point.hasCompletedTask(producer, task));
  }

  /**
   * Returns this run and its ancestors, latest first. It omits the runs between a generation's
   * first run and a successor, unless a released worker may have reset or retried them in place.
   */
  List<Ancestor> listWithAncestors(
      RunHistories histories, Function<Run, Optional<Location>> locationFinder) {
    List<Ancestor> ancestors = new ArrayList<>();
    for (Ancestor ancestor = this;
        ancestor != null && ancestors.size() < MAX_COUNT;
        ancestor = ancestor.findPrevious(histories, locationFinder)) {
      ancestors.add(ancestor);
    }
    return ancestors;
  }

  private @Nullable Ancestor findPrevious(
      RunHistories histories, Function<Run, Optional<Location>> locationFinder) {
    if (origin == null || origin.kind() == RunOrigin.Kind.FIRST) {
      return null;
    }
    Run previous = origin.getPredecessor();
    boolean isPreviousRetried = origin.kind() == RunOrigin.Kind.RETRY;
    List<ResetPoint> points = List.of();
    if (origin.kind() == RunOrigin.Kind.RESET) {
      ResetPoint point = histories.findResetPoint(run).orElse(null);
      if (point == null) {
        return null;
      }
      previous = run.withRunId(point.getBaseRunId());
      isPreviousRetried = isRetried;
      points = ImmutableList.<ResetPoint>builder().addAll(resetPoints).add(point).build();
    } else if (!isPreviousRetried && location != null && !location.hasReleasedRunNumbers()) {
      String firstRunId = Generations.getFirstRunId(location.stream());
      if (!firstRunId.isEmpty() && !firstRunId.equals(run.runId())) {
        previous = run.withRunId(firstRunId);
      }
    }
    Optional<RunOrigin> previousOrigin = histories.findOrigin(previous);
    Run firstRun =
        previousOrigin.map(RunOrigin::computeScope).map(Generations::getFirstRun).orElse(previous);
    return new Ancestor(
        previous,
        previousOrigin.orElse(null),
        firstRun.runId().isEmpty() || !firstRun.workflowId().equals(run.workflowId())
            ? null
            : locationFinder.apply(firstRun).orElse(null),
        origin,
        isPreviousRetried,
        points);
  }
}
