package io.epochstream.client.cluster;

import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.Request;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Selects the requests of one resend while the leader refuses the stream's opens. It omits those
 * that need an unfinished open to succeed first. Aborts and the commands of opened attempts pass,
 * because their outcomes free the leader's memory.
 */
final class OpenDependencyFilter {
  private final Set<AttemptId> unopenedAttempts = new HashSet<>();
  private final Map<String, Command.Open> lastOpenByProducer = new HashMap<>();

  /** Returns whether to send {@code request}. Call it for each unfinished request, in order. */
  boolean admitRequest(Request request) {
    if (request instanceof Command.Open open) {
      unopenedAttempts.add(open.attempt());
      Command.Open previous = lastOpenByProducer.get(open.attempt().producer());
      if (previous != null && fencesAttempt(open, previous.attempt().epoch())) {
        return false;
      }
      lastOpenByProducer.put(open.attempt().producer(), open);
      return true;
    }
    return !(request instanceof Command.AttemptCommand command)
        || command instanceof Command.Abort
        || !unopenedAttempts.contains(command.attempt());
  }

  private static boolean fencesAttempt(Command.Open open, Epoch otherEpoch) {
    Epoch epoch = open.attempt().epoch();
    return epoch.compareTo(otherEpoch) > 0
        && (epoch.run() != otherEpoch.run() || !open.concurrentTasks().contains(otherEpoch.task()));
  }
}
