# The salvage report lost the names of streams

A model-run check on real processes salvaged a node under the C locale. The report named the damaged stream `bü日` as `b??`, so an
operator could not trim or delete it.

**Cause.** The JVM encodes standard output in the locale's charset.

**Fix.** The report quotes a name as a JSON string with escapes for all characters outside ASCII, as `--json` does in other commands.

**Cost.** Such names are also escaped in a UTF-8 locale.

**Test.** `SalvageReportTest`.
