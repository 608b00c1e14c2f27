# An attempt could follow an incomplete character with any continuation bytes

An independent model-run test of text streams committed `a` C3, and then A9 A9 A9 `b`. The second attempt committed, and event streams had two U+FFFD. 0.2.0 has it.

**Cause.** `TextValidator` ignored every incomplete committed character, so that it [could not block later attempts](text-split-characters.md).

**Tried.** The committed character applied if the attempt's first byte, after any empty records, is a continuation byte. Text that is valid by itself never starts with one.

**Undone.** That check [refused valid text](early-continuation.md): even these bytes are valid if another attempt commits A9 F1 first. The bug is open.

**Test.** `AttemptTextTest.strayContinuationBytesDoNotCommit`, an expected failure.
