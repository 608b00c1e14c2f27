package io.epochstream.temporal;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.testkit.cluster.TemporalDevServer;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.client.WorkflowClientOptions;
import io.temporal.common.SimplePlugin;
import io.temporal.common.interceptors.WorkerInterceptorBase;
import io.temporal.common.interceptors.WorkflowInboundCallsInterceptor;
import io.temporal.common.interceptors.WorkflowInboundCallsInterceptorBase;
import io.temporal.common.interceptors.WorkflowOutboundCallsInterceptor;
import io.temporal.common.interceptors.WorkflowOutboundCallsInterceptorBase;
import io.temporal.workflow.Workflow;
import java.util.Map;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;

/** A workflow interceptor adds a command to each {@code Workflow.await}. */
@EnabledIf(
    value = TemporalDevServer.TEST_CONDITION,
    disabledReason = TemporalDevServer.MISSING_PROGRAM)
class AwaitInterceptorTest extends TemporalTestBase {
  @Test
  void writeAddsNoHistoryEvent() throws Exception {
    var plugin =
        SimplePlugin.newBuilder("later").addWorkerInterceptors(new MemoInterceptor()).build();
    var clientOptions = WorkflowClientOptions.newBuilder().setPlugins(plugin).build();
    worker.close();
    worker =
        new TestWorker(
            servers.getTemporalTarget(), createPluginBuilder().build(), workflowId, clientOptions);

    startWorkflow(() -> EpochStream.write("workflow"));
    assertThat(readStream()).containsExactly("workflow", "end:completed");
    var events = worker.getClient().fetchHistory(workflowId).getEvents();

    assertThat(events).noneMatch(HistoryEvent::hasWorkflowPropertiesModifiedEventAttributes);
  }

  private static final class MemoInterceptor extends WorkerInterceptorBase {
    @Override
    public WorkflowInboundCallsInterceptor interceptWorkflow(WorkflowInboundCallsInterceptor next) {
      return new WorkflowInboundCallsInterceptorBase(next) {
        @Override
        public void init(WorkflowOutboundCallsInterceptor outbound) {
          super.init(
              new WorkflowOutboundCallsInterceptorBase(outbound) {
                @Override
                public void await(String reason, Supplier<Boolean> condition) {
                  Workflow.upsertMemo(Map.of("state", "waiting"));
                  super.await(reason, condition);
                }
              });
        }
      };
    }
  }
}
