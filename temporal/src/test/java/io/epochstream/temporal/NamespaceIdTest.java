package io.epochstream.temporal;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.testkit.cluster.TemporalDevServer;
import io.temporal.api.workflowservice.v1.DescribeNamespaceResponse;
import io.temporal.client.WorkflowStub;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;

@EnabledIf(
    value = TemporalDevServer.TEST_CONDITION,
    disabledReason = TemporalDevServer.MISSING_PROGRAM)
class NamespaceIdTest extends TemporalTestBase {
  /** Creating a namespace again takes longer. */
  private static final long RECREATION_MS = 1100;

  @Test
  void runOfARecreatedNamespaceStoresItsNewId() throws InterruptedException {
    AtomicReference<String> namespaceId = new AtomicReference<>("deleted");
    replaceWorker(
        createPluginBuilder().runResolver(false),
        TestInterceptors.rewriteResponses(
            DescribeNamespaceResponse.class,
            response -> {
              var rewritten = response.toBuilder();
              rewritten.getNamespaceInfoBuilder().setId(namespaceId.get());
              return rewritten.build();
            }));
    startWorkflow(() -> EpochStream.write("record")).getResult(Void.class);
    namespaceId.set("recreated");
    Thread.sleep(RECREATION_MS);

    WorkflowStub workflow = submitWorkflow(options -> options);
    workflow.getResult(Void.class);

    String stream = worker.getStreamName(workflow.getExecution());
    assertThat(client.getAdmin().describeStream(stream).join().reference())
        .startsWith("temporal2/recreated/");
  }
}
