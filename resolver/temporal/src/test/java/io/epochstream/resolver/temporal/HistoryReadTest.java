package io.epochstream.resolver.temporal;

import static io.epochstream.resolver.temporal.TestSystem.WITHOUT_SCANS;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.resolver.temporal.ScriptedWorkflow.Point;
import io.epochstream.testkit.cluster.TemporalDevServer;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ForwardingClientCall;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.temporal.api.workflowservice.v1.GetWorkflowExecutionHistoryRequest;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;

@EnabledIf(
    value = TemporalDevServer.TEST_CONDITION,
    disabledReason = TemporalDevServer.MISSING_PROGRAM)
class HistoryReadTest extends ResolverTestBase {
  @Test
  void seedContinuesItsHistoryReadAfterEachFailure() {
    ScriptedWorkflow workflow = system.startWorkflow();
    Point point = workflow.write("a", "b", "c", "d", "discarded");
    workflow.reset(point);
    AtomicInteger laterPageCount = new AtomicInteger();
    system.startResolver(
        WITHOUT_SCANS,
        interceptReads(
            request -> {
              // No call gets two later pages, so a read that starts again never finishes.
              if (!request.getNextPageToken().isEmpty()
                  && laterPageCount.incrementAndGet() % 2 == 0) {
                throw Status.PERMISSION_DENIED.asRuntimeException();
              }
              return request.toBuilder().setMaximumPageSize(4).build();
            }));

    workflow.write("again");

    assertThat(laterPageCount).hasValueGreaterThan(4);
    assertThat(system.readTexts(workflow.getPlainName()))
        .containsExactly("a", "b", "c", "d", "again");
  }

  @Test
  void seedSkipsTheArchiveAndNeedsNoExpiredHistory() {
    ScriptedWorkflow workflow = system.startWorkflow();
    String firstRunId = workflow.write("run 0").runId();
    workflow.continueAsNew();
    Point point = workflow.write("kept", "discarded");
    workflow.reset(point);
    workflow.deleteHistory(firstRunId);
    workflow.deleteHistory(point.runId());
    List<GetWorkflowExecutionHistoryRequest> requests = new CopyOnWriteArrayList<>();
    system.startResolver(
        WITHOUT_SCANS,
        interceptReads(
            request -> {
              requests.add(request);
              return request;
            }));

    workflow.write("again");

    assertThat(system.readTexts(workflow.getPlainName())).containsExactly("run 0", "kept", "again");
    assertThat(requests).isNotEmpty().allMatch(GetWorkflowExecutionHistoryRequest::getSkipArchival);
  }

  private static ClientInterceptor interceptReads(
      UnaryOperator<GetWorkflowExecutionHistoryRequest> modifier) {
    return new ClientInterceptor() {
      @Override
      public <T, R> ClientCall<T, R> interceptCall(
          MethodDescriptor<T, R> method, CallOptions options, Channel next) {
        return new ForwardingClientCall.SimpleForwardingClientCall<>(
            next.newCall(method, options)) {
          @Override
          @SuppressWarnings("unchecked") // The modifier keeps the message's type.
          public void sendMessage(T message) {
            super.sendMessage(
                message instanceof GetWorkflowExecutionHistoryRequest request
                    ? (T) modifier.apply(request)
                    : message);
          }
        };
      }
    };
  }
}
