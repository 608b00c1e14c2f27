package io.epochstream.examples.agent;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.io.Resources;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import io.epochstream.temporal.EpochStreamPlugin;
import io.temporal.api.common.v1.WorkflowExecution;
import io.temporal.api.enums.v1.WorkflowIdReusePolicy;
import io.temporal.client.WorkflowClient;
import io.temporal.client.WorkflowExecutionAlreadyStarted;
import io.temporal.client.WorkflowNotFoundException;
import io.temporal.client.WorkflowOptions;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Serves the chat page, signals its workflow and proxies its stream, all on one origin. */
final class ChatHandler implements HttpHandler {
  private static final Pattern ROUTE = Pattern.compile("/(chat/[a-z0-9-]{1,64})/(\\w+)");
  private static final int MAX_BODY_BYTES = 4096;

  private final ObjectMapper objectMapper = new ObjectMapper();
  private final HttpClient httpClient =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final WorkflowClient temporal;
  private final EpochStreamPlugin plugin;
  private final URI clusterUrl;

  ChatHandler(WorkflowClient temporal, EpochStreamPlugin plugin, URI clusterUrl) {
    this.temporal = temporal;
    this.plugin = plugin;
    this.clusterUrl = clusterUrl;
  }

  @Override
  public void handle(HttpExchange exchange) throws IOException {
    try (exchange) {
      String path = exchange.getRequestURI().getPath();
      Matcher route = ROUTE.matcher(path);
      switch (exchange.getRequestMethod() + " " + (route.matches() ? route.group(2) : path)) {
        case "GET /" ->
            sendResponse(
                exchange,
                200,
                "text/html",
                Resources.toString(Resources.getResource(ChatHandler.class, "chat.html"), UTF_8));
        case "GET events" -> proxyEvents(exchange, getStreamName(route.group(1)));
        case "POST ask", "POST stop" -> signalWorkflow(exchange, route.group(1), route.group(2));
        default ->
            sendResponse(
                exchange,
                404,
                "text/plain",
                "unknown method or path; a chat's name has 1 to 64 characters of a-z, 0-9 and -");
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void signalWorkflow(HttpExchange exchange, String workflowId, String action)
      throws IOException {
    byte[] body = exchange.getRequestBody().readNBytes(MAX_BODY_BYTES + 1);
    // A page of another origin cannot send this content type without a preflight request.
    if (body.length > MAX_BODY_BYTES
        || !"application/json".equals(exchange.getRequestHeaders().getFirst("Content-Type"))) {
      sendResponse(
          exchange,
          400,
          "text/plain",
          "the body must be application/json of at most " + MAX_BODY_BYTES + " bytes");
      return;
    }
    try {
      if (action.equals("stop")) {
        temporal.newWorkflowStub(ChatWorkflow.class, workflowId).stopAnswer();
      } else {
        JsonNode question = objectMapper.readTree(body);
        checkArgument(question.isTextual());
        askQuestion(workflowId, question.asText());
      }
      sendResponse(exchange, 202, "text/plain", "accepted");
    } catch (JsonProcessingException | IllegalArgumentException e) {
      sendResponse(exchange, 400, "text/plain", "the question must be a JSON string");
    } catch (WorkflowNotFoundException | WorkflowExecutionAlreadyStarted e) {
      sendResponse(exchange, 409, "text/plain", workflowId + " is not running");
    }
  }

  private void askQuestion(String workflowId, String question) {
    WorkflowOptions options =
        WorkflowOptions.newBuilder()
            .setWorkflowId(workflowId)
            .setTaskQueue(AgentServer.TASK_QUEUE)
            // A second execution would have another stream, which the open page does not read.
            .setWorkflowIdReusePolicy(
                WorkflowIdReusePolicy.WORKFLOW_ID_REUSE_POLICY_REJECT_DUPLICATE)
            .build();
    temporal
        .newUntypedWorkflowStub("ChatWorkflow", options)
        .signalWithStart("askQuestion", new Object[] {question}, new Object[0]);
  }

  private String getStreamName(String workflowId) {
    try {
      WorkflowExecution execution =
          temporal.newUntypedWorkflowStub(workflowId).describe().getExecution();
      return plugin.getStreamName(temporal, execution);
    } catch (WorkflowNotFoundException e) {
      // The page connects before its first question. The id selects the execution once it writes.
      return workflowId;
    }
  }

  private void proxyEvents(HttpExchange exchange, String stream)
      throws IOException, InterruptedException {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(
                clusterUrl.resolve(
                    "/v1/events?view=provisional&stream=" + URLEncoder.encode(stream, UTF_8)))
            .header("Accept", "text/event-stream");
    Optional.ofNullable(exchange.getRequestHeaders().getFirst("Last-Event-ID"))
        .ifPresent(id -> request.header("Last-Event-ID", id));
    HttpResponse<InputStream> response =
        httpClient.send(request.build(), HttpResponse.BodyHandlers.ofInputStream());
    try (InputStream events = response.body()) {
      exchange.getResponseHeaders().set("Content-Type", "text/event-stream");
      exchange.sendResponseHeaders(response.statusCode(), response.statusCode() == 204 ? -1 : 0);
      byte[] buffer = new byte[8192];
      for (int length = events.read(buffer); length >= 0; length = events.read(buffer)) {
        exchange.getResponseBody().write(buffer, 0, length);
        exchange.getResponseBody().flush();
      }
    }
  }

  private static void sendResponse(HttpExchange exchange, int status, String mediaType, String body)
      throws IOException {
    exchange.getResponseHeaders().set("Content-Type", mediaType + "; charset=utf-8");
    exchange.sendResponseHeaders(status, 0);
    exchange.getResponseBody().write(body.getBytes(UTF_8));
  }
}
