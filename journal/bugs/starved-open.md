# Newer opens starved the oldest of a short queue

Two of 10,000 simulation seeds, 66202686 and 66208411, had an `open` that waited over 3.5 s although its shard had a quorum. Both have
a disk latency of about 19 ms and a memory budget below 28 KB. The leaders refused half of the opens, and admitted about 200 per second.

**Cause.** A regression of the [LIFO queue](open-pacing.md). `OpenPacer` chose the order by the age of the head alone. Once a fault had
aged the head, every new attempt overtook it for as long as the queue was never empty, although FIFO would have drained the queue in a second.
The [second fsync](log-end.md) keeps each request in the budget for longer, which made the refusals last.

**Fix.** The queue stays FIFO while it holds no more entries than have left it in the last 3 s.

Simulated runs of 10 s with 24 workflows, a disk latency of 20 ms and no fault exceeded the wait bound this often:

| Rule | 16 KiB | 24 KiB | 32 KiB |
| --- | --- | --- | --- |
| By age alone | 7 of 8 | 7 of 8 | 2 of 8 |
| FIFO if the queue drains in 1 s | 4 of 8 | 0 of 8 | 0 of 8 |
| FIFO if it drains in 3 s | 1 of 16 | 0 of 16 | 0 of 16 |
| Always FIFO, which cannot drain a backlog of retries | 0 of 8 | 0 of 8 | 0 of 8 |

**Regression.** An independent model-run test then found that one stream at its limit of undecided attempts blocked a short queue for up to 28.6 s,
because its open stayed at the head. The client now recognizes that refusal by its `detail`, and resends such an open after a backoff, outside the pacer.
Merely using LIFO behind such a head still let 360 of those streams delay the others by 18 s, as a second test showed. Two rules that did not
know the cause brought the starvation back: moving a refused open to the tail, and LIFO after every refusal.

A third test found that the attempt's records were then uploaded with each resend, 507 MB in 20 s. Only the open is now resent.

**Cost.** In an overload, a new attempt can wait about 3 s behind older ones, instead of 1 s.

**Open at first, and [fixed later](../admission-queue.md).** The oldest attempts of a longer queue get only spare capacity. Both seeds passed with the fix, but 66202686 failed again after unrelated
changes of timing. Its queues were then FIFO: the open needed 2 s to reach a leader after a fault, and was then refused three times.

**Test.** `OpenStarvationTest` and three tests of overloaded streams in `OpenPacingTest`.
`slowDiskWithASmallMemoryBudgetKeepsTheWaitBound` runs a slower disk.
