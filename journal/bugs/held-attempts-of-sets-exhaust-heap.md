# The `provisional` lists of a set had no charge

**Found by** an independent model-run test.

**Symptom.** About 70 sets of 1,000 streams with 40 held attempts each ended a node.

**Cause.** `EventsResponse` kept the lists until the response ended, and reserved memory only for names and cursors.

**Fix.** It reserves everything that it retains of the request before it releases the charge for the parsed body.

**Cost.** 320 bytes per listed attempt for the life of the response.

**Tests.** `RetainedHeapTest`.
