# Non-ASCII arguments in the POSIX locale

An independent model-run test of the operator's tools ran the CLI with `LC_ALL=C`. `tail` and `stream list` printed nothing for a
non-ASCII name and exited with 0, and `stream close` stored an altered reason.

**Cause.** The JVM decodes arguments and the environment in the locale's encoding, and replaces each other byte with U+FFFD.

**Fix.** The parser that the three jars share refuses U+FFFD in an argument or in a variable that supplies an option, unless the
encoding is UTF-8. Setting a locale in the launcher would miss `java -jar`, and the locale may not be installed.

**Cost.** A node that started with such a value now needs a UTF-8 locale. In that locale, bytes that are not UTF-8 still become
U+FFFD, because Java cannot tell them from that character, which is valid in a name.

**Test.** `LocaleTest`.

## Stored machine names

An independent model-run test of that fix upgraded a node that 0.2.0 had run with `--machine zürich-1` and `LC_ALL=C`. It started in
neither locale, because the parser refused the old decoding, and the correct one differed from the stored name.

**Fix.** At a start or a join, `--machine` also matches a stored name that has U+FFFD for each of its non-ASCII bytes. A new node of
that machine gets the stored name, so that no shard has two voters there. Zones need no match, because a restart with `--zone` changes the zone.

**Cost.** The status keeps showing the altered name. Names that 0.2.0 would have confused with it still count as that machine.

**Test.** `ClusterDiscoveryTest.machineNameStoredInThePosixLocaleMatchesItsOriginal`.
