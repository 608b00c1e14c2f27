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
   * Requires {@code assertion} to throw the {@link AssertionError} of the issue. Any other
   * exception propagates. Keep the test's setup outside {@code assertion}, so that a broken setup
   * fails the test.
   *
   * @param issueTitle the bug's title in that list
   * @param messagePart a part of the error's message, with one space for each run of whitespace
   */
  public static void expectFailure(String issueTitle, String messagePart, Assertion assertion)
      throws Exception {
    try {
      assertion.check();
    } catch (AssertionError error) {
      if (String.valueOf(error.getMessage()).replaceAll("\\s+", " ").contains(messagePart)) {
        return;
      }
      throw error;
    }
    throw new AssertionError(
        "The known issue \""
            + issueTitle
            + "\" did not occur. If it is fixed, unwrap the assertion and remove its list entry.");
  }
}
