# The provisional view altered a character that two attempts split

Two independent model-run tests of text streams committed 35 E2 and then 82 AC 21 in two attempts. The committed view had `5€!`.
The provisional view had two U+FFFD, and a `commit` event confirmed them. 0.2.0 has it.

**Cause.** `TextEventAligner` started each attempt without the incomplete bytes of the committed text, and discarded those bytes at the commit.

**Fix.** An attempt whose first byte is a continuation byte starts from the committed text's incomplete bytes. Its commit checks that they are still the same.
If an overlapping attempt has changed them, the response ends with `UNAVAILABLE` before the `commit`, and the resume reads the committed records.
If the character's first byte is trimmed, the response ends with `OFFSET_TRIMMED`, as in the committed view. An attempt of empty records keeps the incomplete bytes.

**Cost.** One reconnect when overlapping attempts split a character. Until then, the provisional records can have U+FFFD.

**Test.** `TextResumeTest`.
