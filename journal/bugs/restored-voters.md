# A backup on removed nodes took over from the current nodes

An independent model-run test of the operator's procedures replaced three nodes, and then restored a backup on them. Intact current
nodes answered without committed records, or exited. A restore beside one later node gave a `settled` mix of old and new shards.

**Cause.** The restored nodes are a majority of their own old membership, so they elect leaders in any term. Raft orders logs only
by term, so the current voters yielded to them, and the cluster map accepted their descriptors.

**Fix.** A generation counts the changes of a group's voters, and orders logs and descriptors before the term does.
Recovery of that release has the rules. Ignoring removed nodes was not enough: a move also replaces voters that
stay in the cluster.

Three earlier versions of the fix were wrong:

| Version | Result |
| --- | --- |
| Judge any probe replies | A reply from just before an ordinary move looked like a restore. The verdict now needs a round that began after the move was known |
| Let a forced term void the generation everywhere | After `cluster recover` on the restored nodes, a peer with the old log won the election and the later data was discarded. Only an entry of a forced term now ranks a log again, and vote requests carry the generation |
| Wait for the map to reach restored nodes | Nobody connected to them unless `--join` named them, so they kept serving old data |

**Cost.** New versions of the membership entry, the marker, the map and the peer protocol. One connection attempt per 5 s in a cluster
with a removed node. A shard whose voters were restored stops. Moves under earlier releases are not counted, and restored nodes
that make more moves on their own than the current ones cannot be told from them.

**Tests.** `RestoredVotersTest`, with one and three replicas, and `RaftRuleTest`.
