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
import org.jspecify.annotations.Nullable;

/**
 * Selects the commands of one resend behind an open or an append that was refused as overloaded.
 * Strict order would make the outcomes of other attempts wait for it, although they free the memory
 * that it lacks. So commands that cannot change its result pass it, but no outcome passes another.
 */
final class OverloadFilter {
  /** What to do with one command. */
  enum Action {
    /** Send it, and let the next command name it as its predecessor. */
    SEND,
    /** Send it, but let no other attempt wait for it, because it may be refused. */
    PROBE,
    OMIT,
    /** Omit it and all later commands. */
    STOP
  }

  /** The attempts whose further appends and prepares cannot be sent in this resend. */
  private final Set<AttemptId> omittedAttempts = new HashSet<>();

  private Map<AttemptId, PendingRequest> lastProbes = new HashMap<>();
  private final Map<String, NavigableSet<Epoch>> blockedEpochsByProducer = new HashMap<>();

  /** Must be called for each unfinished request, in order, from the first overloaded one on. */
  Action chooseAction(Request request) {
    Action action = classifyRequest(request);
    if (action == Action.SEND) {
      // A later probe of these attempts would need both this command and its own as predecessors.
      omittedAttempts.addAll(lastProbes.keySet());
      lastProbes = new HashMap<>();
    }
    return action;
  }

  private Action classifyRequest(Request request) {
    if (!(request instanceof Command.AttemptCommand command)) {
      return Action.STOP;
    }
    AttemptId attempt = command.attempt();
    NavigableSet<Epoch> blockedEpochs =
        blockedEpochsByProducer.computeIfAbsent(attempt.producer(), producer -> new TreeSet<>());
    if (command instanceof Command.Abort) {
      // An abort also fences the lower attempts of its task.
      Epoch lowerEpoch = blockedEpochs.lower(attempt.epoch());
      return lowerEpoch != null && lowerEpoch.isSameTask(attempt.epoch())
          ? Action.STOP
          : Action.SEND;
    }
    boolean isOmitted = omittedAttempts.contains(attempt);
    boolean isBlocked = isOmitted || lastProbes.containsKey(attempt);
    if (command instanceof Command.Commit) {
      return isBlocked ? Action.STOP : Action.SEND;
    }
    if (!isBlocked && command instanceof Command.Prepare) {
      return Action.SEND;
    }
    blockedEpochs.add(attempt.epoch());
    if (command instanceof Command.Open open) {
      omittedAttempts.add(attempt);
      return fencesAnyEpoch(open, blockedEpochs) ? Action.OMIT : Action.PROBE;
    }
    return isOmitted ? Action.OMIT : Action.PROBE;
  }

  /**
   * Returns the predecessor of {@code probe}: its attempt's previous probe, or {@code lastSent}.
   */
  @Nullable PendingRequest linkProbe(PendingRequest probe, @Nullable PendingRequest lastSent) {
    PendingRequest previous =
        lastProbes.put(((Command.AttemptCommand) probe.getRequest()).attempt(), probe);
    return previous != null ? previous : lastSent;
  }

  private static boolean fencesAnyEpoch(Command.Open open, NavigableSet<Epoch> otherEpochs) {
    Epoch epoch = open.attempt().epoch();
    Set<Long> concurrentTasks = new HashSet<>(open.concurrentTasks());
    return otherEpochs.headSet(epoch).stream()
        .anyMatch(other -> other.run() != epoch.run() || !concurrentTasks.contains(other.task()));
  }
}
