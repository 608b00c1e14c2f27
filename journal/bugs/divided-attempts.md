# The parts of a fork's attempt were treated as attempts

An independent model-run test found it on real processes.

**Symptom.** A size policy cut a fork's last attempt in half. `lastAttempts` counted a divided plain append several times, and equal attempts of a conversation's generations once.

**Cause.** A seed copies an attempt as one commit per page. `TrimPoints` did not join them, and `StartLocator` guessed from fields that different generations can share.

**Fix.** `CommitInfo.isSameAttempt` is the one rule. `TrimPoints` follows an attempt across extents, a seed copies a plain append whole, and a conversation's listing has an empty range between two segments, which clients of 0.4.0 understand too.

**Cost.** A size policy may fetch more blocks of an offloaded fork. A plain append that an earlier release has divided stays divided.

**Tests.** `RandomizedExecutionTest`, `RetentionPolicyTest.sizeKeepsOrTrimsAllPartsOfAForkedAttempt` and `GenerationTest.conversationSeparatesEqualAttemptsOfTwoGenerations`.
