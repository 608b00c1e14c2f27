package io.epochstream.bench.http;

import io.epochstream.client.StreamAdmin;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.ContentKind;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/**
 * Times reading a history over {@code /v1/events} and plain GETs, on a running cluster.
 *
 * <p>Arguments: the URLs of all nodes, the records per attempt, and then each history's record
 * count.
 */
final class CatchUpBenchmark {
  private static final int READ_COUNT = 3;

  /** Paces the writes, so that they do not disturb other load. */
  private static final int MAX_RECORDS_IN_FLIGHT = 2000;

  private CatchUpBenchmark() {}

  public static void main(String[] arguments) throws IOException {
    try (BenchmarkCluster cluster = new BenchmarkCluster(arguments[0])) {
      for (String size : List.of(arguments).subList(2, arguments.length)) {
        String stream = "history/" + System.nanoTime();
        int recordCount = Integer.parseInt(size);
        writeHistory(cluster, stream, recordCount, Integer.parseInt(arguments[1]));
        List<Long> eventsMs = new ArrayList<>();
        List<Long> pagesMs = new ArrayList<>();
        for (int i = 0; i < READ_COUNT; i++) {
          long startNanos = System.nanoTime();
          cluster.checkEvents(stream, recordCount);
          long middleNanos = System.nanoTime();
          cluster.checkPages(stream, recordCount);
          eventsMs.add(TimeUnit.NANOSECONDS.toMillis(middleNanos - startNanos));
          pagesMs.add(TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - middleNanos));
        }
        System.out.printf(
            "%d records: events %s ms, plain reads %s ms%n", recordCount, eventsMs, pagesMs);
      }
    }
  }

  private static void writeHistory(
      BenchmarkCluster cluster, String stream, int recordCount, int recordsPerAttempt) {
    StreamAdmin admin = cluster.getClient().getAdmin();
    List<CompletableFuture<Response>> responses = new ArrayList<>();
    for (int offset = 0; offset < recordCount; offset += recordsPerAttempt) {
      int endOffset = Math.min(offset + recordsPerAttempt, recordCount);
      AttemptId attempt =
          new AttemptId(stream, AttemptId.DEFAULT_PRODUCER, new Epoch(0, offset, 1), "w");
      RecordBatch records =
          RecordBatch.ofStrings(
              LongStream.range(offset, endOffset)
                  .mapToObj(BenchmarkCluster::createRecord)
                  .toArray(String[]::new));
      List.of(
              new Command.Open(
                  attempt,
                  System.currentTimeMillis(),
                  List.of(),
                  0,
                  ContentKind.DEFAULT_CONTENT_TYPE,
                  ""),
              new Command.Append(attempt, 0, records),
              new Command.Prepare(attempt, records.getRecordCount(), endOffset == recordCount),
              new Command.Commit(attempt))
          .forEach(command -> responses.add(admin.sendRequest(command, Response.class)));
      if (endOffset % MAX_RECORDS_IN_FLIGHT < recordsPerAttempt || endOffset == recordCount) {
        responses.forEach(CompletableFuture::join);
        responses.clear();
      }
    }
  }
}
