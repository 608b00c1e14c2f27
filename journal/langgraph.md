# Following LangGraph

This describes 0.4.0. [A journal](langgraph-journal.md) has replaced its task log and its callback handler for tries.

The goal was that a graph in an activity needs no code for its retries and resumes. Most programs do not write in nodes, but in a loop over `astream`, which runs
after the node, and outside it.

## Finding the try that a write belongs to

A callback handler sees each try, and sets a context variable that the node inherits. A custom stream item, however, names no task, and no public hook sees
its emission. The plugin therefore wraps `stream`, `astream` and `astream_events`, and replaces LangGraph's two queue classes with subclasses that note the emitting context. While the loop
handles an item, its writes go to that try's savepoint. An explicit helper would have needed no private name, but a program that forgets it would commit wrong text without an error.

## Keeping records for a resume

| Option | Result |
| --- | --- |
| Heartbeat details | Not built. They are throttled, so the graph's checkpoint can be ahead of them |
| An extra state channel | Not built. Each checkpoint would repeat all records, and `update_state` would drop the channel |
| A log in another namespace of the same thread | Chosen. A task's entry is saved before LangGraph saves its result, and the checkpoint decides which entries count |

A node can finish before the loop has written its items. Making the node wait deadlocks a blocking graph whose other node has failed. Storing every item costs
hundreds of bytes per token. So an entry holds the records and only the unread items, which a resume yields first.

## What failed

A seeded test runs random graphs with parallel nodes, subgraphs and both kinds of retry, in five styles of writing. Its first 1,500 runs had 6 failures, and
later runs found rarer ones. After these fixes, 5,000 runs passed.

- A subgraph's entries were dropped when its node finished. If that node's result was then lost, the subgraph resumed and skipped everything.
- LangGraph counts a task as finished if it has any write, even after an error in its edge or a cancellation. Failed tries are therefore stored too, and
  restored only if the checkpoint has such a write.
- A canceled subgraph can leave tasks running, whose results LangGraph saves. The wrapper now cancels and awaits them.
- A retry of an entrypoint runs its functional tasks again, whereas a resume skips them, because the call counter continues across tries.

An independent model-run test of 80 programs then found more:

- After a `break`, the caller's context kept the last item's savepoint, because Python finalizes a generator later. If that node failed, all later writes were discarded.
  A loop is the only holder of its iterator, so the iterator's destructor now ends the item at once.
- An item belonged to its task, but not to a savepoint or a failed model call within it. It now keeps the savepoint that emitted it.
- A heartbeat checkpoint held the records of a running node, and restored them after the node had failed.
- A skipped functional task's records came before its caller's earlier ones. No callback announces the skip, so the plugin wraps `accept_push` too.
- The garbage collector finalized one activity's generator in another's context, and replaced that one's savepoint.
- Some programs cannot be followed, such as a loop that hands its items to another task. If a node was retried or skipped, the activity now fails with the reason.

## Cached nodes and collected items

A cache hit emits no item and runs no `write`, so a retry lost the records of a node that its failed attempt had cached. Storing the records in the entry was not built:
a loop derives them from its own request, and another activity would have received them. A miss is always allowed, so only results without records are cached.
An entry waits until the loop has handled its node's items, or `astream_events` would never have cached anything.

The first check for collected items looked only at timing: a graph without records, a retried or skipped node, and any later write failed the attempt. It refused a title,
and missed collected items beside other records. The two programs differ only in the record's value, and LangGraph's queue (`pregel/main.py`) hands over bare payloads. So the value must decide.

| Option | Result |
| --- | --- |
| Hold a try's items until it succeeds | Exact, but nothing streams live. Not built |
| Mark the text with invisible characters | Exact for a join, but changes the program's strings. Not built |
| Give each item its own identity | Chosen for a record that is an item: it goes to its try's savepoint, whenever it is written. Equal strings can be one object, so a string becomes an instance of a subclass |
| Compare the text | Chosen for combined items: a record that has the delivered text of both the failed and the kept tries fails the attempt. The failed text alone would refuse a title that equals it |
| Store the items of a loop that has not written | Chosen for resumes, which yield them again. Storing every unwritten item would repeat text in a loop that writes whole sentences |

No design traces a count or an excerpt to its items. The old check refused those if the graph had no records; now they are the program's own data.

The attempt's graph state was the value of a weak dictionary, and referred to its key. So every activity with a graph leaked its records.
