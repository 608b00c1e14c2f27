package io.epochstream.replication.recovery;

import static org.assertj.core.api.Assertions.assertThat;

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
 * parentheses are not promotable at first.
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
    return new ModelScenario(
        row.getInteger(0),
        new Configuration(membership, parseDigits(row, 3)).withPromotableIds(promotableIds),
        parseDigits(row, 4),
        parseDigits(row, 5),
        parseDigits(row, 6),
        parseDigits(row, 7),
        parseDigits(row, 8),
        new Budget(counts.get(0), counts.get(1), counts.get(2), counts.get(3)));
  }

  private static List<Integer> parseDigits(ArgumentsAccessor row, int column) {
    return row.getString(column)
        .chars()
        .filter(Character::isDigit)
        .mapToObj(digit -> digit - '0')
        .toList();
  }
}
