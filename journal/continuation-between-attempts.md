# An attempt could follow an incomplete character with any continuation bytes

An independent model-run test of text streams committed `a` C3, and then A9 A9 A9 `b`. The second attempt committed, and event streams had two U+FFFD. 0.2.0 has it.

**Cause.** `TextValidator` ignored every incomplete committed character, so that it [could not block later attempts](text-split-characters.md).

**Fix.** The committed character applies if the attempt's first byte, after any empty records, is a continuation byte. Text that is valid by itself never starts with one.
The boundary is still unchecked while another attempt is undecided.

**Cost.** After an incomplete committed character, each replica copies the next attempt's first append once more.

**Test.** `AttemptTextTest`.
