package io.epochstream.resolver.temporal;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.util.Durations;
import io.epochstream.server.node.LoopbackPorts;
import io.temporal.testserver.TestServer;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The SDK's test server has no listing, no reverse history and no task ids. */
@Timeout(120)
class InMemoryServerTest {
  @Test
  void resolverDeliversOutcomesSeedsAndEndMarkers(@TempDir Path directory) throws IOException {
    int port = LoopbackPorts.reserveFreePort();
    try (var server = TestServer.createPortBoundServer(port, /* lockTimeSkipping= */ true);
        TestSystem system = new TestSystem(directory, "127.0.0.1:" + port)) {
      system.startResolver(TestSystem.FAST_SCANS);
      ScriptedWorkflow workflow =
          system
              .createWorkflow()
              .start(
                  options ->
                      options
                          .getRetryPolicyBuilder()
                          .setInitialInterval(Durations.fromMillis(10))
                          .setBackoffCoefficient(1));
      String stream = workflow.getStreamName();
      workflow.write("failed");
      workflow.fail();
      workflow.startActivity().write("lost commit").prepare().complete();
      workflow.continueAsNew();
      workflow.write("last");
      workflow.terminate();

      assertThat(system.readToEnd(stream)).containsExactly("lost commit", "last", "terminated");
    }
  }
}
