# ISO-8859-1 text passed as a split UTF-8 character

An independent model-run review of [the text check](text-charset.md) appended `café` and ` fermé` in ISO-8859-1 to a `text/plain` stream.
Both were accepted, and `/v1/events` altered both.

**Cause.** A final 0xE9 is a valid start of a split character, and each record was checked alone.

**Fix.** The leader checks each record against the four bytes before it, and refuses a plain close inside a character.

| Preceding bytes | Source |
| --- | --- |
| In the same request | The request |
| Of a plain stream | The stream's row. A row of an earlier release has none, nor has [its replayed log](replayed-latin-1-text.md), so one boundary is unchecked |
| Of an attempt | The attempt's row. At first only the leader's memory had them, so a new leader accepted any text |
| Of an attempt's first record | None. The stream's row was used at first, which [refused valid text](early-continuation.md) |

The check precedes the log, so stored entries apply as before. A resend is not compared with the tail, which already contains it.

**Cost.** Four bytes in the row of a text stream. After a final 0xE9, a plain stream refuses other text, and a close without a reason,
until the character is completed. An undecided attempt takes one to five bytes more, and each replica unpacks the appends of a text stream.

**Undone.** For a while, a later attempt had to complete a committed incomplete character. An independent model-run test of that fix showed that this blocked
the workflow for good, where 0.2.0 continued: an HTTP attempt sends strings, and cannot complete one. That boundary is now unchecked, and an attempt may close the stream there.

**Open.** Stored text is not repaired, because its charset is unknown. The boundary between two attempts is unchecked, because their outcomes and order are
unknown when they append, and a commit cannot be refused. Refusing every `prepare` inside a character would cover it, but would break programs that split one between
attempts. A `Close` command must always succeed.

**Tests.** `TextValidatorTest` and `AttemptTextTest`. `AttemptTextTest` and `TextResumeTest` have the expected failures.
