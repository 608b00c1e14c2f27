# `StreamState.getAttempts` merged the attempts of two generations

An independent model-run test found it on real processes.

**Symptom.** Two consecutive messages of a conversation appeared as one attempt, with the first one's time.

**Cause.** It compared only producers and epochs, which all messages share.

**Fix.** It also compares the generation and the commit time. Two plain appends to one stream in the same millisecond still look like one that a page has divided.

**Tests.** `generations.test.js`.
