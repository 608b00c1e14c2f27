package io.epochstream.temporal;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import io.epochstream.testkit.cluster.TemporalDevServer;
import io.temporal.api.workflowservice.v1.GetWorkflowExecutionHistoryRequest;
import io.temporal.client.WorkflowStub;
import io.temporal.workflow.Workflow;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;

@EnabledIf(
    value = TemporalDevServer.TEST_CONDITION,
    disabledReason = TemporalDevServer.MISSING_PROGRAM)
class TemporalCallCountTest extends TemporalTestBase {
  @Test
  void workerAddsOneCallPerProcessAndALookupReadsOneEvent() {
    Multiset<String> requests = ConcurrentHashMultiset.create();
    replaceWorker(
        createPluginBuilder().runResolver(false),
        TestInterceptors.rewriteRequests(
            Object.class,
            request -> {
              // Omits the SDK's reads for a result and after an eviction.
              if (!(request instanceof GetWorkflowExecutionHistoryRequest read)
                  || (read.getSkipArchival() && !read.getWaitNewEvent())) {
                requests.add(request.getClass().getSimpleName());
              }
              return request;
            }));
    worker.addScript("write", () -> EpochStream.write("record"));
    worker.addScript("activity", () -> TestWorker.runActivity("write"));
    worker.addScript(
        "main",
        () -> {
          for (int index = 0; index < 5; index++) {
            TestWorker.runActivity("write");
            TestWorker.runChild("activity");
          }
          Workflow.continueAsNew("write");
        });
    worker.start();
    requests.clear();

    WorkflowStub workflow = null;
    for (int index = 0; index < 3; index++) {
      workflow = submitWorkflow(options -> options);
      workflow.getResult(Void.class);
      assertThat(readStream()).hasSize(12).endsWith("end:completed");
    }

    requests.removeIf(name -> name.matches("(Poll|Respond|Start|GetSystem|RecordWorker).*"));
    assertThat(requests).containsExactly("DescribeNamespaceRequest");
    worker.getStreamName(workflow.getExecution());
    assertThat(requests.count("GetWorkflowExecutionHistoryRequest")).isOne();
    assertThat(requests.count("DescribeWorkflowExecutionRequest")).isZero();
  }
}
