# One slow clock beside a dead voter set the shard's wall clock

An independent model-run test of the core ran three nodes: one with a correct clock, one 60 s behind, and one that died before the others
restarted. After 10 s of downtime, zombies entered deleted names, and new attempts got `INVALID_REQUEST`. In a shard test, a clock that
was two hours behind became confirmed, and `open` was then refused on a name that had never been deleted.

**Cause.** The majority's clock counts an unknown clock as 0, so it was the lower of the two known ones.

**Fix.** Shard time never runs fast, so the confirmed offset plus the shard time is a lower bound on the real time. If the majority's clock is
below that bound by over the skew margin plus 2 s, `WallClockRecorder` logs the earliest known clock that is not, provided that such clocks and the
unknown ones form a majority. Logged entries apply as before.

**Cost.** If a majority's clocks were ahead when the offset was confirmed, and one voter's clock is unknown, both other clocks must be corrected before the shard follows.

**Left open.** A clock that is behind by less than the uncounted time since the confirmation passes the bound, and so does one that was itself confirmed at the founding.
No rule on these readings can be right: 120 s of downtime with one clock 60 s behind gives the same ones as 60 s of downtime with the other clock 60 s ahead.
Always taking the higher clock would instead let one fast clock fence valid attempts, without any downtime.

**Replaced.** The shard now [takes the higher clock](slow-clock-after-majority-error.md), which closes that case.

**Test.** `UnknownVoterClockTest`.
