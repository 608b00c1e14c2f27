package io.epochstream.client;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.Epoch;

/**
 * Supplies the default of {@code chainStartedAtMs}: the start of an earlier task of the same run
 * that this client has opened. A restore may have lost that task's commit with its stream.
 */
final class ChainStartCache {
  private static final int MAX_ENTRY_COUNT = 16_384;

  private final Cache<Key, FirstTask> firstTasks =
      CacheBuilder.newBuilder().concurrencyLevel(1).maximumSize(MAX_ENTRY_COUNT).build();

  private record Key(String stream, String producer) {}

  private record FirstTask(Epoch epoch, long startedAtMs) {}

  /** Returns {@code open} with the default, and otherwise records it as its run's first task. */
  Command.Open applyDefault(Command.Open open) {
    if (open.chainStartedAtMs() != 0) {
      return open;
    }
    AttemptId id = open.attempt();
    Key key = new Key(id.stream(), id.producer());
    FirstTask first = firstTasks.getIfPresent(key);
    if (first == null
        || first.epoch.run() != id.epoch().run()
        || first.epoch.task() >= id.epoch().task()) {
      firstTasks.put(key, new FirstTask(id.epoch(), open.startedAtMs()));
      return open;
    }
    return new Command.Open(
        id,
        open.startedAtMs(),
        open.concurrentTasks(),
        open.timeoutMs(),
        open.contentType(),
        open.reference(),
        open.seed(),
        first.startedAtMs);
  }

  /** The stream of {@code id} shows its loss, which a later stream of that name does not have. */
  void removeEntry(AttemptId id) {
    firstTasks.invalidate(new Key(id.stream(), id.producer()));
  }
}
