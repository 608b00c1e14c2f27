package io.epochstream.runtime.netty;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DescriptorBudgetTest {
  @ParameterizedTest
  @ValueSource(ints = {2048, 20_000, 22_400, 65_536, 1 << 20, Integer.MAX_VALUE})
  void socketsLeaveDescriptorsForAllFiles(int limit) {
    DescriptorBudget budget = new DescriptorBudget(limit);

    assertThat(limit - budget.getMaxSocketCount() - budget.getMaxIndexFileCount())
        .isGreaterThanOrEqualTo(450);
    assertThat(budget.getMaxHttpSocketCount()).isLessThan(budget.getMaxSocketCount());
  }

  @Test
  void limitOf20000Holds19000HttpSockets() {
    assertThat(new DescriptorBudget(20_000).getMaxHttpSocketCount()).isGreaterThan(19_000);
  }
}
