package io.epochstream.client.cluster;

import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Command;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The unsent aborts of a pipeline whose attempts have a commit in flight. Such an abort would
 * succeed if the leader temporarily refused the attempt's open, and so the commit. Commands of
 * other tasks do not wait for it.
 */
final class DeferredAborts {
  private record TaskKey(String producer, long run, long task) {}

  private record Entry(PendingRequest commit, List<PendingRequest> aborts) {}

  private final Map<TaskKey, Entry> entriesByTask = new HashMap<>();

  void addAbort(PendingRequest abort, PendingRequest commit) {
    entriesByTask
        .computeIfAbsent(createKey(commit), key -> new Entry(commit, new ArrayList<>()))
        .aborts()
        .add(abort);
  }

  /** Returns whether a deferred abort could change the result of {@code request}. */
  boolean blocksRequest(PendingRequest request) {
    Entry entry = request.isAttemptCommand() ? entriesByTask.get(createKey(request)) : null;
    return entry != null
        && !(request.getRequest() instanceof Command.Abort abort
            && abort.attempt().equals(getAttempt(entry.commit())));
  }

  /** Removes and returns the aborts that wait for {@code commit}. */
  List<PendingRequest> removeAborts(PendingRequest commit) {
    TaskKey key = createKey(commit);
    Entry entry = entriesByTask.get(key);
    if (entry == null || entry.commit() != commit) {
      return List.of();
    }
    entriesByTask.remove(key);
    return entry.aborts();
  }

  private static TaskKey createKey(PendingRequest request) {
    AttemptId attempt = getAttempt(request);
    return new TaskKey(attempt.producer(), attempt.epoch().run(), attempt.epoch().task());
  }

  private static AttemptId getAttempt(PendingRequest request) {
    return ((Command.AttemptCommand) request.getRequest()).attempt();
  }
}
