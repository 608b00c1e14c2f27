package io.epochstream.examples.agent;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Splitter;
import com.google.common.util.concurrent.Uninterruptibles;
import io.epochstream.temporal.EpochStream;
import io.temporal.activity.Activity;
import io.temporal.activity.ActivityExecutionContext;
import io.temporal.activity.ActivityInterface;
import io.temporal.client.ActivityCanceledException;
import java.time.Duration;
import java.util.List;

/** Streams a model's answer. */
@ActivityInterface
public interface ModelActivity {
  void generateAnswer(String question);

  /** Echoes the question word by word, so the example needs no model or API key. */
  final class Implementation implements ModelActivity {
    private static final Duration TOKEN_INTERVAL = Duration.ofMillis(80);

    @Override
    public void generateAnswer(String question) {
      ActivityExecutionContext context = Activity.getExecutionContext();
      int attempt = context.getInfo().getAttempt();
      List<String> words =
          Splitter.on(' ')
              .splitToList(
                  "This is attempt "
                      + attempt
                      + " of the answer, which stays provisional until Temporal records its completion. You wrote: "
                      + question);
      try {
        for (String word : words) {
          EpochStream.write(new ChatEvent("token", word + " "));
          context.heartbeat(null);
          Uninterruptibles.sleepUninterruptibly(TOKEN_INTERVAL);
        }
        checkState(attempt > 1 || !question.contains("fail"), "simulated model failure");
      } catch (ActivityCanceledException e) {
        // Returning normally keeps the partial answer. Rethrowing would withdraw it.
        EpochStream.write(new ChatEvent("stopped", ""));
      }
    }
  }
}
