package io.epochstream.bench.backend.epochstream;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.net.HostAndPort;
import com.google.common.reflect.Reflection;
import io.epochstream.bench.backend.DeliveredRecords;
import io.epochstream.bench.backend.DeliveryListener;
import io.epochstream.bench.backend.HeldAttempt;
import io.epochstream.bench.backend.ReaderTransport.ReaderConnection;
import io.epochstream.bench.backend.ReaderTransport.Subscription;
import io.epochstream.protocol.Epoch;
import io.epochstream.runtime.netty.NettyEventLoop;
import io.epochstream.runtime.netty.TransportSecurity;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.net.URLDecoder;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SseTransportTest {
  private static final String HEADERS = "HTTP/1.1 200 OK\r\n\r\n";
  private static final String REDIRECT =
      "HTTP/1.1 307 Temporary Redirect\r\nLocation: http://127.0.0.1:2/v1/events?stream=a\r\n\r\n";
  private static final String RECORDS_EVENT =
      """
      event: records
      data: {"stream":"a/b c","offset":3,"producer":"p","epoch":[1,2,3],"records":[{"t":"é"},{}]}
      id: second

      """;

  @AutoClose private final NettyEventLoop loop = new NettyEventLoop("test");
  @AutoClose private Socket socket;
  private final BlockingQueue<String> calls = new LinkedBlockingQueue<>();
  private ReaderConnection connection;
  private List<String> requestLines;

  @Test
  void resumeTokenIsThatOfTheLastCompleteEvent() throws Exception {
    connect(0);
    assertThat(URLDecoder.decode(requestLines.get(0), UTF_8))
        .contains(
            "&lastEventId=first&provisional=[{\"stream\":\"a/b c\",\"producer\":\"p\",\"recordCount\":7,\"epoch\":[1,2,3]}]");
    assertThat(requestLines)
        .anyMatch(
            line ->
                line.contains("stream=a%2Fb+c&view=provisional&activeKeepAliveMs=600&offset=now"));
    for (byte value :
        (HEADERS + "retry: 7\n\n" + RECORDS_EVENT + "event: reset\nid: third\n").getBytes(UTF_8)) {
      socket.getOutputStream().write(value);
    }
    socket.close();
    assertThat(List.of(calls.take(), calls.take(), calls.take()))
        .containsExactly(
            "onKeepAlive[]", "onRecords[3, p, [1, 2, 3], 2 records of 12 bytes]", "onDisconnect[]");
    assertThat(connection.getResumeToken()).isEqualTo("second");
  }

  /** The second event differs from the first in one part. Only some keep its prefix. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        ":0,     | :12,          | onProvisional[p, [1, 2, 3], 12, 2 records of 4 bytes]",
        "[1,2,3] | [1,2,4]       | onProvisional[p, [1, 2, 4], 2, 2 records of 4 bytes]",
        "{},{}   | {\"t\":\"}\"} | onProvisional[p, [1, 2, 3], 2, 1 records of 9 bytes]",
        "a/b c   | a/b d         | onProtocolError",
        ":0,     | :02,          | onProtocolError",
        "{}]}    | {}]           | onProtocolError",
        "{},{}   | {}{}          | onProtocolError",
      })
  void laterProvisionalEventIsCheckedLikeTheFirst(
      String part, String replacement, String expectedCall) throws Exception {
    String first =
        """
        event: provisional
        data: {"stream":"a/b c","producer":"p","epoch":[1,2,3],"sequence":0,"records":[{},{}]}
        id: first

        """;
    connect(0);
    sendText(HEADERS + first + first.replace(part, replacement).replace(":0,", ":2,"));
    assertThat(calls.take()).isEqualTo("onProvisional[p, [1, 2, 3], 0, 2 records of 4 bytes]");
    assertThat(calls.take()).startsWith(expectedCall);
  }

  @Test
  void moveEventNamesTheNextServerAndKeepsThePosition() throws Exception {
    connect(0);
    assertThat(requestLines.get(0)).contains("&movable=true");
    sendText(
        HEADERS
            + "event: move\ndata: {\"stream\":\"a/b c\",\"url\":\"http://127.0.0.1:2\"}\nid: second\n\n");
    assertThat(calls.take()).isEqualTo("onMove[http://127.0.0.1:2]");
    assertThat(connection.getResumeToken()).isEqualTo("second");
  }

  @Test
  void silentConnectionIsReportedAsADisconnect() throws Exception {
    connect(0);
    sendText(HEADERS);
    assertThat(calls.take()).startsWith("onDisconnect");
  }

  @Test
  void failureWithoutAStreamIsADisconnect() throws Exception {
    connect(0);
    sendText(HEADERS + "event: failure\ndata: {\"stream\":null,\"code\":\"UNAVAILABLE\"}\n\n");
    assertThat(calls.take()).startsWith("onDisconnect");
  }

  @Test
  void eventOfAnotherStreamIsAProtocolError() throws Exception {
    connect(0);
    sendText(HEADERS + RECORDS_EVENT.replace("a/b c", "other"));
    assertThat(calls.take()).startsWith("onProtocolError").contains("other");
  }

  @Test
  void throttleDelaysAnEventByItsTransferTime() throws Exception {
    connect(300);
    long startNanos = System.nanoTime();
    sendText(HEADERS + RECORDS_EVENT);
    assertThat(calls.take()).startsWith("onRecords");
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThan(Duration.ofMillis(300));
  }

  @Test
  void halfOpenConnectionNeitherReadsNorCloses() throws Exception {
    connect(0);
    CompletableFuture.runAsync(connection::leaveHalfOpen, loop).join();
    sendText(HEADERS + RECORDS_EVENT);
    socket.setSoTimeout(200);
    assertThatThrownBy(() -> socket.getInputStream().read())
        .isInstanceOf(SocketTimeoutException.class);
    assertThat(calls).isEmpty();
  }

  @Test
  void steeredReaderNamesItsFailedServerAndReportsTheRedirect() throws Exception {
    connect(
        new Subscription(
            "a",
            false,
            true,
            null,
            List.of(),
            0,
            0,
            false,
            true,
            URI.create("http://127.0.0.1:1"),
            null));
    assertThat(requestLines.get(0)).contains("&redirect=replica&avoid=http%3A%2F%2F127.0.0.1%3A1 ");
    sendText(REDIRECT);
    assertThat(calls.take()).isEqualTo("onRedirect[http://127.0.0.1:2]");
  }

  @Test
  void lateResponseIsReplacedByThatOfTheHedgeServer() throws Exception {
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      connect(
          new Subscription(
              "a/b c", false, true, null, List.of(), 0, 0, false, false, null, getUrl(server)));
      try (Socket hedge = server.accept()) {
        hedge.getOutputStream().write((HEADERS + RECORDS_EVENT).getBytes(UTF_8));
        assertThat(calls.take()).isEqualTo("onHedgeSelected[" + getUrl(server) + "]");
        assertThat(calls.take()).startsWith("onRecords");
        assertThat(connection.getResumeToken()).isEqualTo("second");
        assertThat(socket.getInputStream().read()).isEqualTo(-1);
      }
    }
  }

  @Test
  void unrequestedRedirectIsAProtocolError() throws Exception {
    connect(0);
    assertThat(requestLines.get(0)).doesNotContain("redirect");
    sendText(REDIRECT);
    assertThat(calls.take()).startsWith("onProtocolError").contains("307");
  }

  private void connect(double readBytesPerSecond) throws IOException {
    connect(
        new Subscription(
            "a/b c",
            true,
            false,
            "first",
            List.of(new HeldAttempt("p", new Epoch(1, 2, 3), 7)),
            readBytesPerSecond,
            0,
            true,
            false,
            null,
            null));
  }

  private void connect(Subscription subscription) throws IOException {
    DeliveryListener listener =
        Reflection.newProxy(
            DeliveryListener.class,
            (proxy, method, arguments) -> calls.add(method.getName() + formatArguments(arguments)));
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      URI url = getUrl(server);
      connection =
          CompletableFuture.supplyAsync(
                  () ->
                      new SseTransport(loop, "", unused -> TransportSecurity.NONE)
                          .connect(url, subscription, listener),
                  loop)
              .join();
      socket = server.accept();
    }
    socket.setTcpNoDelay(true);
    requestLines =
        new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8))
            .lines()
            .takeWhile(line -> !line.isEmpty())
            .toList();
  }

  private static URI getUrl(ServerSocket server) {
    String host = server.getInetAddress().getHostAddress();
    return URI.create("http://" + HostAndPort.fromParts(host, server.getLocalPort()));
  }

  private void sendText(String text) throws IOException {
    socket.getOutputStream().write(text.getBytes(UTF_8));
  }

  private static List<Object> formatArguments(Object[] arguments) {
    return arguments == null
        ? List.of()
        : Arrays.stream(arguments)
            .map(
                argument ->
                    argument instanceof DeliveredRecords records
                        ? records.getRecordCount()
                            + " records of "
                            + records.getPayloadBytes()
                            + " bytes"
                        : argument)
            .toList();
  }
}
