# A TypeScript reader could read another stream

The search for other cases of [altered names](invalid-names.md) found that `readEvents` with an unpaired surrogate in a name read the
stream that has U+FFFD there.

**Cause.** `URLSearchParams` replaces the surrogate. **Fix.** The reader throws a `TypeError`. Paths already did, in
`encodeURIComponent`.

**Test.** `text.test.js`.
