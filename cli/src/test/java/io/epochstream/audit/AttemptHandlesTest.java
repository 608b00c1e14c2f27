package io.epochstream.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstream.client.EpochStreamClient;
import io.epochstream.client.FencedException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/**
 * One Java client has more undecided attempts than its connections have handles, and retries all.
 */
@EnabledIfSystemProperty(named = "audit.large", matches = "true")
class AttemptHandlesTest {
  private static final int STREAM_COUNT = 3000;
  private static final int PRODUCER_COUNT = 20;

  private final ExecutorService executor = Executors.newFixedThreadPool(200);
  private final List<Transcript> transcripts =
      Stream.generate(Transcript::new).limit(STREAM_COUNT).toList();

  @AfterEach
  void stopExecutor() {
    executor.shutdownNow();
  }

  @Test
  void keepsTheRecordsOfSixtyThousandRetriesApartAcrossAFailover(@TempDir Path directory)
      throws Exception {
    try (AuditCluster cluster = new AuditCluster(directory, 3);
        EpochStreamClient client =
            EpochStreamClient.builder()
                .url(cluster.getUrls().get(0))
                .requestTimeout(HttpApi.TIMEOUT)
                .build()) {
      List<List<JavaAttempt>> zombies = stageAttempts(client, 1);
      List<List<JavaAttempt>> retries = stageAttempts(client, 2);
      forEachStream(
          index -> {
            if (index == STREAM_COUNT / 2) {
              cluster.getNodes().get(1).kill();
            }
            for (JavaAttempt zombie : zombies.get(index)) {
              zombie.appendRecord(AuditCluster.createRefusedPayload());
            }
            for (JavaAttempt retry : retries.get(index)) {
              retry.appendRecord(retry.getAttempt() + " last");
              retry.prepare();
              retry.commit();
              transcripts.get(index).completedAttempts.add(retry.getAttempt());
            }
            zombies
                .get(index)
                .forEach(
                    zombie ->
                        assertThatThrownBy(zombie::flush).isInstanceOf(FencedException.class));
          });
      cluster.startDeadNodes();
      forEachStream(
          index -> {
            List<String> records = cluster.getApi().readRecords("handles/" + index);
            assertThat(records).hasSize(2 * PRODUCER_COUNT);
            assertThat(TranscriptChecker.findViolations(transcripts.get(index), records)).isEmpty();
          });
      assertThat(cluster.searchDisks(AuditCluster.REFUSED_PAYLOAD)).isEmpty();
    }
  }

  /** Returns each stream's attempts, after their first records are acknowledged. */
  private List<List<JavaAttempt>> stageAttempts(EpochStreamClient client, int number)
      throws Exception {
    List<List<JavaAttempt>> writers =
        Stream.<List<JavaAttempt>>generate(ArrayList::new).limit(STREAM_COUNT).toList();
    forEachStream(
        index -> {
          for (int producer = 0; producer < PRODUCER_COUNT; producer++) {
            Attempt attempt =
                new Attempt(
                    "handles/" + index,
                    "child-" + producer,
                    0,
                    1,
                    number,
                    "writer-" + producer + "-" + number);
            JavaAttempt writer =
                new JavaAttempt(client, transcripts.get(index), attempt, List.of());
            writer.appendRecord(attempt + " first");
            writers.get(index).add(writer);
          }
          writers.get(index).forEach(JavaAttempt::flush);
        });
    return writers;
  }

  private void forEachStream(IntConsumer action) throws Exception {
    List<Callable<Object>> tasks =
        IntStream.range(0, STREAM_COUNT)
            .mapToObj(index -> Executors.callable(() -> action.accept(index)))
            .toList();
    for (Future<Object> task : executor.invokeAll(tasks)) {
      task.get();
    }
  }
}
