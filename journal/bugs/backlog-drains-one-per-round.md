# A stream's backlog drained by one record per round trip

The simulation found it.

**Symptom.** With a disk latency of 40 ms and a budget of 16 KiB, a request waited over 3.5 s in 9 of 60 seeds. The test had four seeds, which passed by chance until an unrelated change shifted their timing. 8 of those 60 had failed before that change.

**Cause.** A held request defers its successors. Their resend found the memory full again, so the first of them was held, and deferred the rest. A backlog of 25 commands needed 25 rounds of about 150 ms.

**Fix.** Records that arrive a second after their issue get a further 32 KiB of the reserve, and no longer queue behind younger ones. None of the 60 seeds fails.

**Wrong guess.** The client's LIFO queue of opens. Making it FIFO changed no seed.

**Cost.** Each leader can hold 32 KiB more.

**Tests.** `OpenStarvationTest.slowDiskWithASmallMemoryBudgetKeepsTheWaitBound`, which has three of the failed seeds too.
