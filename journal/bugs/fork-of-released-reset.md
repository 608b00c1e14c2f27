# A fork repeated or omitted the output of runs that 0.3.0 had reset or retried

An independent model-run test found it.

**Symptom.** After the upgrade, a second reset gave `a b c b c d`, or `b c` without `a` if the first reset had followed the workflow's end.

**Cause.** Every lower run number counted as surviving, but a released worker numbered resets and retries too, and continued the stream. After the end it used a new stream with only the new commits, and the seed read only that.

**Fix.** `Ancestor` says which part of each earlier run survives. A seed reads only its own plain name, so `CommitCopier` first writes the earlier streams' survivors to a temporary side generation.

**Limit.** The commits of a failed run whose history has expired, or of one over 256 runs back, stay as the release showed them.

**Tests.** `UpgradeTest.forkOmitsWhatAResetUnderAReleaseHasDiscarded`, `secondResetOfARunOmitsItsFirstResetUnderARelease`, `forkOmitsTheRunsThatFailedUnderARelease` and `forkHasTheSurvivorsOfEveryReleasedStreamOfItsExecution`.
