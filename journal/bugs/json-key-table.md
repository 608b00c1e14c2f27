# The keys of JSON records accumulated in the heap

An independent model-run test of the limits appended records with distinct keys of 40,000 bytes. Each request was slower than the last,
and a node with a heap of 512 MiB exited at about the 300th, also when every request got 403. A key above 50,000 bytes got an undocumented 413.

**Cause.** Jackson adds every field name to a table that a factory's parsers share. The body was parsed before the grant was checked.

**Fix.** `JsonBody` creates the byte parser with Jackson's placeholder table, which stores nothing, and has no limit on names. Disabling the
table through the factory alone selects a parser without byte offsets. `PUT` and `POST` on a stream check the grant first. `epochstream tail`
no longer keeps names either.

**Cost.** One string per field name in a request; not measured.

**Tests.** `RequestMemoryTest`: `parserSharesNoFieldNameBetweenRequests`, `recordMayHaveALongKey`, `grantIsCheckedBeforeTheBodyIsParsed`.
