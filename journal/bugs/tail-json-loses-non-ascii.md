# `tail --json` lost non-ASCII text

**Found by** an independent model-run test of the operator's tools. Release 0.2.0 has the bug too.

**Symptom.** On Java 17 in the POSIX locale, it printed `?` for each non-ASCII character of a JSON record.

**Cause.** JSON records are printed as raw values, which bypass `ESCAPE_NON_ASCII`.

**Fix.** The command escapes each UTF-16 code unit above 0x7F. In valid JSON they occur only in strings.

**Test.** `AdminCommandsTest.jsonTailEscapesNonAsciiText`.
