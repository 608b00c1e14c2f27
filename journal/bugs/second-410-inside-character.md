# A trim inside a UTF-8 character can cause a second 410

Partly open. An independent model-run test of [the refusal of a resume inside a trimmed character](trim-inside-character.md) found three cases.
Each needs a trim inside a character that is split between text records. 0.2.0 answers 200, with U+FFFD.

| Case | Cause | State |
|---|---|---|
| The refusal did not name its stream | It had no `StreamInfo` | Fixed at no cost: the 410 has `stream`, `firstOffset` and `nextOffset` |
| An event stream from the `earliestOffset` of `describe`, or of a 410 below the trim point, gets 410 | That token is the trim point, and the stream's row does not show that it is inside a character | Open |
| A reader from `-1` that reconnects before the rest of the character arrives gets 410 | An event id does not record that its reader never received the character's first byte | Fixed for `/v1/events`: such an id has the suffix `_` until the reader receives text. Open for `live=sse`, which resumes from a token |

In both open cases, that 410 has the `earliestOffset` `-1`, from which a read succeeds. No text is altered.

**Why they are open.** The token of the trim point is also the position of a `live=sse` reader that still lacks the character, so a 200 would be a silent gap for it.
These alternatives were considered and not implemented:

- A flag in the token breaks its documented format, `<16 digits>_<16 digits>`, from which programs compute offsets.
- `-1` as the `earliestOffset` of every trimmed text stream breaks that format too, and is not bound to an incarnation.
- To return `-1` only inside a character, `describe`, each listed stream and each refusal must read the first retained byte, which may not be written yet.

**Test.** `TextResumeTest`, with an expected failure for the token.
