# A running majority serves

## Problem

Two waits stopped shards although two of three nodes ran. After all processes were killed, two could not recover without the third. And a
[suspended](voter-suspension.md) voter could not replace a second failed one. Both protect against an old disk, so both need evidence that is not on that disk.

## The boot witness

Each node maps 16 KiB from `/dev/shm`. A replica stores its term there before it votes, and a log position before it acknowledges or commits it.
After a restart, any log that reaches that position replaces all that the replica has promised.

| Option | Assessment |
| --- | --- |
| Store the end of the write-ahead log, and trust a disk that matches | Covers only intact disks, and two histories can end at one position. Not built |
| Store each group's term and position | Chosen. It also covers an old or empty disk, and a disk is never trusted |
| Write with `pwrite` | One system call per group and acknowledgement. Not built |

The witness is memory, so it has the weakness of a memory image: the node may have run elsewhere since. A process that inherits a witness
therefore keeps its boot id, and a peer that has heard a later boot rejects it. Release 0.4.0 would not advance a witness, so it needs feature level 3.

The first version also let a replica with a damaged log continue with any one peer. Two such nodes then waited for an operator or not, depending on the order
of their starts. Now a lost log omits only a voter that had failed before the loss.

## The arbiter

A suspension names a node and that node's random token. A group without a leader whose suspended voter has returned makes the node replace its token,
and then counts that voter. A recovery omits the voter only after it has read the same token. All that it has forgotten then precedes any revocation.

| Arbiter | Assessment |
| --- | --- |
| The backup store | Most clusters have none, and a `file://` store need not be shared. Not built |
| The controller | With three nodes it lacks a quorum exactly when the shards do. A rebuild loses its flags, so each suspension would have to register. Not built |
| A peer on a fourth machine, with the token in memory | Chosen. It needs no disk, and its restart is a revocation, after which the leader renews the suspension |
| A voter | Chosen while another voter shuts down. It is useless for its own failure |

The model showed that a revocation needs no new term. A rebooted suspended voter still asks all others, because a leader may hold an acknowledgement that it has forgotten.

## Three machines cannot have both

Let A be away, and let C return from a reboot and reach only B. If A and C may continue while B is away, B cannot tell that C's disk lacks no such commit.
A refused connection does not prove that B's process has ended, because a firewall sends the same. So three machines must choose between two orders of return:

| | A returns, and B stays down | B returns from a crash of its machine, and A stays down |
| --- | --- | --- |
| Suspension | Waits | Serves |
| None | Serves | Waits |

With the witness, restarts of processes need no suspension, and a shutdown still makes one. So three machines now choose the second row for 60 s, or 30 s after an exit, and the first afterwards.
Those times are a judgement, not a measurement. They were 5 minutes at first, until an independent model-run test reported the cost below as a regression. With a fourth machine, the arbiter serves both orders for 5 minutes, in which a repair usually replaces A.
The final suspension then lets the others survive a power loss of all machines, which also restarts the arbiter.

## Cost

- Until the final suspension, instead of for 11 s after A's failure, a rebooted B waits for A if there is no arbiter, or if that has restarted too.
- In the same time, a rebuild from one survivor is provably lossless only if an arbiter still has its token after the seal. Otherwise the other two may have continued without it.
- A stop no longer fences a majority that a rebuild has declared lost. Its restart behind a partition looks like the cold start that must serve, so it accepts writes until it learns of the rebuild.
  An independent model-run test showed that. Such nodes must stay stopped, or be emptied or rebooted first.
- A restart beside a dead voter waits for one failure timeout.
- A file of 16 KiB per node stays in `/dev/shm` until a reboot, or until a node starts after the parent of that data directory is gone.

## Tests

`RecoveryModelTest` has eight scenarios with witnesses or arbiters, three of them with moves, and five planted bugs. `RunningMajorityTest` has the scripted cases,
and `RandomFaultTest` and four in five simulation seeds run with witnesses.
