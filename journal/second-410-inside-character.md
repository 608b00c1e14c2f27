# A trim inside a UTF-8 character can cause a second 410

Partly open. An independent model-run test of [the refusal of a resume inside a trimmed character](trim-inside-character.md) found three cases.
Each needs a trim inside a character that is split between text records. 0.2.0 answers 200, with U+FFFD.

| Case | Cause | State |
|---|---|---|
| The refusal did not name its stream | It had no `StreamInfo` | Fixed at no cost: the 410 has `stream`, `firstOffset` and `nextOffset` |
| An event stream from the `earliestOffset` of `describe`, or of a 410 below the trim point, gets 410 | That token is the trim point, and the stream's row does not show that it is inside a character | Open |
| A reader from `-1` that reconnects before the rest of the character arrives gets 410 | An event id does not record that its reader never received the character's first byte | Open |

In both open cases, that 410 has the `earliestOffset` `-1`, from which a read succeeds. No text is altered.

**Left to try.** Neither fix was attempted, because each changes what all readers of trimmed text streams receive.

- Return `-1` as the `earliestOffset` of a trimmed text stream. Unlike a token, it is not bound to an incarnation. To return it only inside a character,
  `describe` and each refusal must read the first retained byte.
- Add a flag to the event id while a reader without an explicit offset is at the trim point, and clear `hasExplicitOffset` for such an id.
  The offset token of `live=sse` needs the same flag.

**Test.** `TextResumeTest`, with an expected failure for each open case.
