import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.util.concurrent.Uninterruptibles;
import io.epochstream.temporal.EpochStream;
import io.temporal.activity.Activity;
import io.temporal.activity.ActivityInterface;
import io.temporal.activity.ActivityMethod;
import io.temporal.failure.ApplicationFailure;
import java.time.Duration;
import java.util.Map;
import java.util.UUID;

@ActivityInterface
public interface StepActivities {
  @ActivityMethod(name = "writeRecords")
  Map<String, Object> writeRecords(JsonNode step);

  void sleep(long durationMs);

  final class Implementation implements StepActivities {
    @Override
    public Map<String, Object> writeRecords(JsonNode step) {
      String attemptId = UUID.randomUUID().toString();
      int recordCount = step.get("recordCount").asInt();
      for (int index = 0; index < recordCount; index++) {
        EpochStream.write(Map.of("attemptId", attemptId, "index", index));
        sleep(step.get("durationMs").asLong() / recordCount);
      }
      if (Activity.getExecutionContext().getInfo().getAttempt()
          <= step.get("failureCount").asInt()) {
        throw ApplicationFailure.newFailure("injected failure", "Injected");
      }
      return Map.of(
          "stepId", step.get("stepId"), "attemptId", attemptId, "recordCount", recordCount);
    }

    @Override
    public void sleep(long durationMs) {
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(durationMs));
    }
  }
}
