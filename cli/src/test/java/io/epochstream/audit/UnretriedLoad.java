package io.epochstream.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.epochstream.client.AttemptWriter;
import io.epochstream.client.EpochStreamClient;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/**
 * Writers that never retry, so that any failed request fails the test. Each writes consecutive
 * numbers to its own stream: by attempts, or by plain appends without a producer, which no layer
 * may resend once they can have taken effect.
 */
final class UnretriedLoad implements AutoCloseable {
  private static final String CONTENT_TYPE = "application/json";
  private static final int STREAMS_PER_KIND = Integer.getInteger("audit.streams", 2);

  private final HttpApi api;
  private final EpochStreamClient client;
  private final ExecutorService executor = Executors.newCachedThreadPool();
  private final List<Writer> writers = new ArrayList<>();
  private volatile boolean isStopped;

  private record Writer(String stream, AtomicInteger recordCount, Future<?> result) {}

  private interface Sender {
    /** Returns false if the request has provably reached no serving node. */
    boolean trySend(String stream, int number) throws IOException, InterruptedException;
  }

  UnretriedLoad(List<URI> urls, ClientSecurity security) {
    api = new HttpApi(urls, security);
    client = security.createClientBuilder(urls).build();
    for (int index = 0; index < STREAMS_PER_KIND; index++) {
      startWriter(this::commitAttempt);
      startWriter(this::appendRecord);
      urls.forEach(url -> startWriter(new HttpSender(url, security)));
    }
  }

  private void startWriter(Sender sender) {
    String stream = "unretried/" + writers.size();
    api.send("PUT", "/v1/stream/" + stream, "").requireSuccess();
    AtomicInteger recordCount = new AtomicInteger();
    Future<?> result =
        executor.submit(
            () -> {
              while (!isStopped) {
                if (sender.trySend(stream, recordCount.get())) {
                  recordCount.incrementAndGet();
                } else {
                  Thread.sleep(50);
                }
              }
              return null;
            });
    writers.add(new Writer(stream, recordCount, result));
  }

  private boolean commitAttempt(String stream, int number) {
    AttemptWriter writer = client.openAttempt(stream, new Epoch(0, number + 1, 1), Instant.now());
    writer.append(String.valueOf(number));
    writer.prepare();
    writer.commit();
    return true;
  }

  private boolean appendRecord(String stream, int number) {
    RecordBatch records = RecordBatch.ofStrings(String.valueOf(number));
    client
        .getAdmin()
        .sendRequest(
            new Command.PlainAppend(stream, CONTENT_TYPE, records, false, null, null),
            Response.class)
        .join();
    return true;
  }

  /**
   * Waits until every writer has written more, so all nodes must run. Throws a writer's failure.
   */
  void awaitProgress() {
    List<Integer> counts = writers.stream().map(writer -> writer.recordCount().get()).toList();
    await()
        .atMost(HttpApi.TIMEOUT)
        .pollDelay(Duration.ZERO)
        .until(
            () -> {
              for (Writer writer : writers) {
                if (writer.result().isDone()) {
                  writer.result().get();
                }
              }
              return IntStream.range(0, writers.size())
                  .allMatch(
                      index -> writers.get(index).recordCount().get() > counts.get(index) + 1);
            });
  }

  /** Stops the writers, and fails unless each stream has exactly the acknowledged records. */
  void stopAndVerify() throws Exception {
    isStopped = true;
    int totalCount = 0;
    for (Writer writer : writers) {
      writer.result().get();
      totalCount += writer.recordCount().get();
      assertThat(api.readRecords(writer.stream()))
          .as(writer.stream())
          .isEqualTo(
              IntStream.range(0, writer.recordCount().get()).mapToObj(String::valueOf).toList());
    }
    System.out.println("Checked " + totalCount + " writes without a retry");
  }

  @Override
  public void close() {
    isStopped = true;
    executor.shutdownNow();
    client.close();
  }

  /**
   * Appends through one node. Like a load balancer, it pauses from the node's {@code Connection:
   * close}, or a refused connection, until {@code /readyz} answers 200.
   */
  private static final class HttpSender implements Sender {
    private final URI url;
    private final ClientSecurity security;
    private final HttpClient httpClient;
    private boolean isInService = true;

    HttpSender(URI url, ClientSecurity security) {
      this.url = url;
      this.security = security;
      httpClient =
          HttpClient.newBuilder()
              .version(HttpClient.Version.HTTP_1_1)
              .proxy(HttpClient.Builder.NO_PROXY)
              .sslContext(security.getSslContext())
              .build();
    }

    @Override
    public boolean trySend(String stream, int number) throws IOException, InterruptedException {
      if (!isInService && !isReady()) {
        return false;
      }
      HttpRequest.Builder request =
          HttpRequest.newBuilder(url.resolve("/v1/stream/" + stream))
              .timeout(HttpApi.TIMEOUT)
              .header("Content-Type", CONTENT_TYPE)
              .POST(HttpRequest.BodyPublishers.ofString(String.valueOf(number)));
      security.addAuthorization(request::setHeader);
      HttpResponse<String> response;
      try {
        response = httpClient.send(request.build(), HttpResponse.BodyHandlers.ofString());
      } catch (ConnectException e) {
        isInService = false;
        return false;
      }
      assertThat(response.statusCode()).as("%s: %s", url, response.body()).isEqualTo(204);
      isInService = !response.headers().allValues("Connection").contains("close");
      return true;
    }

    private boolean isReady() throws InterruptedException {
      HttpRequest request =
          HttpRequest.newBuilder(url.resolve("/readyz")).timeout(HttpApi.TIMEOUT).build();
      try {
        return httpClient.send(request, HttpResponse.BodyHandlers.discarding()).statusCode() == 200;
      } catch (IOException e) {
        return false;
      }
    }
  }
}
