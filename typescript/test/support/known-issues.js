/**
 * Marks the assertion that shows an open bug of docs/known-issues.md, and requires it to throw an AssertionError.
 * Any other error propagates. Keep the test's setup outside `assertion`, so that a broken setup fails the test.
 *
 * @param {string} issueTitle The bug's title in that list.
 * @param {RegExp} messagePattern Matches the error's message.
 * @param {() => unknown} assertion An assertion of the promised behavior.
 */
export async function expectFailure(issueTitle, messagePattern, assertion) {
  try {
    await assertion();
  } catch (error) {
    if (error?.name === "AssertionError" && messagePattern.test(error.message)) return;
    throw error;
  }
  throw new Error(
    `The known issue "${issueTitle}" did not occur. If it is fixed, unwrap the assertion and remove its list entry.`,
  );
}
