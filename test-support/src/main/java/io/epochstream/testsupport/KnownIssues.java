package io.epochstream.testsupport;

/** Marks the assertion that shows an open bug of docs/known-issues.md, or a documented limit. */
public final class KnownIssues {
  private KnownIssues() {}

  /** An assertion of the promised behavior. */
  @FunctionalInterface
  public interface Assertion {
    void check() throws Exception;
  }

  /**
   * Requires {@code assertion} to throw an {@link AssertionError}. Any other exception propagates.
   * Keep the test's setup outside {@code assertion}, so that a broken setup fails the test.
   *
   * @param issueTitle the bug's title in that list
   */
  public static void expectFailure(String issueTitle, Assertion assertion) throws Exception {
    try {
      assertion.check();
    } catch (AssertionError expected) {
      return;
    }
    throw new AssertionError(
        "The known issue \""
            + issueTitle
            + "\" did not occur. If it is fixed, unwrap the assertion and remove its list entry.");
  }
}
