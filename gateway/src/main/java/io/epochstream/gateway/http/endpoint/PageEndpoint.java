package io.epochstream.gateway.http.endpoint;

import com.google.common.io.Resources;
import io.epochstream.gateway.http.connection.HttpExchange;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Serves the status page's static files. They hold no data: the page calls the API for that. */
public final class PageEndpoint {
  private static final String CONTENT_SECURITY_POLICY =
      "default-src 'self'; img-src data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

  private static final List<StaticFile> FILES =
      List.of(
          new StaticFile("/", "/page/index.html", "text/html"),
          new StaticFile("/page/style.css", "/page/style.css", "text/css"),
          new StaticFile("/v1/openapi.json", "/page/openapi.json", "application/json"),
          loadScript("/page/api.js"),
          loadScript("/page/dom.js"),
          loadScript("/page/main.js"),
          loadScript("/page/stream-view.js"),
          loadScript("/page/subscription.js"));

  private PageEndpoint() {}

  /** Passes the path and the handler of each file to {@code action}. */
  public static void forEachFile(BiConsumer<String, Consumer<HttpExchange>> action) {
    for (StaticFile file : FILES) {
      action.accept(file.path, file::sendContent);
    }
  }

  private static StaticFile loadScript(String path) {
    return new StaticFile(path, path, "text/javascript");
  }

  private static final class StaticFile {
    private final String path;
    private final String contentType;
    private final byte[] content;

    StaticFile(String path, String resourceName, String mediaType) {
      this.path = path;
      this.contentType = mediaType + "; charset=utf-8";
      try {
        this.content =
            Resources.toByteArray(Resources.getResource(PageEndpoint.class, resourceName));
      } catch (IOException e) {
        throw new UncheckedIOException("cannot read the resource " + resourceName, e);
      }
    }

    void sendContent(HttpExchange exchange) {
      exchange.getResponseHeaders().set("Content-Security-Policy", CONTENT_SECURITY_POLICY);
      exchange.sendBytes(200, contentType, content);
    }
  }
}
