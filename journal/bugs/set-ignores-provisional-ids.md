# A set ignored `provisionalIds`

**Found by** an independent model-run test.

**Symptom.** Each resume of a `POST` got a `reset`, and the id of a `GET` got 400.

**Cause.** The response had one position for all ids, and only the query's parser split off the suffix.

**Fix.** Each id has its own position, and both forms share the parser.

**Cost.** None.

**Tests.** `EventSetTest`.
