package io.epochstream.controller.placement;

import com.google.common.collect.Iterables;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Evens out one kind of load by local search around the nodes that changed. Every step lowers the
 * sum of the squared loads, so the search ends and never oscillates.
 */
abstract class Balancer {
  private static final int MAX_EXPANDED_NODES = 48;

  private final NavigableSet<PlacedNode> nodesByLoad;
  private final Set<PlacedNode> queuedNodes = new HashSet<>();
  private final PriorityQueue<QueuedNode> queue =
      new PriorityQueue<>(
          Comparator.<QueuedNode>comparingLong(queued -> -queued.load())
              .thenComparingInt(queued -> queued.node().getId()));

  private record QueuedNode(PlacedNode node, long load) {}

  /** One move of a chain. {@code previous} is the move whose target is this move's source. */
  record Move(PlacedShard shard, PlacedNode source, PlacedNode target, @Nullable Move previous) {
    boolean involvesShard(PlacedShard other) {
      return shard.equals(other) || (previous != null && previous.involvesShard(other));
    }
  }

  Balancer(NavigableSet<PlacedNode> nodesByLoad) {
    this.nodesByLoad = nodesByLoad;
  }

  abstract long getLoad(PlacedNode node);

  /** Returns the shards whose weight counts toward the load of {@code node}, and that may move. */
  abstract List<PlacedShard> listShards(PlacedNode node);

  /**
   * Returns the nodes that pass {@code filter} and can take over {@code shard} from {@code source}.
   */
  abstract List<PlacedNode> listTargets(
      PlacedShard shard, PlacedNode source, Predicate<PlacedNode> filter);

  abstract void applyMove(PlacedShard shard, PlacedNode source, PlacedNode target);

  /** Returns whether the imbalance between the two nodes is worth the cost of a move. */
  abstract boolean justifiesMove(PlacedNode source, PlacedNode target);

  /** Ranks moves with equal gain. */
  abstract int getCost(Move move);

  final void enqueueNode(PlacedNode node) {
    if (node.acceptsReplicas() && queuedNodes.add(node)) {
      queue.add(new QueuedNode(node, getLoad(node)));
    }
  }

  /** Examines one queued node, and returns false if there was none. */
  final boolean runStep() {
    QueuedNode next = queue.poll();
    if (next == null) {
      return false;
    }
    PlacedNode node = next.node();
    queuedNodes.remove(node);
    if (node.acceptsReplicas() && reduceLoad(node)) {
      enqueueNode(node);
    } else if (queue.isEmpty() && !nodesByLoad.isEmpty()) {
      // Spare capacity may have appeared far from the busiest node.
      PlacedNode busiest = nodesByLoad.last();
      if (reduceLoad(busiest)) {
        enqueueNode(busiest);
      }
    }
    return true;
  }

  /** Returns whether it moved some load away from {@code node}. */
  boolean reduceLoad(PlacedNode node) {
    if (!justifiesMove(node, nodesByLoad.first())) {
      return false;
    }
    long excess = getLoad(node) - getLoad(nodesByLoad.first());
    List<Long> weights =
        listShards(node).stream()
            .map(shard -> shard.weight)
            .distinct()
            .sorted(Comparator.reverseOrder())
            .toList();
    for (long weight : weights) {
      Move last = weight < excess ? findChain(node, weight) : null;
      if (last != null) {
        for (Move move = last; move != null; move = move.previous()) {
          applyMove(move.shard(), move.source(), move.target());
        }
        enqueueNode(last.target());
        return true;
      }
    }
    return excess > 0 && exchangeShards(node);
  }

  /**
   * Searches breadth first for a chain of moves of one weight, which changes only the loads at its
   * ends.
   */
  private @Nullable Move findChain(PlacedNode origin, long weight) {
    Set<PlacedNode> reached = new HashSet<>(List.of(origin));
    ArrayDeque<Move> frontier = new ArrayDeque<>();
    Move previous = null;
    for (int i = 0; i < MAX_EXPANDED_NODES && (i == 0 || previous != null); i++) {
      PlacedNode source = previous == null ? origin : previous.target();
      List<Move> moves = new ArrayList<>();
      for (PlacedShard shard : listShards(source)) {
        if (shard.weight == weight && (previous == null || !previous.involvesShard(shard))) {
          for (PlacedNode target : listTargets(shard, source, node -> !reached.contains(node))) {
            moves.add(new Move(shard, source, target, previous));
          }
        }
      }
      Optional<Move> best =
          moves.stream()
              .filter(
                  move ->
                      getLoad(move.target()) + weight < getLoad(origin)
                          && justifiesMove(origin, move.target()))
              .min(
                  Comparator.<Move>comparingLong(move -> getLoad(move.target()))
                      .thenComparingInt(this::getCost));
      if (best.isPresent()) {
        return best.get();
      }
      for (Move move : moves) {
        if (reached.add(move.target())) {
          frontier.add(move);
        }
      }
      previous = frontier.poll();
    }
    return null;
  }

  /**
   * Moves a shard to a partner that passes on a lighter one, where a plain move would overshoot.
   */
  private boolean exchangeShards(PlacedNode node) {
    for (PlacedShard heavy : listShards(node)) {
      for (PlacedNode partner :
          listTargets(
              heavy, node, other -> getLoad(other) < getLoad(node) && justifiesMove(node, other))) {
        for (PlacedShard light : listShards(partner)) {
          PlacedNode target = findExchangeTarget(node, heavy, partner, light);
          if (target != null) {
            applyMove(heavy, node, partner);
            applyMove(light, partner, target);
            enqueueNode(partner);
            return true;
          }
        }
      }
    }
    return false;
  }

  private @Nullable PlacedNode findExchangeTarget(
      PlacedNode node, PlacedShard heavy, PlacedNode partner, PlacedShard light) {
    long difference = heavy.weight - light.weight;
    if (difference <= 0 || getLoad(partner) + difference >= getLoad(node)) {
      return null;
    }
    long remainingLoad = getLoad(node) - heavy.weight;
    return Iterables.getFirst(
        listTargets(light, partner, other -> other.equals(node) || getLoad(other) <= remainingLoad),
        null);
  }
}
