# A record of control characters exhausted a small heap

An independent model-run test found it. 0.2.0 has it too.

**Trigger.** `-Xmx256m`, four I/O loops, eight readers of `/v1/events`, and one text append of 4,000,000 bytes of U+0001. The append
succeeds, and the node then exits with "Java heap space". Heaps of 384, 512 and 1,024 MiB passed.

**Cause.** Each loop held the 24 MB encoding several times: in Jackson's buffers, in their result, in `JsonOutput`, which doubles its array, and in
`EventEncoder`'s copy. `live=sse` also doubled and copied the encoding of a record of line breaks.

**Fix.** Both encoders compute the size first, write into one array of that size, and pass it on without a copy.

**Cost.** One more pass over large text events, and over all text of `live=sse`. A loop still holds one whole encoding, which can exceed its part of the response memory.

**Test.** `OutputBudgetTest.encodingOfAnEscapedRecordFitsTheHeapShareOfItsLoop` counts one loop's allocated bytes at a sixteenth of the size.
`JsonOutputTest` compares the encoding with Jackson's.
