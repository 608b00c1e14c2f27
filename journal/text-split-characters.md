# ISO-8859-1 text passed as a split UTF-8 character

An independent model-run review of [the text check](text-charset.md) appended `café` and ` fermé` in ISO-8859-1 to a `text/plain` stream.
Both were accepted, and `/v1/events` altered both.

**Cause.** A final 0xE9 is a valid start of a split character, and each record was checked alone.

**Fix.** The leader checks each record against the four bytes before it, and refuses a close inside a character.

| Preceding bytes | Source |
| --- | --- |
| In the same request | The request |
| Of a plain stream | The stream's row. A row of an earlier release has none, nor has [its replayed log](replayed-latin-1-text.md), so one boundary is unchecked |
| Of an attempt | The leader's speculative state. The fast path applies appends without their bytes, so no row has them |

The check precedes the log, so stored entries apply as before. A resend is not compared with the tail, which already contains it.

**Cost.** Four bytes in the row of a text stream. After a final 0xE9, a plain stream refuses other text and a close without a reason, until the character is completed.

**Open.** Stored text is not repaired, because its charset is unknown. The boundary between two attempts is unchecked, because their commit order is
unknown when they append, and a commit cannot be refused. So is the first boundary of an attempt after a change of leader, and a `Close` command must always succeed.

**Tests.** `TextValidatorTest` and `AttemptTextTest`. `AttemptTextTest` and `TextResumeTest` have the expected failures.
