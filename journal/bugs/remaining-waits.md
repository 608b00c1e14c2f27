# Waits that a second review left in place

A model-run audit stopped shards on real processes although two of three nodes ran. This review checked the
[earlier argument](../voter-suspension.md#the-cost-is-unavoidable-without-clocks) and looked for waits that it does not force. It found two,
which are fixed: [dead non-voters](dead-non-voters.md), and a [reinstatement that only the failed leader had announced](premature-status.md).

| Wait | Why it stays |
| --- | --- |
| B restarts, reaches only C, and A is not suspended | B and C have the same state if A and B committed without C, and B's volume was then restored. [Detecting copied files](restored-files.md) does not help, because a volume snapshot passes that check |
| A is suspended, B fails, and A returns | If A and C committed, C could return with an old volume and reach only B. To refuse that, B would have to refuse every restart beside a dead A |
| The same, with a lease after which A and C may continue | B could then vouch only for a C that was away for less than the lease. That moves the outage to long restarts, and rests a write's durability on clocks |
| One of five voters restarts just after another failed | The missing voter may be a candidate that holds the forgotten vote. The other three keep serving, and the suspension ends the wait |

A [boot witness and an arbiter](../running-majority.md) later ended the first two in most cases.

Two more limits were examined, and no fix was attempted:

- **Rebuilding from a minority at new addresses without a stop** needs a forced change of the voters, which is a new command. On a node
  that is merely cut off it would create a second leader. `LostMajorityTest` checks the
  procedure that exists, and `LostMachineTest` has the expected failure.
- **A copy starts again after a restart.** The source's snapshot lives in its memory, and the receiver stores no position. Resuming needs
  durable snapshots. A shard that grows faster than it is copied needs a faster copy. `RebuildTest` has the expected failure.

**Later fix.** A [rebuild](../rebuild.md) continues from one survivor, with new nodes at new addresses.
