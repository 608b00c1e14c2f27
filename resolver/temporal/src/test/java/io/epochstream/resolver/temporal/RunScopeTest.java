package io.epochstream.resolver.temporal;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.resolver.temporal.format.RunScope;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RunScopeTest {
  @Test
  void headerOfARetryNamesItsExecution() {
    var start =
        new RunScope.RunStart("workflow", "run", "run", "failed", false, 1, "first", 3, Map.of());
    var header = RunScope.computeForRun(start, false).toActivityHeader(false);
    RunScope scope =
        RunScope.computeForActivity("workflow", "run", Map.of(RunScope.HEADER_NAME, header));
    assertThat(scope.firstRunId()).isEqualTo("first");
    assertThat(scope.retried()).isTrue();
  }
}
