package io.epochstream.controller;

import io.epochstream.controller.metadata.FeatureLevelRecord;
import io.epochstream.controller.metadata.NodeRecord;
import io.epochstream.controller.network.ControlClient.BroadcastLimits;
import io.epochstream.controller.network.ControlMessage;
import io.epochstream.controller.network.ControlMessage.Accepted;
import io.epochstream.controller.network.ControlMessage.Pong;
import io.epochstream.protocol.NodeInfo;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Raises the cluster's feature level to the highest that its members support, for one request to
 * any node. Owned by the shard loop.
 *
 * <p>The controller commits the next level first as a target, and as the level only once every
 * member has stored that target. So no directory can hold a new format unless an older release
 * refuses it. Each step is idempotent, so an interrupted finalization can be repeated.
 */
public final class UpgradeFinalizer {
  private static final int MAX_LISTED_NODES = 10;

  /** One late member fails the whole request, so the limits allow for a slow machine. */
  private static final BroadcastLimits LIMITS =
      new BroadcastLimits(16, TimeUnit.SECONDS.toNanos(10));

  private final ControlContext context;
  private final List<NodeInfo> members;
  private final Consumer<ControlMessage> callback;

  /**
   * @param callback gets {@link Accepted} once every member has stored the highest level that any
   *     supports, {@link ControlMessage.Refused} if this request has changed nothing, or {@link
   *     ControlMessage.Unavailable} if it was interrupted
   */
  public UpgradeFinalizer(ControlContext context, Consumer<ControlMessage> callback) {
    this.context = context;
    this.callback = callback;
    members = context.map().streamMembers().map(NodeRecord::info).toList();
  }

  public void start() {
    context
        .client()
        .sendToAll(members, node -> new ControlMessage.Ping(node.id()), LIMITS, this::selectLevel);
  }

  private void selectLevel(Map<Integer, ControlMessage> replies) {
    int level = context.map().getFeatureLevel().level();
    int highestLevel =
        replies.values().stream()
            .mapToInt(reply -> reply instanceof Pong pong ? pong.featureLevels().highest() : level)
            .reduce(level, Math::max);
    String downNodes = describeNodes(replies, reply -> !(reply instanceof Pong));
    String oldNodes =
        describeNodes(
            replies,
            reply -> reply instanceof Pong pong && !pong.featureLevels().contains(highestLevel));
    if (!downNodes.isEmpty()) {
      callback.accept(
          new ControlMessage.Refused(
              "every member must run, but these do not answer: %s. Start or remove them"
                  .formatted(downNodes)));
    } else if (!oldNodes.isEmpty()) {
      callback.accept(
          new ControlMessage.Refused(
              "these members do not support feature level %d: %s. Restart them with the new release, and without --max-feature-level"
                  .formatted(highestLevel, oldNodes)));
    } else {
      raiseLevel(level, highestLevel);
    }
  }

  /**
   * Publishes each level from {@code level} to {@code highestLevel}, with its successor as the
   * target.
   */
  private void raiseLevel(int level, int highestLevel) {
    if (level == highestLevel) {
      publishLevel(FeatureLevelRecord.of(level), () -> callback.accept(new Accepted()));
    } else {
      publishLevel(
          new FeatureLevelRecord(level, level + 1), () -> raiseLevel(level + 1, highestLevel));
    }
  }

  /** Runs {@code nextStep} once {@code level} has committed, and every member has stored it. */
  private void publishLevel(FeatureLevelRecord level, Runnable nextStep) {
    context
        .client()
        .sendHedgedToLeader(
            context.map(),
            context.map().getControllerId(),
            new ControlMessage.CommitFeatureLevel(
                level, members.stream().map(NodeInfo::id).toList()),
            reply -> {
              if (reply instanceof Accepted) {
                storeLevel(level, nextStep);
              } else {
                reportInterruption("the controller has no leader, or a node has joined");
              }
            });
  }

  private void storeLevel(FeatureLevelRecord level, Runnable nextStep) {
    context
        .client()
        .sendToAll(
            members,
            node -> new ControlMessage.StoreFeatureLevel(node.id(), level),
            LIMITS,
            replies -> {
              String failedNodes = describeNodes(replies, reply -> !(reply instanceof Accepted));
              if (failedNodes.isEmpty()) {
                nextStep.run();
              } else {
                reportInterruption("these members have not stored the level: " + failedNodes);
              }
            });
  }

  private void reportInterruption(String reason) {
    callback.accept(
        new ControlMessage.Unavailable(
            "the finalization is incomplete, because %s. Repeat it".formatted(reason)));
  }

  /** Lists the first members whose reply matches {@code filter}. Returns "" if there is none. */
  private String describeNodes(
      Map<Integer, ControlMessage> replies, Predicate<ControlMessage> filter) {
    List<NodeInfo> nodes =
        members.stream().filter(node -> filter.test(replies.get(node.id()))).toList();
    return nodes.stream()
            .limit(MAX_LISTED_NODES)
            .map(node -> "node " + node.id() + " at " + node.address())
            .collect(Collectors.joining(", "))
        + (nodes.size() > MAX_LISTED_NODES
            ? " and " + (nodes.size() - MAX_LISTED_NODES) + " more"
            : "");
  }
}
