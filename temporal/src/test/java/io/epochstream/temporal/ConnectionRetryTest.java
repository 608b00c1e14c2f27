package io.epochstream.temporal;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochstream.testkit.cluster.TemporalDevServer;
import io.grpc.Metadata;
import io.grpc.Status;
import io.temporal.serviceclient.WorkflowServiceStubs;
import io.temporal.serviceclient.WorkflowServiceStubsOptions;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;

/** The application retries {@code newConnectedServiceStubs} with the same plugin. */
@EnabledIf(
    value = TemporalDevServer.TEST_CONDITION,
    disabledReason = TemporalDevServer.MISSING_PROGRAM)
class ConnectionRetryTest extends TemporalTestBase {
  @Test
  void pluginIsReusableAfterFailedConnection() throws Exception {
    var rejectsCalls = new AtomicBoolean(true);
    try (var plugin = createPluginBuilder().build()) {
      var options =
          WorkflowServiceStubsOptions.newBuilder()
              .setTarget(servers.getTemporalTarget())
              .setPlugins(plugin)
              .addGrpcMetadataProvider(
                  () -> {
                    if (rejectsCalls.get()) {
                      throw Status.PERMISSION_DENIED
                          .withDescription("injected failure")
                          .asRuntimeException();
                    }
                    return new Metadata();
                  })
              .build();
      assertThatThrownBy(() -> checkConnection(options)).hasMessageContaining("injected failure");
      rejectsCalls.set(false);

      assertThatCode(() -> checkConnection(options)).doesNotThrowAnyException();
    }
  }

  private static void checkConnection(WorkflowServiceStubsOptions options) {
    WorkflowServiceStubs.newConnectedServiceStubs(options, Duration.ofSeconds(30)).shutdownNow();
  }
}
