# A slow clock beside an unknown voter admitted zombies after a brief error of the majority

An independent model-run test of the [fix for a fast clock](fast-clock-beside-unknown-voter.md) had one unknown voter and one clock 60 s behind. The third was
behind too for 4 s. On 12 of 12 deleted names, a zombie then opened, and a valid attempt got `INVALID_REQUEST`.

**Cause.** `WallClockRecorder` guessed from a lower bound which of the two known clocks was wrong, and the slow clock kept that bound low.
No bound can be right, because a slow clock after downtime gives the same readings as a fast clock without it.

**Fix.** The bound is gone. An unknown clock counts as the latest known one, so the wall clock is behind only if a majority is, or all known clocks are.
That also closes the [open case after downtime](unknown-voter-clock.md). A reading that no majority has reached, and that is ahead of the confirmed offset,
follows a brief reading without that lead. The step restarts its confirmation period, so it never purges a tombstone or advances a fixed expiry.
Logged entries apply as before.

**Cost, and open.** One fast clock beside an unknown voter now always sets the wall clock, which it did not in 0.2.0. Names that are deleted meanwhile fence valid
attempts for that error, until the clock is corrected or the voter returns. That cannot be fixed without admitting zombies in the mirrored case. While the
two known clocks disagree, each reading can take two log entries, and downtime is not confirmed.

**Tests.** `UnknownVoterClockTest.slowClockAdmitsNoZombieAfterABriefErrorOfTheMajority` and `wrongClockIsNotConfirmed`. The class has three expected failures
for the fast clock.
