# A fast clock beside an unknown voter fenced names that never existed

An independent model-run test of the [rule for unknown clocks](slow-clock-after-majority-error.md) had one clock ahead by more than `--tombstone-grace-ms`,
and deleted 40 names. After the grace period, 12 of 12 opens on unused names got `FENCED`.

**Cause.** The tombstones were purged by shard time, so their `deleteWallClockMs`, which was still in the future, entered the purge horizon.

**Fix.** A purge waits until the minimum offset has passed `deleteWallClockMs` plus the grace period, as it already did for accepted start times.
Waiting only for the corrected time of the delete was rejected: the horizon would fence all names when the voter next became unknown.
Log entries of version 6 and earlier apply as before.

**Cost.** The tombstone of a name that was deleted under a fast wall clock is kept longer by that error, even after the correction.

**Tests.** `UnknownVoterClockTest.fastClockFencesNoNameThatNeverExisted` and `StreamLifecycleTest.fastClockAtTheDeletePostponesThePurgeExceptInALegacyEntry`.
On real processes, all 12 opens succeed.
