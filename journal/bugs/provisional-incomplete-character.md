# The provisional view omitted an incomplete character

**Found by** an independent model-run test of the text validation. 0.2.0 has it.

**Symptom.** One attempt committed 61 C3, and the next 62. The committed view had `a`, U+FFFD and `b`, and the provisional view `ab`.
It also omitted an attempt's leading continuation bytes if the reader was at the trim point when they were staged, but no longer at their commit.

**Cause.** At a commit, `Utf8Aligner` compared the committed incomplete bytes with the assumed ones only for an attempt that started with a
continuation byte, and never compared the trim state.

**Fix.** It compares both for every attempt with text. After a difference, the reader gets `UNAVAILABLE`, and its resume reads the committed copy.

**Cost.** One reconnect of each provisional reader at such a commit.

**Test.** `TextResumeTest`.
