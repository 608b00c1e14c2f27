# A replayed ISO-8859-1 stream refused every append

An independent model-run review of [the check of split characters](text-split-characters.md) stored `café` with `charset=iso-8859-1` in 0.2.0,
killed the nodes, and upgraded them. Every append and the close then got 400.

**Cause.** The replay put the final 0xE9 in the stream's row. The boundary check then required a continuation byte, which that charset refuses.

**Fix.** A stream with another charset than UTF-8 has no boundary check, because each of its new records has whole characters. It costs nothing.

**Open.** Without a declared charset, such a replayed stream refuses appends until the character is completed. A close with a reason and a delete work.
The entries of 0.2.0 have the current version, so the state machine cannot tell them from validated ones. A new entry version has not been tried.
A node that was stopped with SIGTERM before the upgrade is not affected.

**Tests.** `StoredTextTest.latin1StreamAcceptsAsciiAndAClose`. `streamWithoutACharsetAcceptsAscii` is the expected failure.
