package io.epochstream.resolver.temporal;

import io.epochstream.testkit.cluster.TemporalDevServer;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test class a Temporal server, and each test a cluster without a resolver. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(120)
abstract class ResolverTestBase {
  @AutoClose private TemporalDevServer temporal;
  TestSystem system;

  @BeforeAll
  void startTemporal(@TempDir Path directory) throws IOException {
    temporal =
        TemporalDevServer.start(
            directory.resolve("temporal.log"),
            // The deletion of a history waits for these acknowledgements, by default for 30 s.
            "history.transferProcessorUpdateAckInterval=\"1s\"",
            "history.visibilityProcessorUpdateAckInterval=\"1s\"");
  }

  @BeforeEach
  void startSystem(@TempDir Path directory) throws IOException {
    system = new TestSystem(directory, temporal.getTarget());
  }

  void replaceSystem(Path directory, String... serverOptions) throws IOException {
    system.close();
    system = new TestSystem(directory, temporal.getTarget(), serverOptions);
  }

  @AfterEach
  void stopSystem() throws IOException {
    system.close();
  }
}
