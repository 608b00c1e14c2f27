package io.epochstream.gateway.http.endpoint;

import io.epochstream.gateway.http.connection.HttpExchange;
import io.epochstream.gateway.http.request.IncomingRequest;
import io.epochstream.gateway.http.request.RefusalException;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.util.List;
import java.util.Set;

/** Redirects a reader that sends {@code redirect=replica} to a node that stores its stream. */
public final class ReplicaRedirector {
  private static final String REDIRECT_PARAMETER = "redirect";
  private static final String AVOID_PARAMETER = "avoid";

  /** Keeps the response's headers within 4 KiB, which is a common buffer size of proxies. */
  private static final int MAX_TARGET_LENGTH = 3 << 10;

  private ReplicaLocator locator = (stream, callback) -> callback.accept(List.of());

  public void setLocator(ReplicaLocator locator) {
    this.locator = locator;
  }

  /** Responds with 307, or runs {@code serveLocally}. The caller has checked the read access. */
  public void redirectOrServe(HttpExchange exchange, List<String> streams, Runnable serveLocally) {
    IncomingRequest request = exchange.getRequest();
    if (request.getChoiceParameter(REDIRECT_PARAMETER, "replica").isEmpty()) {
      serveLocally.run();
      return;
    }
    List<String> avoidedUrls = parseAvoidedUrls(request);
    // Without these parameters, the next node serves the request even if it has no replica.
    String target = request.encodeTargetWithout(Set.of(REDIRECT_PARAMETER, AVOID_PARAMETER));
    if (streams.size() > 1 || target.length() > MAX_TARGET_LENGTH) {
      serveLocally.run();
      return;
    }
    locator.findRedirectTargets(
        streams.get(0),
        urls -> {
          List<String> allowedUrls =
              urls.stream().filter(url -> !avoidedUrls.contains(url)).toList();
          Runnable handler =
              allowedUrls.isEmpty()
                  ? serveLocally
                  : () -> sendRedirect(exchange, allowedUrls, target);
          exchange.getLoop().execute(() -> exchange.runHandler(handler));
        });
  }

  private static List<String> parseAvoidedUrls(IncomingRequest request) {
    List<String> urls = request.getParameters(AVOID_PARAMETER);
    for (String url : urls) {
      if (!url.matches("https?://[^/]+:[0-9]+")) {
        throw RefusalException.invalidRequest(
            "avoid is \"%s\", expected a node's scheme, host and port, such as http://db1:4437",
            url);
      }
    }
    return urls;
  }

  private static void sendRedirect(HttpExchange exchange, List<String> urls, String target) {
    String url = urls.get(exchange.getLoop().getRandom().nextInt(urls.size()));
    exchange.getResponseHeaders().set(HttpHeaderNames.LOCATION, url + target);
    exchange.sendEmpty(307);
  }
}
