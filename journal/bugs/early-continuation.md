# Valid text was refused before its preceding attempt opened

**Found by** an independent model-run test of the text validation. 0.2.0 does not have it.

**Symptom.** An append that started with a continuation byte got `INVALID_REQUEST`, although the text would have been valid once committed.
Either a character spanned three attempts and the third appended before the second opened, or an attempt appended an empty record before
the attempt that it continued had opened. A closing `prepare` inside a character was refused too, although another prepared attempt can complete it.

**Cause.** `TextValidator` assumed that the only undecided attempt commits next. Another attempt can open, prepare and commit at any time before that.

**Fix.** An attempt's records are validated only against each other. This undoes [the check of an attempt's first bytes](continuation-between-attempts.md)
and that of a closing `prepare`. A check of the first bytes at `prepare` would have the same fault, and a `commit` cannot be refused.

**Cost.** As in 0.2.0, an attempt can store stray continuation bytes at its start, or close the stream inside a character.
Event streams send U+FFFD for the former and omit the latter. Plain streams are checked as before.

**Test.** `AttemptTextTest`, where the cost has expected failures.
