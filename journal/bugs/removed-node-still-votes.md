# A node became `REMOVED` while it voted and led

Simulation seed 87008153 ended with a replica that never caught up. A node had joined and was removed 2 s later, while the controller's
leader received no descriptors. It still voted in five groups, so erasing it would have destroyed live replicas.

**Cause.** The controller took the node's absence from its descriptors as proof. Descriptors and plans are both gossiped, so its descriptors
can be old, and so can the plan of a shard's leader. A group could add the node at any later time.

**Options.**

- The node confirms that it has no replica. A dead node cannot, and most removed nodes are dead.
- A leader publishes the plan version that it knows. Its successor can know only an older plan.
- Each plan lists the nodes that earlier versions named, so that only those groups must confirm. That saves little, because a group with an
  unchanged plan has confirmed it long ago.

**Fix.** A group commits a plan's version in a membership entry before it executes the plan, executes no earlier one afterwards, and publishes the version
in its descriptor. The controller finishes a removal when every group has published its current plan's version, and no descriptor names the node.
A controller that has lost a plan issues one with a later version.

**Cost.** One log entry per changed plan.

**Second fix.** A shard without a quorum whose plan had changed delayed every removal. The controller's leader now remembers the voters of the plans that it has replaced, and
such a shard delays only their removal. A leader that is elected after the change lacks that history, and still waits for the shard.

**Test.** `RemovalTest` and `PlannerTest`. The random simulation checks after each record that no removed node is a member.
