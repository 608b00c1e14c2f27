# One producer's row could exceed a snapshot's frame

An independent model-run test of the core noted, by reading, that a snapshot never divides a row. A unit test then had a leader accept 16,384
undecided attempts of one producer with references of 4 KiB, which exceed the peer frame of 64 MiB. Such a shard could not be copied.

**Fix.** The leader refuses a producer's new opens with `OVERLOADED` once its undecided attempts are estimated at 40 MiB. The check precedes the log.

**Cost.** With the longest references, one producer has about 4,500 undecided attempts at most. A larger row that an earlier release stored
can be copied only after some of its attempts have ended.

**Test.** `AttemptMemoryLimitTest.rowOfOneProducerStaysBelowThePeerFrameLimit`.
