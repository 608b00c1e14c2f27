package io.epochstream.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.BooleanSupplier;

/**
 * Attempts that stay undecided, each in a stream of its own, while the faults occur. Those at even
 * indexes are prepared, and the others are open.
 */
final class IdleAttempts {
  private static final int ATTEMPT_COUNT = 60;

  private final String streamPrefix = "idle/" + UUID.randomUUID() + "/";
  private final HttpApi api;
  private final List<AttemptClient> clients = new ArrayList<>();

  IdleAttempts(HttpApi api) {
    this.api = api;
    for (int index = 0; index < ATTEMPT_COUNT; index++) {
      AttemptClient client = createClient(streamPrefix + index, 2);
      clients.add(client.stageRecords(createRecord(index)));
      if (index % 2 == 0) {
        finishRecords(client);
      }
    }
  }

  /** Lists the attempts repeatedly, then commits them. Returns the number of listings. */
  int runUntil(BooleanSupplier isStopped) throws InterruptedException {
    int listingCount = 0;
    for (; !isStopped.getAsBoolean(); listingCount++) {
      assertAllListed();
      Thread.sleep(100);
    }
    commitAttempts();
    assertAllCommitted();
    return listingCount;
  }

  private AttemptClient createClient(String stream, int number) {
    Attempt attempt = new Attempt(stream, "workflow", 0, 1, number, UUID.randomUUID().toString());
    return new AttemptClient(api, new Transcript(), attempt);
  }

  private static String createRecord(int index) {
    return ("idle record " + index + " ").repeat(1 + index * index * 3);
  }

  private static void finishRecords(AttemptClient client) {
    client.append(1, List.of("last")).requireSuccess();
    client.prepare(2).requireSuccess();
  }

  /** With the small limit, pages end inside a shard. With the large one, only time ends them. */
  void assertAllListed() {
    for (String limit : List.of("limit=7", "limit=1000")) {
      assertThat(api.listWriters(limit, streamPrefix))
          .containsExactlyInAnyOrderElementsOf(
              clients.stream().map(client -> client.attempt().writer()).toList());
      assertThat(api.listItems("streams", limit + "&prefix=" + streamPrefix))
          .map(stream -> stream.path("stream").asText())
          .containsExactlyInAnyOrderElementsOf(
              clients.stream().map(client -> client.attempt().stream()).toList());
    }
  }

  /** Checks that each attempt still fences its predecessor, and commits it. */
  void commitAttempts() {
    for (AttemptClient client : clients) {
      assertThat(createClient(client.attempt().stream(), 1).open().getResult())
          .isEqualTo("409 FENCED");
      finishRecords(client);
      client.commit().requireSuccess();
    }
    assertThat(api.listWriters("limit=7", streamPrefix)).isEmpty();
  }

  void assertAllCommitted() {
    for (int index = 0; index < ATTEMPT_COUNT; index++) {
      assertThat(api.readRecords(streamPrefix + index))
          .containsExactly(createRecord(index), "last");
    }
  }
}
