# A trim inside a split character corrupted a resume

An independent model-run test of the core split `€` between two text records, and trimmed the stream to a reader's position between them.
The resumed reader got status 200 and two U+FFFD, as did a new reader. 0.2.0 has it.

**Cause.** A resume reads the first bytes of a split character from the preceding records. `Utf8Aligner` stopped at the trim point without an error.

**Fix.** If that search ends at the trim point without a first byte, and the reader's next byte is a continuation byte, an explicit offset gets 410
`OFFSET_TRIMMED`. Its `earliestOffset` is `-1`, because the token of the trim point would be refused again. If that byte commits later, `/v1/events` sends a `failure` event,
and `live=sse` ends, so that the reconnect gets the status. A reader without an explicit offset skips the continuation bytes.

**Cost.** One more read, of about 16 KiB, for a resume at the trim point of a text stream.

**Test.** `TextResumeTest`.
