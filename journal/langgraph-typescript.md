# Following LangGraph for JavaScript

This describes 0.4.0. [A journal](langgraph-journal.md) has replaced its task log and its callback handler for tries.

The TypeScript plugin kept the records of a node's failed try. The rules are those of [Python](langgraph.md), but three mechanisms had to differ. The source read was `@langchain/langgraph` 1.8.3. The tests also passed with 1.4.0; 1.0.0 orders its values differently.

## Finding the try

| Option | Result |
| --- | --- |
| A callback handler, as in Python | Not built. A handler is awaited, so it cannot set the node's `AsyncLocalStorage` |
| A helper that the program calls | Not built. A program that forgets it commits wrong text |
| Wrap `PregelLoop.initialize`, and then that loop's tasks, stream and checkpointer | Chosen. It uses private names, so a missing one is an error. Both builds of the package are loaded, in 1.2 s of CPU |

A loop's body does not run in its iterator's context. The iterator's `next` therefore calls `enterWith` before its first `await`, with a scope that is active only while that item is handled.
A generator around the loop hides the first item's scope from its caller, so a write that has the current item's text also belongs to that item.
Strings have no identity, so an item that is written later cannot be attributed; the text of a failed try then fails the attempt.

## Keeping records for a resume

A task's end does not wait for the loop, because a body that waits for the graph would deadlock. Instead, each save of the checkpointer first saves the finished tasks' records and unread items.

## What failed

The seeded test, with four styles of writing, lost records in 3 of its first 100 graphs, all with a slow loop.

- A subgraph's finished task was rolled back with its parent before its save, but LangGraph still saved its result. Outputs are now stored before a rollback.
- A subgraph can run on after its parent task has failed. Its writes were discarded, and its checkpoints made the resume skip them. Such a subgraph now saves nothing.
- A wrong guess for that loss: the subgraph deleted outputs that its parent's rollback had hidden. That was possible too, and is fixed.

An independent test of about 320 graph scenarios in both languages found three more faults.

- LangGraph saves `__error__` for a node that returns a command for its parent graph, so every handoff lost that node's records. Such a try now counts as finished.
- A token that was restored within one attempt found its model call's savepoint, which the restore had just rolled back. It now belongs to the restored output.
- In both languages, a loop's batch of items shared the outcome of its last item. It lost a finished node's text or committed a failed try's. A batch of whole items from both now fails the attempt.
  A resume restored such a loop's records instead of its items, and lost what was buffered. Replaying only the tokens would repeat the text of a loop that also writes its buffer at each update.

## Buffered items at a resume

In both languages, a task's entry keeps the items that no record of its own follows. The entry that has the next record lists their ids, and a resume skips them only if it keeps that entry.
Deleting them at the write was not built: the record can belong to a try that fails, or to a step's updates, which a resume emits again.
A batch with a failed try's text cannot be repaired, so an entry also has the error, and the tasks whose text it repeats. A resume that runs one of those again fails without retries.

Random graphs with batches of 2 to 5 items found three faults in the first version. A third attempt forgot that the second had run such a task again (1 of 300 in Python).
A subgraph's entry claimed items although its parent's older entry was restored instead (4 of 700 in TypeScript), and a parent's entry omitted the ids of its restored subgraph (1 of 1,000).
A loop that writes part of its buffer still loses the rest: it looks like a loop that filters text.
