# Journaling LangGraph's output

This replaces the task log of [langgraph](langgraph.md) and [langgraph-typescript](langgraph-typescript.md). Independent model-run tests of 0.4.0 found 23 ways to a wrong
stream or a deadlock, and each earlier series of patches had found new ones. The log predicted what a resume would skip, and saved output after LangGraph's own saves.

## The oracle

The committed records equal those of the same program without faults, in which each node has the try that the final state contains. `test_langgraph_differential.py` and
`langgraph-differential.test.js` draw graphs with subgraphs, functional tasks, sends, interrupts and retry policies, in 15 styles of writing. They simulate a kill after every
save, an overlapping attempt, an error in every node, and an error and a cancellation at every record, and resume in five ways. Python's 0.4.0 failed each of the first 15 seeds.

## The design

1. Each item, event and record becomes an immutable entry at its emission. Tries, calls and items are savepoints, so a savepoint's ancestors say whose it is.
2. A manifest lists the surviving entries of a step or a result, and is stored before LangGraph's save. A step's manifest has the checkpoint's id. A result carries its
   manifest's id on the ignored channel `__no_writes__`, so the pair is atomic.
3. A resume replays the loaded checkpoint's ancestry, and each task that LangGraph skips. The journal is read after the checkpoint, because an earlier attempt may still be saving.
4. A canceled call is withdrawn when its try succeeds, which proves that the cancellation was no stop of the activity.
5. The end of each subgraph, and the attempt's end, check that every entry of the ancestry is shown once.

| Option | Result |
| --- | --- |
| Store records, and only the unread items | 0.4.0. It cannot restore a loop's buffer or count |
| Replay all items | Chosen. The loop's other side effects repeat. Stored records replace an item that does not survive serialization, or that the retry does not read |
| Force replayed records out at the first new one | Built first. A new record overtook the replayed items, so it now waits for them |
| Restore the records when a retry only reads the state | Not built. The loop's remaining buffer would be missing, so that retry fails |
| Restore the records after a reset | Not built. A later activity of the reset run may have advanced the thread, so that resume fails |

JavaScript emits a step's values after its checkpoint's save, so they belong to the next step there. Its callback handlers cannot set a context, so it wraps methods of
`@langchain/core`. The call stack of `Runnable.stream` names a second copy's directory. A bundle shows only in LangChain's global `AsyncLocalStorage`.

## Cost

Ten nodes stream 5,000 tokens to a loop that writes each, with the in-memory checkpointer and output. CPU is the whole process's, the best of three runs on a loaded machine,
so differences below about 50% are noise.

| Per token, 0.4.0 and now | Stored bytes | CPU in µs |
| --- | --- | --- |
| Python, `messages` | 8, 26 | 591, 492 |
| Python, events | 8, 46 | 877, 506 |
| TypeScript, `messages` | 13, 41 | 294, 349 |
| TypeScript, events | 13, 84 | 192, 307 |

Chain events and `values` hold the whole state. An independent model-run test of an agent with 40 steps and tool results of 20 KB, under `astream_events`, journaled 39.7 MB instead
of 1.2 MB, beside 33.7 MB of LangGraph's own checkpoints. An activity with output makes two more writes, so that a worker of 0.4.0 fails on its state.

Of the states that 0.4.0 saved and resumed exactly, all resume exactly: 197 in Python and 201 in TypeScript. What it never stored stays lost.

## What remains

- A count or an excerpt across a node's retry within one attempt. The loop's variables cannot be rolled back.
- Records before an `interrupt`. The first activity has committed them, and the node's next run may write others.
- The record for an interrupt that the activity itself answers, if the attempt fails within the resumed step. No save of LangGraph carries it until that step ends.
- In TypeScript, a loop's context does not reach a pipe, or the caller of a generator at its first item. The tokens that those write stay after a failure.
- A subgraph's input message, which LangGraph omits only if a node of this run has read it. A resume that skips all those nodes emits it.
- A retry that reads the state with the checkpointer's `get_tuple` or `list`, which each checkpointer implements itself, and does not call the graph.
