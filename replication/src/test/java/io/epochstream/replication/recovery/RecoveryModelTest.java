package io.epochstream.replication.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.CharMatcher;
import io.epochstream.replication.group.Arbiter;
import io.epochstream.replication.group.Configuration;
import io.epochstream.replication.group.Membership;
import io.epochstream.replication.recovery.ModelState.Budget;
import io.epochstream.replication.recovery.RecoveryModel.Defect;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.aggregator.ArgumentsAccessor;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Checks every state of each {@link ModelScenario}, and that the same scenario exposes the wrong
 * rules in its last column. Each digit of a set of nodes is a node id. The digits of a budget are
 * the numbers of campaigns, data entries, configuration changes and restarts. Learners in
 * parentheses are not promotable at first. A budget can end in W for boot witnesses, and in one A
 * for each token of an arbiter, which can then revoke the initial suspensions.
 */
class RecoveryModelTest {
  private static final int FIRST_DEFECT_COLUMN = 10;

  @ParameterizedTest
  @CsvSource(
      textBlock =
          """
          # nodes, voters, learners, suspended, suspendable, movable, candidates, restartable,
          # erasable, budget
          3, 123,   -, -,  3,   -,  123, 123, -, 1111, MAJORITY_OF_REPLIES_SUFFICES, TERM_IS_NOT_ADOPTED, \
            LOG_IS_NOT_COPIED, UNCOMMITTED_SUSPENSION_IS_TRUSTED, SUSPENSION_STARTS_AT_COMMIT
          3, 123,   -, 3,  3,   -,  123, 123, -, 1111, SUSPENSION_ENDS_BEFORE_COMMIT
          3, 123,   -, 3,  -,   -,  123, 123, -, 2002, SUSPENDED_VOTER_CAMPAIGNS, SUSPENDED_VOTE_COUNTS
          3, 123,   -, -,  123, -,  123, 123, -, 1031
          3, 123,   -, 3,  3,   2,  -,   123, -, 0023, SUSPENSION_IS_TRUSTED_BESIDE_AN_EMPTY_DISK
          4, 123,   4, -,  -,   4,  14,  1,   -, 2011, LEARNERS_ARE_NOT_AWAITED
          4, 123, (4), -,  -,   4,  14,  1,   -, 2021, LEARNERS_ARE_NOT_AWAITED, ANY_LEARNER_IS_PROMOTED
          4, 123,   4, 3,  -,   34, 24,  1,   -, 1021
          5, 12345, -, -,  5,   -,  5,   2,   -, 1011
          3, 123,   -, -,  3,   -,  23,  -, 123,  1112, ERASED_DISKS_ARE_IGNORED, REBUILD_TRUSTS_EVERY_DISK
          4, 123,   4, -,  -,   24, -,   -, 14,   0022, ONLY_AN_ERASED_MAJORITY_WAITS, \
            REBUILD_IGNORES_LATER_MEMBERSHIPS
          3, 12,    3, -,  -,   3,  2,   -, 123,  1112, ONLY_AN_ERASED_MAJORITY_WAITS
          5, 12345, -, -,  -,   -,  -,   -,  12,  0102, ONE_ROUND_SUFFICES
          3, 123,   -, -,  -,   -,  123, 123, -, 2101W, WITNESSED_TERM_IS_IGNORED, WITNESSED_POSITION_IS_IGNORED, \
            LEADER_DOES_NOT_ADVANCE_ITS_BOUND
          3, 123,   -, -,  -,   -,  2,   -, 123, 1102W
          3, 123,   -, 3,  -,   -,  123, 123, -, 2101AA, ARBITER_IS_NOT_READ, REBUILD_TRUSTS_A_REVOCABLE_SUSPENSION
          3, 123,   -, 3,  3,   -,  3,   12,  -, 1021AA
          4, 123,   4, 3,  -,   34, -,   1,   -, 0021WAA
          """)
  void productionRulesAreSafeAndWrongRulesAreNot(ArgumentsAccessor row) {
    ModelScenario scenario = parseScenario(row);
    assertSafe(scenario);

    for (int column = FIRST_DEFECT_COLUMN; column < row.size(); column++) {
      Defect defect = row.get(column, Defect.class);
      assertThat(ModelChecker.checkModel(new RecoveryModel(scenario, defect)).counterexample())
          .as("the counterexample for %s", defect)
          .isNotNull();
    }
  }

  /** Takes minutes and several GiB of heap. Run it after a change to the rules. */
  /** The largest scenario has 24 million states, and needs a heap of 8 GB. */
  @EnabledIfSystemProperty(named = "replication.largeModels", matches = "true")
  @Timeout(value = 30, unit = TimeUnit.MINUTES)
  @ParameterizedTest
  @CsvSource(
      textBlock =
          """
          3, 123,   -, -,  3,   -,  123,   123,   -, 1122
          3, 123,   -, -,  123, -,  123,   123,   -, 2021
          4, 123,   4, 3,  3,   34, 1234,  1234,  -, 1021
          4, 123,   -, 3,  -,   34, 124,   124,   -, 1031
          5, 12345, -, 5,  5,   -,  -,     12,    -, 0012
          5, 12345, -, 45, 5,   -,  25,    1,     -, 1011
          4, 123,   4, -,  -,   24, 3,     -,     14, 1022
          4, 123, (4), -,  -,   4,  24,    1,     -, 2031
          4, 123, (4), 3,  -,   34, 24,    12,    -, 1031
          5, 12345, -, -,  -,   -,  -,     12,    -, 0102
          3, 123,   -, -,  3,   -,  2,     12,    -, 1112W
          4, 123,   4, -,  -,   34, 2,     1,     -, 1021W
          4, 123,   4, 3,  -,   34, 2,     1,     -, 1011AA
          """)
  void productionRulesAreSafeInLargerScenarios(ArgumentsAccessor row) {
    assertSafe(parseScenario(row));
  }

  private static void assertSafe(ModelScenario scenario) {
    ModelChecker.Result result = ModelChecker.checkModel(new RecoveryModel(scenario, Defect.NONE));
    System.out.printf("%d states: %s%n", result.stateCount(), scenario);
    assertThat(result.counterexample()).isNull();
  }

  private static ModelScenario parseScenario(ArgumentsAccessor row) {
    Membership membership = new Membership(parseDigits(row, 1), parseDigits(row, 2));
    List<Integer> counts = parseDigits(row, 9);
    List<Integer> promotableIds =
        row.getString(2).startsWith("(") ? List.of() : membership.learners();
    int tokenCount = CharMatcher.is('A').countIn(row.getString(9));
    Arbiter arbiter = tokenCount == 0 ? Arbiter.NONE : new Arbiter(RecoveryModel.ARBITER_ID, 1);
    return new ModelScenario(
        row.getInteger(0),
        new Configuration(membership)
            .withSuspensions(parseDigits(row, 3), arbiter)
            .withPromotableIds(promotableIds),
        parseDigits(row, 4),
        parseDigits(row, 5),
        parseDigits(row, 6),
        parseDigits(row, 7),
        parseDigits(row, 8),
        new Budget(counts.get(0), counts.get(1), counts.get(2), counts.get(3)),
        row.getString(9).contains("W"),
        tokenCount);
  }

  private static List<Integer> parseDigits(ArgumentsAccessor row, int column) {
    return row.getString(column)
        .chars()
        .filter(Character::isDigit)
        .mapToObj(digit -> digit - '0')
        .toList();
  }
}
