package io.epochstream.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.hash.Hashing;
import com.sun.net.httpserver.HttpServer;
import io.epochstream.storage.object.ObjectStore;
import io.epochstream.storage.object.ObjectStoreUrl;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;

@EnabledIf(value = S3Server.TEST_CONDITION, disabledReason = S3Server.MISSING_PROGRAM)
class S3ObjectStoreTest extends ObjectStoreContract {
  private static S3Server server;

  @BeforeAll
  static void startServer(@TempDir Path serverDirectory) throws IOException {
    server = new S3Server(serverDirectory);
  }

  @AfterAll
  static void stopServer() {
    server.close();
  }

  @Override
  String getUrl(String name) {
    return server.getUrl("tests/" + name);
  }

  @Test
  void missingBucketIsAFailureAndNotAMissingObject() {
    String url = getUrl("any").replace("s3://backups/", "s3://absent/");
    try (ObjectStore store = ObjectStoreUrl.parse(url).openStore()) {
      assertThatThrownBy(() -> store.getObject("a"))
          .isInstanceOf(UncheckedIOException.class)
          .hasMessageContaining("s3://absent/tests/any/a");
    }
  }

  @Test
  @SuppressWarnings("deprecation") // The header requires MD5.
  void deletionHasTheChecksumThatOlderServicesRequire() throws IOException {
    HttpServer service =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    service.createContext(
        "/",
        exchange -> {
          byte[] digest =
              Hashing.md5().hashBytes(exchange.getRequestBody().readAllBytes()).asBytes();
          boolean isValid =
              Base64.getEncoder()
                  .encodeToString(digest)
                  .equals(exchange.getRequestHeaders().getFirst("Content-MD5"));
          byte[] body =
              (isValid ? "<DeleteResult/>" : "<Error><Code>MissingContentMD5</Code></Error>")
                  .getBytes(UTF_8);
          exchange.sendResponseHeaders(isValid ? 200 : 400, body.length);
          exchange.getResponseBody().write(body);
          exchange.close();
        });
    service.start();
    String url = "s3://bucket/a?endpoint=http://127.0.0.1:" + service.getAddress().getPort();
    try (ObjectStore store = ObjectStoreUrl.parse(url).openStore()) {
      assertThatCode(() -> store.deleteObjects(List.of("b", "c"))).doesNotThrowAnyException();
    } finally {
      service.stop(0);
    }
  }

  @Test
  void throttledWriteIsRetriedAndThenFails() throws IOException {
    AtomicInteger requestCount = new AtomicInteger();
    HttpServer throttler =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    throttler.createContext(
        "/",
        exchange -> {
          requestCount.incrementAndGet();
          exchange.getRequestBody().readAllBytes();
          byte[] body = "<Error><Code>SlowDown</Code></Error>".getBytes(UTF_8);
          exchange.sendResponseHeaders(503, body.length);
          exchange.getResponseBody().write(body);
          exchange.close();
        });
    throttler.start();
    String url = "s3://bucket/a?endpoint=http://127.0.0.1:" + throttler.getAddress().getPort();
    try (ObjectStore store = ObjectStoreUrl.parse(url).openStore()) {
      assertThatThrownBy(() -> store.putObject("b", new byte[1]))
          .isInstanceOf(UncheckedIOException.class);
      assertThat(requestCount).hasValue(3);
    } finally {
      throttler.stop(0);
    }
  }
}
