package io.epochstream.replication.recovery;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Visits every reachable state of a model, breadth first. States are compared in full. */
final class ModelChecker {
  /** A finite transition system over immutable states. */
  interface Model<S> {
    S getInitialState();

    /** Passes the name and the result of each possible action to {@code consumer}. */
    void forEachSuccessor(S state, BiConsumer<String, S> consumer);

    /** Returns the invariant that {@code state} violates, or null. */
    @Nullable String findViolation(S state);
  }

  /** The {@code counterexample} is a shortest path to a violation, or null if there is none. */
  record Result(int stateCount, @Nullable String counterexample) {}

  private ModelChecker() {}

  static <S> Result checkModel(Model<S> model) {
    S initial = model.getInitialState();
    Map<S, S> predecessors = new HashMap<>(Map.of(initial, initial));
    Deque<S> queue = new ArrayDeque<>(predecessors.keySet());
    while (!queue.isEmpty()) {
      S state = queue.remove();
      String violation = model.findViolation(state);
      if (violation != null) {
        return new Result(
            predecessors.size(), violation + describePath(model, predecessors, state));
      }
      model.forEachSuccessor(
          state,
          (action, successor) -> {
            if (predecessors.putIfAbsent(successor, state) == null) {
              queue.add(successor);
            }
          });
    }
    return new Result(predecessors.size(), null);
  }

  private static <S> String describePath(Model<S> model, Map<S, S> predecessors, S state) {
    S predecessor = predecessors.getOrDefault(state, state);
    if (predecessor.equals(state)) {
      return "";
    }
    Map<S, String> actions = new HashMap<>();
    model.forEachSuccessor(predecessor, (action, next) -> actions.putIfAbsent(next, action));
    return describePath(model, predecessors, predecessor)
        + "\n"
        + actions.get(state)
        + ": "
        + state;
  }
}
