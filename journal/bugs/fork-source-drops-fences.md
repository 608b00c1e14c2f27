# A fork of a deleted or plain stream admitted a child's zombie

An independent model-run test found it on real processes.

**Symptom.** A fenced attempt, or a replay of a committed task, was redirected to the fork and committed again.

**Cause.** The tombstone of an ended generation, and a superseded stream under a plain name, dropped the fences that `OpenRouter` checks before a redirect.

**Fix.** From feature level 3, both keep their children's rows. A stream under a plain name that had ended before its supersede has only its last outcomes, which now fence their tasks. An abort for a discarded child of an ended fork goes to its side generation.

**Wrong at first.** An abort on a superseded side generation was forwarded to itself without end. `RandomizedGenerationTest` found that.

**Cost.** The rows stay until the tombstone's purge.

**Tests.** `GenerationTest.zombieOfAChildStaysFencedAfterAForkOfADeletedOrPlainStream` and `abortFencesTheSideGenerationOfAnEndedFork`.
