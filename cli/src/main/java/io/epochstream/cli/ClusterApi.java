package io.epochstream.cli;

import static com.google.common.base.Preconditions.checkState;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Splitter;
import io.epochstream.bench.backend.Credentials;
import io.epochstream.client.cluster.NodeUrl;
import io.epochstream.controller.ClusterStatus;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Calls the cluster's administrative HTTP routes, on the first node of {@code --url} that answers.
 */
final class ClusterApi {
  private final ClientOptions options;
  private final Credentials credentials;
  private final HttpClient client;

  ClusterApi(ClientOptions options) {
    this.options = options;
    credentials = options.connection.credentialOptions.getCredentials();
    client =
        credentials
            .createHttpClient()
            .version(HttpClient.Version.HTTP_1_1)
            .connectTimeout(Duration.ofSeconds(3))
            .build();
  }

  List<String> listUrls() {
    return Splitter.on(',').trimResults().splitToList(options.connection.url);
  }

  ClusterStatus fetchStatus() throws IOException, InterruptedException {
    return OutputOptions.MAPPER.treeToValue(sendRequest("GET", "/v1/cluster"), ClusterStatus.class);
  }

  JsonNode sendRequest(String method, String path) throws IOException, InterruptedException {
    List<String> failures = new ArrayList<>();
    for (String url : listUrls()) {
      HttpRequest.Builder request =
          credentials
              .createHttpRequest(NodeUrl.parse(url).toUri().resolve(path))
              .timeout(Duration.ofSeconds(15))
              .method(method, HttpRequest.BodyPublishers.noBody());
      try {
        HttpResponse<String> response =
            client.send(request.build(), HttpResponse.BodyHandlers.ofString());
        checkState(
            response.statusCode() == 200,
            "%s (HTTP %s)",
            readErrorDetail(response),
            response.statusCode());
        return OutputOptions.MAPPER.readTree(response.body());
      } catch (IOException e) {
        failures.add(url + ": " + e);
      }
    }
    throw new IOException("no node answered: " + String.join("; ", failures));
  }

  /** A node that refuses the connection itself answers in plain text, as a proxy may. */
  private static String readErrorDetail(HttpResponse<String> response) throws IOException {
    return response.headers().allValues("Content-Type").contains("application/problem+json")
        ? OutputOptions.MAPPER.readTree(response.body()).path("detail").asText()
        : response.body().strip();
  }
}
