# ISO-8859-1 text passed as a split UTF-8 character

An independent model-run review of [the text check](text-charset.md) appended `café` and ` fermé` in ISO-8859-1 to a `text/plain` stream.
Both were accepted, and `/v1/events` altered both.

**Cause.** A final 0xE9 is a valid start of a split character, and each record was checked alone.

**Fix.** The leader checks each record against the four bytes before it, and refuses a close inside a character.

| Preceding bytes | Source |
| --- | --- |
| In the same request | The request |
| Of a plain stream | The stream's row. A row of an earlier release has none, nor has [its replayed log](replayed-latin-1-text.md), so one boundary is unchecked |
| Of an attempt | The attempt's row. At first only the leader's memory had them, so a new leader accepted any text |
| Of an attempt's first record | The stream's row, which each commit updates, if no other attempt is undecided |

The check precedes the log, so stored entries apply as before. A resend is not compared with the tail, which already contains it.

**Cost.** Four bytes in the row of a text stream. After a final 0xE9, a stream refuses other text until the character is completed, also from later attempts. A plain stream
also refuses a close without a reason. An undecided attempt takes one to five bytes more, and each replica unpacks the appends of a text stream.

**Open.** Stored text is not repaired, because its charset is unknown. The boundary between two overlapping attempts is unchecked, because their outcomes and order are
unknown when they append, and a commit cannot be refused. Refusing every `prepare` inside a character would cover it, but would break programs that split one between
attempts. A `Close` command must always succeed.

**Tests.** `TextValidatorTest` and `AttemptTextTest`. `AttemptTextTest` and `TextResumeTest` have the expected failures.
