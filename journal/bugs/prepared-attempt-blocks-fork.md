# A surviving child's prepared attempt blocked a fork, or was withdrawn too early

Independent model-run tests found both.

**Symptom.** If the worker had died in an activity's last attempt, the fork waited for that activity's timeout. If a retry existed, the resolver withdrew the attempt, and an activity reset
could then complete it without its records.

**Cause.** A seed needs its source's end, and so an outcome that Temporal did not yet have.

**Fix.** `AttemptMover` copies such an attempt, still prepared and with its writer, to the holding stream `SOURCE.held~side`, and withdraws the original. After the seed, it copies the attempt to
wherever the child continues, as a producer of its own, and supersedes it there so that no reader sees it. The history decides it as before, and the order across producers makes the child's
next task wait for that. The scan of prepared attempts finishes a move whose resolver has stopped.

**Rejected.** Failing the last attempt, which fails a workflow whose worker was only paused. Carrying the attempt in the seed would leave no gap, but changes the state machine and its rows.

**Cost.** A last attempt still delays the fork by 15 s. If it completes between its withdrawal and the end of the move, the child's next task can commit first. A stream with a plain name,
from 0.3.0 or earlier, keeps the old behavior.

**Tests.** `ForkTest`: `lastAttemptOfASurvivingChildDoesNotBlockTheFork`, `completionThatAnActivityResetMakesValidAfterAForkKeepsItsRecords` and `heldAttemptCommitsOnceWhateverBecameOfItsOriginal`.
