# One lost connection made a salvage give up its lost records

An independent model-run test restarted the only node with intact copies while a salvage fetched them. The rebuild then took that stale replica, and lost up to 60 of 60 later streams.

**Cause.** `LostRowFetcher` took a missing reply for "this node has none", and later rounds reused the result.

**Fix.** It repeats the request until the node answers, or is declared lost, which starts another salvage.

**Wrong guess.** Failing the salvage after three tries. The failure outlived the command, so the repeated one got it too.

**Test.** `LastIntactCopyTest.salvageGetsItsLostRowsFromAPeerThatRestarts`.
