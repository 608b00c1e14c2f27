package io.epochstream.resolver.temporal;

import static io.epochstream.resolver.temporal.TestSystem.FAST_SCANS;
import static io.epochstream.resolver.temporal.TestSystem.WITHOUT_SCANS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.util.Durations;
import io.epochstream.client.StreamAdmin;
import io.epochstream.resolver.Resolver;
import io.epochstream.resolver.temporal.ScriptedWorkflow.Point;
import io.epochstream.testkit.cluster.TemporalDevServer;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;

/** Tests the workflows that run while the cluster returns to a backup. */
@EnabledIf(
    value = TemporalDevServer.TEST_CONDITION,
    disabledReason = TemporalDevServer.MISSING_PROGRAM)
class RestoreTest extends ResolverTestBase {
  @Test
  void resetsAndRetriesKeepTheGap() throws IOException {
    ScriptedWorkflow reset = system.startWorkflow();
    ScriptedWorkflow resetEarlier = system.startWorkflow();
    ScriptedWorkflow retried =
        system
            .createWorkflow()
            .start(
                request ->
                    request.getRetryPolicyBuilder().setInitialInterval(Durations.fromMillis(10)));
    reset.write("a");
    Point beforeBackup = reset.write("b");
    resetEarlier.write("a");
    Point lostReset = resetEarlier.write("discarded");
    retried.write("a");
    system.takeBackup();
    try (Resolver unused = system.startResolver(WITHOUT_SCANS)) {
      reset.write("lost");
      resetEarlier.reset(lostReset);
      resetEarlier.write("lost");
      retried.write("lost");
    }
    system.restoreBackup();
    system.startResolver(WITHOUT_SCANS);

    reset.reset(reset.write("c", "discarded"));
    reset.write("d");
    checkStreams(reset, List.of("a", "b"), List.of("c", "d"));
    reset.reset(beforeBackup);
    reset.write("e");
    checkStreams(reset, List.of("a"), List.of("e"));

    resetEarlier.write("b");
    assertThat(system.readToEnd(resetEarlier.getStreamName())).containsExactly("a", "data-lost");
    assertThat(system.readConversation(resetEarlier.getPlainName()))
        .containsExactly("a", "data-lost", "data-lost", "b");

    retried.write("b");
    retried.continueAsNew();
    retried.write("failed");
    retried.fail();
    retried.write("c");
    checkStreams(retried, List.of("a"), List.of("b", "c"));
  }

  @Test
  void continuationsAreOrderedEndedAndSurviveTheirPredecessor() throws IOException {
    ScriptedWorkflow silent = system.startWorkflow();
    ScriptedWorkflow prepared = system.startWorkflow();
    ScriptedWorkflow deleted = system.startWorkflow();
    silent.write("a");
    prepared.startActivity().write("a").prepare().complete();
    deleted.write("a");
    system.takeBackup();
    system.restoreBackup();
    try (Resolver unused = system.startResolver(WITHOUT_SCANS)) {
      prepared.write("b");
      assertThat(system.readConversation(prepared.getPlainName()))
          .containsExactly("data-lost", "a", "data-lost", "b");

      Point point = deleted.write("b", "discarded");
      StreamAdmin admin = system.client.getAdmin();
      admin.deleteStream(deleted.getStreamName(), StreamAdmin.ANY_INCARNATION).join();
      deleted.reset(point);
      deleted.write("c");
      assertThat(system.readTexts(deleted.getPlainName())).containsExactly("b", "c");
    }

    system.startResolver(FAST_SCANS);
    silent.complete();
    String continuation = system.describeStream(silent.getStreamName()).next();
    assertThat(system.readToEnd(continuation)).containsExactly("completed");
    assertThat(system.readToEnd(silent.getPlainName())).containsExactly("a", "data-lost");
  }

  private void checkStreams(ScriptedWorkflow workflow, List<String> before, List<String> after) {
    String stream = workflow.getStreamName();
    assertThat(system.readTexts(stream)).isEqualTo(before);
    assertThat(system.describeStream(stream).endReason()).isEqualTo("data-lost");
    assertThat(system.readTexts(system.describeStream(stream).next())).isEqualTo(after);
    assertThat(system.readTexts(workflow.getPlainName())).isEqualTo(after);
    List<String> conversation = system.readConversation(workflow.getPlainName());
    int gapIndex = conversation.indexOf("data-lost");
    assertThat(conversation.subList(0, gapIndex)).isEqualTo(before);
    assertThat(conversation.subList(gapIndex + 1, conversation.size())).isEqualTo(after);
  }
}
