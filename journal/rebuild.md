# Replace a group that may have lost a commit, instead of continuing it

**Problem.** A forced recovery or a salvage continued a group under its id, so two histories could share ids, terms and indexes. Forced terms, restore ids,
history checksums, history summaries and superseded logs all tried to tell them apart afterwards. They touched about 50 production files, and still left
twelve known issues, among them two children of one split that both accepted writes.

**Decision.** `cluster rebuild` seals the group and starts a successor with a new id. [Recovery](../docs/recovery.md#rebuild) has the steps.

| Question | Choice | Rejected, and why |
| --- | --- | --- |
| What is a range's epoch? | The id of the rebuilt group, because ids only rise | A separate epoch needs a place in descriptors, plans, markers and splits |
| Which groups does it replace? | Those with a lower id whose *start hash* it covers | By overlap, a lagging replica of a healthy parent would seal itself, and then its group |
| Where does a salvage run? | On the running nodes, in temporary stores, with copies of their peers' logs | Offline, it must write a log under the old id. Fetching single entries cannot identify a damaged record by a peer's payload |
| Who keeps the state of a rebuild? | Nobody. Each round derives its step from a survey | A coordinator's log is one more thing that can be lost |
| How do two controllers' records compare? | By generation before term. A controller issues all records again in each generation | Ignoring removed nodes' maps made a wrong removal permanent. A gap in the terms does not cover voters that were replaced and then restored |
| Is a majority of the nodes needed? | By default, but `--without-majority` overrides it | Without that, one survivor of three needs the lost addresses, or a stop |

**Lossless rebuilds.** Closing every open stream because a third voter is dead would be a bad trade. The rule in `LogSummary.hasAllCommits` is an invariant
of `RecoveryModel`. The model finds counterexamples for two simpler rules: trusting every sealed disk, and checking only the source's latest membership.

**Undeclared restores.** Restore ids also detected some restores of volume snapshots. Without them, equal terms let Raft merge two histories. The first campaign after a start without a leader
now skips up to 4,095 terms at random, so the ordinary consistency check sees the conflict. Skipping during the recovery instead deposed a leader that faster voters had just elected. The check misses with a probability of about 1 in 4,096 per pair of terms.
It also missed once the later voters had released the common entries, which the [commit history](commit-history.md) has since fixed.

**What the simulation found.** A replaced replica without any log record was never deleted, so the controller was rebuilt in every round. And a leader whose followers
had just been erased still reported itself, so the command returned too early. A leader now counts only beside a majority that is in Raft.

About 1 seed in 100 of a later sweep never finished: two voters had lost their stores, and their truncated logs started after the third one's end. Recovery retried
forever, and the survey saw no failure. It now compares each lost store's checkpoint with the latest log that has a state.

**What porting the old tests found.** A store without its log was overwritten, although the offline salvage had read it. It now goes into quarantine.
A state can be ahead of its own log, so equal log ends do not prove equal sources.

**Files that an earlier release's salvage replaced.** At first they were only a last resort, so a rebuild recovered less than 0.3.0: they filled no gap in a later log, and their
stores were not continued by one. 0.3.0 had to prove that such an entry was not discarded. A rebuild need not, because [unproven writes get a new incarnation](bugs/rebuild-applies-uncommitted-records.md).
It must only avoid joining two histories, so `SalvageLogs` omits what a later log contradicts. It also omits a term that 0.2.0 may have reused, unless an equal entry follows.
That is stricter than 0.3.0 if the replaced log has lost that term's hard state or a segment header, and shares no later entry with a current log. 0.3.0 then continued a current log that was still
the unchanged output of the earlier salvage, which a rebuild could also detect. That is not built. In every other such case, the same bytes fit a group that reused the term.

**Costs.**

- A voter whose log differs from the source's copies a whole snapshot, where a forced recovery copied entries. With no spare machine, it first [saves its own replica](bugs/rebuild-deletes-intact-copy.md).
- Each change of the controller's voters rewrites all plans.
- Two rebuilds with `--without-majority` on both sides of a partition are not ordered.
- A node that had not yet stored its id joins a rebuilt controller under a new one. If only a lost node's map has the old id, nothing can prevent that. When that map returns, the controller [removes the unused id](bugs/lost-join.md).

## Details as of 0.4.0

- A leaderless group has failed if it needs a lost node or one that keeps a replaced replica in its range, waits for an operator, or has no replica whose log reaches the checkpoint of a lost store.
- A group replaces every group with a lower id whose start hash it covers.
- A store holds one replica per hash. A node that needs a sealed replica's range therefore first saves its rows in a file.
- Every 5 s, a node compares its map with one voter that takes no part in one of its groups. After a restart it must first ask the sealed voter, unless it had suspended that one.
