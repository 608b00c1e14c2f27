package io.epochstream.temporal;

import static com.google.common.base.Preconditions.checkArgument;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.epochstream.testkit.cluster.TemporalDevServer;
import io.temporal.workflow.Workflow;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;

/** The {@code streamNamer} rejects the generated id of a child that writes to its root's stream. */
@EnabledIf(
    value = TemporalDevServer.TEST_CONDITION,
    disabledReason = TemporalDevServer.MISSING_PROGRAM)
class ChildLookupTest extends TemporalTestBase {
  @Test
  void childWritesWithoutAStreamNameOfItsOwn() throws Exception {
    replaceWorker(
        createPluginBuilder()
            .streamNamer(
                id -> {
                  checkArgument(id.startsWith("test/"), "id must start with test/: %s", id);
                  return id;
                }));
    var writeFailure = new CompletableFuture<Throwable>();
    worker.addScript("child", () -> TestWorker.runActivity("activity"));
    worker.addScript(
        "activity",
        () -> writeFailure.complete(catchThrowable(() -> EpochStream.write("activity"))));

    var workflow =
        startWorkflow(
            () -> {
              TestWorker.runChild("child");
              Workflow.await(() -> false);
            });
    Throwable failure = writeFailure.get();
    workflow.terminate("the test has finished");

    assertThat(failure).isNull();
  }
}
