package io.epochstream.client.cluster;

import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.Request;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;

/**
 * Selects the requests of one resend while the leader refuses the stream's opens. It omits those
 * that need an unfinished open to succeed first, and those that would change an omitted command's
 * outcome. Other commands pass, because their outcomes free the leader's memory.
 */
final class OpenDependencyFilter {
  private final Set<AttemptId> unopenedAttempts = new HashSet<>();
  private final Set<AttemptId> attemptsWithOmittedCommit = new HashSet<>();
  private final Map<String, NavigableSet<Epoch>> unopenedEpochsByProducer = new HashMap<>();

  /** Returns whether to send {@code request}. Call it for each unfinished request, in order. */
  boolean admitRequest(Request request) {
    if (!(request instanceof Command.AttemptCommand command)) {
      return true;
    }
    AttemptId attempt = command.attempt();
    NavigableSet<Epoch> unopenedEpochs =
        unopenedEpochsByProducer.computeIfAbsent(attempt.producer(), producer -> new TreeSet<>());
    if (command instanceof Command.Open open) {
      unopenedAttempts.add(attempt);
      unopenedEpochs.add(attempt.epoch());
      return !fencesAnyEpoch(open, unopenedEpochs);
    }
    if (command instanceof Command.Abort) {
      // An abort also fences the lower attempts of its task.
      Epoch lowerEpoch = unopenedEpochs.lower(attempt.epoch());
      return !attemptsWithOmittedCommit.contains(attempt)
          && (lowerEpoch == null || !lowerEpoch.isSameTask(attempt.epoch()));
    }
    boolean isOmitted = unopenedAttempts.contains(attempt);
    if (isOmitted && command instanceof Command.Commit) {
      attemptsWithOmittedCommit.add(attempt);
    }
    return !isOmitted;
  }

  private static boolean fencesAnyEpoch(Command.Open open, NavigableSet<Epoch> otherEpochs) {
    Epoch epoch = open.attempt().epoch();
    Set<Long> concurrentTasks = new HashSet<>(open.concurrentTasks());
    return otherEpochs.headSet(epoch).stream()
        .anyMatch(other -> other.run() != epoch.run() || !concurrentTasks.contains(other.task()));
  }
}
