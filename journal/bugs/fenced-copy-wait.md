# A refused prepare waited for a copy that was already fenced

**Symptom.** In seeds 99009230, 99009916 and 99100717, a `prepare` waited over 3.5 s although its shard had a quorum.

**Cause.** Its open or an append had failed, so its resend was refused for the missing predecessor. The client reports such a refusal only once an earlier, unanswered copy
has expired. That took 3 s, plus up to 1.7 s for the bytes before it, and blocked the stream's later commands. In all three, the attempt's `abort` had been acknowledged long before.

**Fix.** An acknowledged abort ends the wait, and may pass the waiting prepare. Likewise, a resent create that finds a stream of its incarnation or a later one fails at once.

**Not built.** Naming a term in attempt commands would have missed copies of the current term. Revoking copies at the leader needs a channel's identity in each request.
Only that would shorten the wait of a plain append or delete whose connection is lost.

**Tests.** `ResendSafetyTest`.
