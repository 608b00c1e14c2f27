# One fast clock beside a dead voter set the shard's wall clock

An independent model-run test of the [fix for a slow clock](unknown-voter-clock.md) founded a cluster whose three clocks were 120 s ahead. Two were corrected, and the third
became 30 minutes ahead. A correct node died, and the others restarted. On 12 of 12 deleted names, an attempt that started 125 s after the delete got `FENCED`.

**Cause.** That fix took its lower bound from the confirmed offset, which was ahead. It discarded the correct clock as behind, and logged the fast one.

**Fix.** Only a majority of known clocks gets a reading below the bound into the log. If the latest reading is such a one, `WallClockRecorder` takes the bound from it.
Smaller steps do not move the bound, so one slow clock cannot lower it gradually. Logged entries apply as before.

**Cost.** After a majority was behind, one clock that stays behind beside an unknown one keeps the wall clock behind.

**Open.** If the voter is unknown before the correction is logged, the fast clock still sets the wall clock. The readings equal those after 28 minutes of downtime with the
other clock 30 minutes behind. Bounding the forward step would admit zombies after longer downtime, so it was not done. The shard now fences with
the substitute clock [without ever confirming it](slow-clock-after-majority-error.md), which only shortens the effect.

**Undone.** The fix [admitted zombies](slow-clock-after-majority-error.md), so the whole bug is open again.

**Further attempts.** Two other rules in `WallClockRecorder` ran against the 13 cases of `UnknownVoterClockTest`, and not on real processes. Neither was kept.

| Rule | Valid attempts | Zombies |
| --- | --- | --- |
| Take the lower known clock | Accepted in all four expected failures | Admitted in five cases. In a sixth, a slow clock gave a valid attempt `INVALID_REQUEST` |
| Take it only within 2 s of the confirmed offset | Accepted in one of the four | Admitted when the slow clock's error equals the downtime |

One clock that is 60 s ahead gives the same readings as 60 s of downtime with the other clock 60 s behind. A `startedAtMs` between the two readings at the delete
is valid in the first case and a zombie in the second, so no rule on these readings answers both correctly.

**Fixed for generations.** The tombstone of a [generation](../generations.md) reads no clock. For a plain name, the equal readings above make it a limit.

**Check.** A model-run review by another author found that the argument needs the clock to be unknown to every running voter. If only the leader had restarted, its
follower still knew the dead voter's clock, so a better design existed. A node now reports the clocks of unreachable nodes to each new session (`FailoverTest`). It sends offsets from
its own clock, so a delay of the message adds no error. Storing them on disk does not help after a joint reboot: the fast clock may have been corrected, and the other one set back, during the downtime.
That argument was first applied to restarts of processes too, but their machine's monotonic clock keeps running. `PeerClockFile` now stores the offsets from it, valid for one boot id (`PeerClockRestartTest`).

The review also checked the [delayed zombie](future-start-after-delete.md). A request that carried its age instead of a date would need no wall clock, but any delay after the age is computed makes it look younger.
Only an identity that the engine assigns separates the two, which is what a generation has.

**Tests.** `ChainFenceTest`, and `UnknownVoterClockTest` for plain names.
