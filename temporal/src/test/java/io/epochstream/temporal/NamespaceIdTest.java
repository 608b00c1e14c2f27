package io.epochstream.temporal;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.epochstream.testkit.cluster.TemporalDevServer;
import io.temporal.api.workflowservice.v1.DescribeNamespaceResponse;
import java.util.UUID;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;

@EnabledIf(
    value = TemporalDevServer.TEST_CONDITION,
    disabledReason = TemporalDevServer.MISSING_PROGRAM)
class NamespaceIdTest extends TemporalTestBase {
  @Test
  void idIsReadBeforeTheFirstWrite() {
    CountDownLatch described = new CountDownLatch(1);
    replaceWorker(
        createPluginBuilder().runResolver(false),
        TestInterceptors.rewriteResponses(
            DescribeNamespaceResponse.class,
            response -> {
              described.countDown();
              return response;
            }));
    worker.addScript(
        "write",
        () -> {
          awaitLatch(described);
          EpochStream.write("record");
        });

    startWorkflow(() -> TestWorker.runActivity("write"));

    assertThat(readStream()).containsExactly("record", "end:completed");
  }

  @Test
  void taskOfARecreatedNamespaceGetsItsNewId() {
    AtomicReference<String> namespaceId = new AtomicReference<>();
    replaceWorker(
        createPluginBuilder().runResolver(false),
        TestInterceptors.rewriteResponses(
            DescribeNamespaceResponse.class,
            response -> {
              var rewritten = response.toBuilder();
              rewritten.getNamespaceInfoBuilder().setId(namespaceId.get());
              return rewritten.build();
            }));
    var service = worker.getClient().getWorkflowServiceStubs();
    var lookups = new TemporalLookups();

    for (int index = 0; index < 2; index++) {
      namespaceId.set(UUID.randomUUID().toString());
      // Field 1, with 36 bytes.
      ByteString token =
          ByteString.fromHex("0a24").concat(ByteString.copyFromUtf8(namespaceId.get()));

      assertThat(lookups.getNamespaceId(service, "default", token)).isEqualTo(namespaceId.get());
    }
  }
}
