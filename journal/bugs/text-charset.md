# Event streams altered text that was not UTF-8

An independent model-run test of HTTP deployments stored `déjà terminé` as `text/plain; charset=iso-8859-1`. `GET` returned the bytes,
but both event streams replaced two characters and dropped the last one, without an error.

**Cause.** A `text/*` stream accepted any bytes, and the event streams decode them as UTF-8.

**Fix.** The leader refuses a text record that is not UTF-8, apart from a split character at either end, and a create or plain append that
closes the stream inside a character. Under another declared charset, it accepts only a record that has the same text in UTF-8.
The check precedes the log, so stored entries apply as before.

Refusing the charset itself was rejected, because HTTP libraries label ASCII text as ISO-8859-1. Treating such a stream as binary would have changed
the form of its events.

**Cost.** One pass over each text record on the shard loop. Split characters have
[their own check](text-split-characters.md). Records that are already stored are unchanged, and `GET` returns their bytes.

**Tests.** `TextValidatorTest`, and `AttemptHandleTest.recordsOfATextStreamAreStillValidated`.
