# A record of control characters can exhaust a small heap

Open, and no fix has been tried. An independent model-run test found it. 0.2.0 has it too.

**Trigger.** `-Xmx256m`, four I/O loops, eight readers of `/v1/events`, and one text append of 4,000,000 bytes of U+0001. The append
succeeds, and the node then exits with "Java heap space". Heaps of 384, 512 and 1,024 MiB passed.

**Cause (from reading).** Each loop builds the 24 MB encoding before any check of its budget. `JsonOutput` doubles its array, and
`EventEncoder` copies it. The hard limit also excludes a response's own bytes.

**Fix left to try.** Compute the escaped size first, and encode into one array of that size. To stay within the response memory as
well, escape a large record in chunks as the socket accepts them.

**Test.** `OutputBudgetTest.encodingOfAnEscapedRecordFitsTheHeapShareOfItsLoop`, an expected failure. It counts one loop's allocated
bytes at a sixteenth of the size.
