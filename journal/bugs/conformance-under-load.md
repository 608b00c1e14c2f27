# The conformance suite failed beside the other tests

In a CI run on a busy machine, one `PUT` of the Durable Streams suite got 503 instead of 201.

**Cause.** The suite resends nothing, and a create that an election interrupts has an [unknown result](resent-commands.md). That run's node logs
were not kept, so an experiment checked this: eight clients created streams while each of three nodes paused four times. Pauses of 150 ms
gave only 201. Pauses of 700 ms gave three 503s, and four 200s with release 0.2.0, which the suite rejects too.

**Fix.** `bin/test` runs the suite alone, before the other tests. Its cases and the nodes' settings are unchanged.
