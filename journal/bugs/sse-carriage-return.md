# `live=sse` changes a carriage return

A model-run audit wrote `a\rb` to a text stream and read `a\nb` with `live=sse`. The bug is open, because the protocol excludes each fix.

- An SSE parser ends a line at a carriage return, joins data lines with a line feed, and has no escape sequence.
- Base64 would carry it. But the conformance suite 0.3.6 writes text with `\r\n`, and requires that text unencoded in the `data` event
  ("should prevent CRLF injection in payloads"). It also rules out refusing the write or the read.

`GET`, long polls and `/v1/events` keep the character, and so does `live=sse` on a binary stream.
`TextResumeTest.sseKeepsACarriageReturn` is the expected failure.
