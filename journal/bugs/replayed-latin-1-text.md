# A replayed ISO-8859-1 stream refused every append

An independent model-run review of [the check of split characters](text-split-characters.md) stored `café` with `charset=iso-8859-1` in 0.2.0,
killed the nodes, and upgraded them. Every append and the close then got 400.

**Cause.** The replay put the final 0xE9 in the stream's row. The boundary check then required a continuation byte, which that charset refuses.

**Fix.** A stream with another charset than UTF-8 has no boundary check, because each of its new records has whole characters. It costs nothing.

**Second fix.** Without a declared charset, such a stream still refused appends, and only on the nodes that had replayed it. The entries of 0.2.0 had
the current version, so the state machine could not tell them from validated ones. Entries now have version 7. Text of an earlier version leaves the
stream's last bytes unknown, as a row of that release does.

**Cost.** The first boundary after the upgrade is unchecked on every node.

**Tests.** `StoredTextTest` and `LegacyEntryTest`.
