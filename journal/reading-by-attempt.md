# Reading backward by attempt

A model-run user's test opened a conversation of 50 turns: 400 attempts of 500 tokens, with 0.72 MB of text. It took 9 to 10 s at 10 Mbit/s. `last=200` was fast, but started
inside an answer, and no event had a time.

## Finding the Nth last attempt

| Option | Why not |
| --- | --- |
| Number the commits, and index the numbers | A format change in the store, the record objects, forks and conversations. Old data would have no numbers |
| Scan the commit rows in reverse | The store, the segment index, the unwritten rows and the tiered blocks all iterate forward only. Each would need a second path |
| Read records backward in pages | It transfers the records twice, and a page does not say whether its first entry starts an attempt |

`StartLocator` uses the forward `ListCommits`, which already handles trims, unwritten rows, tiering and routing. It lists the last record's commit, estimates from its size
a window for the remaining attempts, and halves the window if one page does not cover it. Sixteen attempts of equal size take two queries, whatever the stream's length.
It runs in the client module, so a gateway and the Java client share it, and each query is bounded and can be resent after a failover or a split.

Two cases were wrong in the first sketch, which counted rows:

- A fork copies a large attempt as several commits. Adjacent commits with one producer, epoch and time therefore count once. A plain append has no producer, so a fork copies it whole.
- A conversation's rows are segments of generations. It now answers `ListCommits` by listing each segment's generation, and marks notices and omitted ranges, which count as no attempt.

A fork's notice discards earlier offsets, and a reader that scrolls up gets the notice first. `StreamState` therefore keeps the discarded ranges, and applies them to each earlier page.

Commit rows already had their time. It is now also in the pages and changes on the wire, so it needed no disk format.

## Measurements

`typescript/test/long-conversation.js`: Chromium at an emulated 10 Mbit/s and 40 ms, three nodes, nine CPUs of a shared VM, five runs each. The time ends at the frame after the complete text.

| Text | Turns | Bytes | One element, ms | One element per attempt, ms |
| --- | --- | --- | --- | --- |
| 19 common words, 0.73 MB | Last 3 | 31,000 | 119 to 128 | 113 to 206 |
| | All 50 | 501,000 | 1,360 to 1,457; 1,288 to 1,518 in an earlier series | 675 to 722 |
| The manual's words, 1.13 MB | Last 3 | 59,000 | 153 to 177 | 141 to 265 |
| | All 50 | 983,000 | 2,191 to 2,411 | 1,060 to 1,124 |

The transfer of 501,000 bytes takes 0.4 s, so the page was the limit: it replaced the whole text in each frame. The manual's loop now changes only the elements of changed attempts.
