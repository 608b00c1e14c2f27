# A Java client's first plain append to a stream was uploaded twice

An independent model-run test of slow links appended 3.5 MB at 200 kB/s, and got `UNAVAILABLE` after 30 s.

**Cause.** The first copy names an incarnation that no stream has, only to learn the current one, but it carried all records. So did the first copy of a
create, and those that a gateway forwards.

**Fix.** Above 1 KiB, that copy has no records for a create, and a placeholder of one byte for an append, which must have a record. The append now takes 17.9 s.

**Cost.** Such records are validated only in the second copy. An invalid large append to an absent stream can thus get `STREAM_NOT_FOUND`, and an invalid large
create of an existing one can get the response of a repeated create. Neither writes anything.

**Limit.** An append whose cached incarnation was deleted and replaced is still sent twice.

**Test.** `ResendSafetyTest.firstWriteUploadsItsRecordsOnce`.
