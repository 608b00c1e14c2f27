package io.epochstream.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;

/**
 * Attempts that stay undecided, each in a stream of its own, while the faults occur. Those at even
 * indexes are prepared, and the others are open.
 */
final class IdleAttempts {
  private static final int ATTEMPT_COUNT = 60;
  private static final String STREAM_PREFIX = "idle/";

  private final HttpApi api;
  private final List<AttemptClient> clients = new ArrayList<>();

  IdleAttempts(AuditCluster cluster) {
    api = cluster.getApi();
    for (int index = 0; index < ATTEMPT_COUNT; index++) {
      AttemptClient client = cluster.createAttempt(STREAM_PREFIX + index, 1, 2);
      clients.add(client.stageRecords(createRecord(index)));
      if (index % 2 == 0) {
        finishRecords(client);
      }
    }
  }

  private static String createRecord(int index) {
    return ("idle record " + index + " ").repeat(1 + index * index * 3);
  }

  private static void finishRecords(AttemptClient client) {
    client.append(1, List.of("last")).requireSuccess();
    client.prepare(2).requireSuccess();
  }

  void assertAllListed() {
    assertThat(api.listWriters("limit=7", STREAM_PREFIX))
        .containsExactlyInAnyOrderElementsOf(
            clients.stream().map(client -> client.attempt().writer()).toList());
  }

  /** Checks that each attempt still fences its predecessor, and commits it. */
  void commitAttempts(AuditCluster cluster) {
    for (AttemptClient client : clients) {
      assertThat(cluster.createAttempt(client.attempt().stream(), 1, 1).open().getResult())
          .isEqualTo("409 FENCED");
      finishRecords(client);
      client.commit().requireSuccess();
    }
    assertThat(api.listWriters("limit=7", STREAM_PREFIX)).isEmpty();
  }

  void assertAllCommitted() {
    for (int index = 0; index < ATTEMPT_COUNT; index++) {
      assertThat(api.readRecords(STREAM_PREFIX + index))
          .containsExactly(createRecord(index), "last");
    }
  }
}
