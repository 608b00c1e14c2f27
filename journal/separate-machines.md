# Faults on separate machines

## Problem

SIGKILL keeps the page cache, and the simulation replaces RocksDB and the file system. Neither shows that the real
storage survives a power loss.

## Method

Commit `c706445` ran on three 4-core virtual machines, with tokens and node authentication on, and the generator on a
fourth. The network was tunnelled, with a round trip of about 3 ms, and the tunnel used the machines' own cores. A power
loss dropped all unsynced writes. Each figure is from one run of
`epochstream bench saltgrove.toml --scale 0.01 --warmup 20 --url ...`: about 3,900 appends/s and 1,500 readers.

| Fault | Worst 5 s p99 in the progress output, readers on all nodes |
| --- | --- |
| Power loss on one machine for 10 s | 7.0 s |
| Pause for 10 s | 6.8 s |
| Partition from the other servers for 12 s | 4.5 s |
| One disk limited to 20 operations/s for 12 s | 45 ms |
| Power loss on all machines for 3 s | 10.0 s |
| A machine replaced by an empty one | 6.4 s |

The 240 s run had no violation, and every scheduled record committed.

## The seconds are mostly the readers' failover

The figures looked like slow elections. But the generator does not know of faults injected from outside, so it also
timed the readers that were connected to the failed machine, which wait 7 s before they give up on a silent connection.

A second run of 90 s connected readers to two nodes only, and then paused, partitioned and powered off the third, which
led two of six shards. Its worst window was 246 ms, with no violation. One of the two surviving nodes was the replaced
machine, so its rebuilt replicas were part of every majority during those faults.

A reader only receives, so it gets no reset from a machine that lost power, and needs the timeout there too.

## After suspensions, damage detection and replica tails

Five servers with two cores and tokens carried `saltgrove.toml --scale 0.03` for 220 s, once. The faults were a power loss of one machine, a partition
of one, a cut link between two, a power loss of all five, and a destroyed machine followed after 17 s by a power loss of another. The checker found no
violation, every scheduled record committed, and no node mistook a power loss for damage.

The power loss of all machines delayed commits by about 20 s, of which a node needed 6 to 10 s to listen. Beside the destroyed machine, the restarted node led a
shard 8.5 s after its start. The other windows with a fault had 0.7 to 7.1 s, but they include the failed machine's own readers.
