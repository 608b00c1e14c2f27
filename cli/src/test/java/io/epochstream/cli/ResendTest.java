package io.epochstream.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.epochstream.server.node.CommandLines;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A node refuses the second copy of a command. */
class ResendTest {
  @ParameterizedTest
  @CsvSource({
    "503, 404, STREAM_NOT_FOUND, true",
    "503, 401, UNAUTHENTICATED, true",
    "429, 404, STREAM_NOT_FOUND, false",
    "503, 400, INVALID_REQUEST, false"
  })
  void refusalIsUnknownResultOnlyIfFirstCopyMayHaveApplied(
      int firstStatus, int secondStatus, String secondCode, boolean isUnknown) throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    AtomicInteger requestCount = new AtomicInteger();
    server.createContext(
        "/",
        exchange -> {
          boolean isFirst = requestCount.incrementAndGet() == 1;
          byte[] body =
              ("{\"code\":\""
                      + (isFirst ? "TRANSIENT" : secondCode)
                      + "\",\"detail\":\"scripted\"}")
                  .getBytes(UTF_8);
          exchange.getResponseHeaders().add("Content-Type", "application/problem+json");
          exchange.sendResponseHeaders(isFirst ? firstStatus : secondStatus, body.length);
          exchange.getResponseBody().write(body);
          exchange.close();
        });
    server.start();
    StringWriter output = new StringWriter();
    try {
      int exitCode =
          CommandLines.createCommandLine(new Main())
              .setErr(new PrintWriter(output, true))
              .execute(
                  "stream",
                  "close",
                  "chat",
                  "--incarnation=7",
                  "--url=http://127.0.0.1:" + server.getAddress().getPort());
      assertThat(exitCode).isEqualTo(1);
    } finally {
      server.stop(0);
    }

    assertThat(output.toString()).contains(secondCode);
    assertThat(output.toString().contains("the result is unknown")).isEqualTo(isUnknown);
  }
}
