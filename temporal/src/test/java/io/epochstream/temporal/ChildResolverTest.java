package io.epochstream.temporal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.epochstream.client.Outcome;
import io.epochstream.protocol.AttemptInfo;
import io.epochstream.protocol.StreamNames;
import io.epochstream.resolver.Resolver;
import io.epochstream.resolver.temporal.TemporalResolverSource;
import io.epochstream.resolver.temporal.format.WorkflowStreamNames;
import io.epochstream.testkit.cluster.TemporalDevServer;
import io.temporal.api.common.v1.WorkflowExecution;
import io.temporal.client.WorkflowStub;
import io.temporal.workflow.ChildWorkflowOptions;
import io.temporal.workflow.Workflow;
import java.time.Duration;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.api.parallel.ResourceLock;

/** The resolver's treatment of a child, whose attempts are in the stream of its root. */
@EnabledIf(
    value = TemporalDevServer.TEST_CONDITION,
    disabledReason = TemporalDevServer.MISSING_PROGRAM)
@Isolated
class ChildResolverTest extends TemporalTestBase {
  private final String childId = workflowId + "/child";

  private String addPrefix(String id) {
    return (id.equals(workflowId) ? "chats/" : "jobs/") + id;
  }

  @Test
  @ResourceLock(RESOLVER_LOCK)
  void resolverCommitsAChildsAttemptUnderANamerWithTwoPrefixes() {
    replaceWorker(
        createPluginBuilder().streamNamer(this::addPrefix).runResolver(false),
        TestInterceptors.dropActivityCompletionResponses());
    worker.addScript("activity", () -> EpochStream.write("answer"));
    worker.addScript(
        "child",
        () -> {
          TestWorker.runActivity("activity");
          Workflow.await(() -> false);
        });
    startWorkflow(this::runChild);
    String stream = addPrefix(workflowId);
    AttemptInfo attempt =
        await()
            .atMost(Duration.ofMinutes(1))
            .until(() -> findPreparedAttempt(stream), Optional::isPresent)
            .orElseThrow();
    TemporalResolverSource source = createSource(this::addPrefix);
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> source.getOutcome(attempt) == Outcome.COMPLETED);
    Outcome foreignOutcome = createSource(id -> "other/" + id).getOutcome(attempt);

    Resolver.start(client, TestWorker.FAST_RESOLVER, source);

    await()
        .atMost(Duration.ofSeconds(45))
        .untilAsserted(
            () -> assertThat(client.getAdmin().describeStream(stream).join().nextOffset()).isOne());
    assertThat(foreignOutcome).isEqualTo(Outcome.UNKNOWN);
  }

  @Test
  void resolverOwnsATruncatedNameUnderANamerWithTwoPrefixes() {
    String longId = "chat" + "x".repeat(2000);
    var source = createSource(id -> (id.startsWith("chat") ? "chats/" : "jobs/") + id);
    String stream =
        StreamNames.pinGeneration(WorkflowStreamNames.toPlainName("chats/" + longId), "run");
    assertThat(source.mayOwnStream(stream, "temporal3//default/shared/run/" + longId)).isTrue();
  }

  @Test
  void readerOfAChildsIdDoesNotChangeItsStreamName() {
    worker.addScript("child", () -> EpochStream.write("answer"));
    WorkflowStub workflow = startWorkflow(this::runChild);
    workflow.getResult(Void.class);

    createSource(id -> id).createStreamIfEnded(childId);

    assertThat(readStream(childId)).containsExactly("end:completed");
    assertThat(worker.getStreamName(WorkflowExecution.newBuilder().setWorkflowId(childId).build()))
        .isEqualTo(worker.getStreamName(workflow.getExecution()));
  }

  private void runChild() {
    Workflow.newChildWorkflowStub(
            TestWorker.ScriptedWorkflow.class,
            ChildWorkflowOptions.newBuilder().setWorkflowId(childId).build())
        .runScript("child");
  }

  private TemporalResolverSource createSource(UnaryOperator<String> namer) {
    return createResolverSource(worker, namer);
  }

  private Optional<AttemptInfo> findPreparedAttempt(String stream) {
    return listAttempts(stream).stream().filter(AttemptInfo::prepared).findFirst();
  }
}
