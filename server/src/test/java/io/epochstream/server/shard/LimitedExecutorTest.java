package io.epochstream.server.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.runtime.BlockingExecutor;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class LimitedExecutorTest {
  @Test
  void holdsOperationsBeyondTheLimitUntilOneCompletes() {
    ArrayDeque<Runnable> completions = new ArrayDeque<>();
    BlockingExecutor delegate =
        new BlockingExecutor() {
          @Override
          public <T> void submit(Callable<T> operation, Consumer<T> callback) {
            completions.add(() -> callback.accept(null));
          }
        };
    BlockingExecutor executor = new LimitedExecutor(delegate, 2);
    List<String> completed = new ArrayList<>();
    for (String name : List.of("a", "b", "c", "d")) {
      executor.submit(() -> name, result -> completed.add(name));
    }

    for (int runningCount : List.of(2, 2, 2, 1)) {
      assertThat(completions).hasSize(runningCount);
      completions.remove().run();
    }
    assertThat(completed).containsExactly("a", "b", "c", "d");
  }
}
