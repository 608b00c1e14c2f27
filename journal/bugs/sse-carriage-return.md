# `live=sse` changes a carriage return

A model-run audit wrote `a\rb` to a text stream and read `a\nb` with `live=sse`. The protocol excludes each fix.

- An SSE parser ends a line at a carriage return, joins data lines with a line feed, and has no escape sequence.
- Base64 would carry it. But the conformance suite 0.3.6 writes text with `\r\n`, and requires that text unencoded in the `data` event
  ("should prevent CRLF injection in payloads"). It also rules out refusing the write or the read.

`GET`, long polls and `/v1/events` keep the character, and so does `live=sse` on a binary stream.
`TextResumeTest.sseKeepsACarriageReturn` is the expected failure.

**Check.** An independent model-run review tried the mechanism for text that is not UTF-8: end the response, and announce base64 in the next one. The suite's case with `\r\n` excludes that too.
It would pass for a lone carriage return, but CRLF is the common case. The limit holds for a reader that does not send `encoding=base64`, and is in the [fault model](../../docs/guarantees.md#other-limits).
