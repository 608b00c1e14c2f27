# A shard never started if all its nodes were down at the founding

An independent model-run test of the operator's tools stopped enlisted nodes, started the last node, and restarted the others. 2 of 6 shards stayed
unavailable with one replica, and 4 of 14 with three.

**Cause.** Only the process that the founder has enlisted may create shards, but `ClusterFounder` counted its node forever.

**First fix.** Just before the founding, the founder sends `ConfirmEnlistment` to each node, 64 at a time. It drops those that have stopped or
restarted, and waits until enough have enlisted again. That also drops the old address of a node whose `--advertise` was corrected.

**Regression.** A second independent model-run test gave a node a wrong `--advertise`. It enlisted and was dropped in a loop, and no message
named it. The founder's progress, which enlisting nodes also receive, now has the first address that failed the last confirmation.
That test also limited the CPU of a founder with 64 TLS nodes. Their handshakes exceeded the timeout of 2 s, so running nodes were dropped
repeatedly. A confirmation now has the 10 s of a join. That is a partial fix: in one run with 10% of the CPU time, the founder
still dropped nodes, and the founding took 49 s, against 38 and 107 s with 2 s, and 10 and 14 s without confirmations. Smaller batches, or a
second request after a timeout, have not been tried; both can lengthen the time between a confirmation and the founding.

**Rejected.** A file that records the enlistment: a restored copy of it would create a shard again, without its records.

**Cost.** One request per node. A running node that does not answer within 10 s is dropped too, and enlists again within about 30 s.

**Final fix.** The confirmation left two bugs: a node that stopped just after it still created nothing, and its timeout dropped running nodes. It is gone.
Once there are enough candidates, the founder proposes its cluster id in its replies. A node stores that id, returns it, and only then counts. That is
the file which the first fix rejected. The objection was wrong: a copy of the directory from just after the first start has the same empty shards, and the node now writes its
`inode` file with the enlistment, so both copies are detected alike. The founder still probes each address once, for 60 s, to catch a wrong `--advertise`.

A flag in the controller that a shard has started would also work. It costs a controller commit before a new cluster's first write, and a state in every descriptor.

**Tests.** `FoundingRestartTest`.
