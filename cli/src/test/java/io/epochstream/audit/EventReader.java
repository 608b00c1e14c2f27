package io.epochstream.audit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.awaitility.Awaitility.await;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.HttpURLConnection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/**
 * Tails {@code /v1/events} on its own thread as an {@code EventSource} does: it resumes with {@code
 * Last-Event-ID}, on a random node, until a response has a status other than 200.
 */
final class EventReader implements AutoCloseable {
  private static final int SOCKET_TIMEOUT_MS = 1000;

  /** Forces resumes at arbitrary positions, also while no node fails. */
  private static final int MAX_EVENTS_PER_CONNECTION = 100;

  private final HttpApi api;
  private final String path;
  private final Queue<Event> events = new ConcurrentLinkedQueue<>();
  private final FutureTask<Integer> finalStatus = new FutureTask<>(this::readResponses);
  private volatile String lastEventId = "";
  private volatile boolean isDroppingEvents;

  private EventReader(HttpApi api, String path) {
    this.api = api;
    this.path = path;
  }

  static EventReader start(HttpApi api, String stream, String view) {
    EventReader reader =
        new EventReader(api, "/v1/events?keepAliveMs=200&stream=" + stream + "&view=" + view);
    Thread thread = new Thread(reader.finalStatus, "audit-reader");
    thread.setDaemon(true);
    thread.start();
    return reader;
  }

  List<Event> getEvents() {
    return List.copyOf(events);
  }

  /** While set, the reader closes each connection that delivers data, and discards that data. */
  void setDroppingEvents(boolean isDroppingEvents) {
    this.isDroppingEvents = isDroppingEvents;
  }

  void awaitEvent(String type) {
    await()
        .atMost(HttpApi.TIMEOUT)
        .until(() -> events.stream().anyMatch(event -> event.type().equals(type)));
  }

  /** Returns the HTTP status that stopped the reader, which is 204 after the end marker. */
  int awaitFinalStatus() throws Exception {
    return finalStatus.get(HttpApi.TIMEOUT.toSeconds(), TimeUnit.SECONDS);
  }

  private int readResponses() throws IOException, InterruptedException {
    while (true) {
      HttpURLConnection connection = api.getSecurity().openConnection(api.chooseUrl(path));
      connection.setConnectTimeout(SOCKET_TIMEOUT_MS);
      connection.setReadTimeout(SOCKET_TIMEOUT_MS);
      connection.setRequestProperty("Accept", "text/event-stream");
      if (!lastEventId.isEmpty()) {
        connection.setRequestProperty("Last-Event-ID", lastEventId);
      }
      try {
        if (connection.getResponseCode() != HttpURLConnection.HTTP_OK) {
          return connection.getResponseCode();
        }
        readEvents(new BufferedReader(new InputStreamReader(connection.getInputStream(), UTF_8)));
      } catch (IOException e) {
        Thread.sleep(10); // The node is dead or paused.
      } finally {
        connection.disconnect();
      }
    }
  }

  private void readEvents(BufferedReader body) throws IOException, InterruptedException {
    int remainingEvents = 1 + ThreadLocalRandom.current().nextInt(MAX_EVENTS_PER_CONNECTION);
    Map<String, String> fields = new HashMap<>();
    String line;
    while (remainingEvents > 0 && (line = body.readLine()) != null && !isDroppingEvents) {
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
      int colonIndex = line.indexOf(':');
      if (colonIndex > 0) {
        fields.put(line.substring(0, colonIndex), line.substring(colonIndex + 1).strip());
      } else if (line.isEmpty()) {
        lastEventId = fields.getOrDefault("id", lastEventId);
        if (fields.containsKey("data")) {
          Event event =
              new Event(fields.getOrDefault("event", "message"), Json.parse(fields.get("data")));
          if (!api.getSecurity().isTokenExpiry(event)) {
            events.add(event);
          }
          remainingEvents--;
        }
        fields.clear();
      }
    }
  }

  @Override
  public void close() {
    finalStatus.cancel(true);
  }
}
