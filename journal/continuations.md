# Continuations: one workflow, several streams

## Problem

After a [restore](restore.md), a workflow's output is in its old stream and in one continuation for each loss. Only `open` knew that. Forks, prepares, closes and the name limit
took each stream for the whole, which gave [seven wrong answers](bugs/continuation-after-restore.md).

## Forks

| Option | Verdict |
| --- | --- |
| Send the chain's start time with the seed, so that the fork is created empty and ends with `data-lost` | The survivors are then in no current generation, so a second fork can neither copy nor discard them. It also marks each later reset of a workflow that had ended before the backup |
| Copy all survivors into the fork, and end it with `data-lost` | Its reader passes the gap before it learns of it |
| Copy each side of a gap into its own generation: the fork, and a continuation of the fork for each loss | Chosen. A fork then looks like a workflow that ran through the restore, so no other code has a new case |

A continuation's name has the id of its loss, so the names of the sources say where the gaps are. A gap is the last part of a `SeedPlan`. It needs no new format, survives a failover
like any part, and ends the generation only after the copy. The continuations are created first, because a writer that arrived before its plan would create one empty.

A fork has a gap if any stream from its base run to its predecessor has one, even if the reset point precedes the loss. The shard cannot know where the lost commits were.

## Order

| Option | Verdict |
| --- | --- |
| Refuse opens until the old stream's prepared attempts are decided | One dead worker stops all parallel activities until its timeout, and an engine without a resolver has no way to decide |
| Apply the rules of `prepare` to the prepared attempts of all predecessors | Chosen. Writers and resolvers handle `IN_DOUBT` already. An open or a prepare of a continuation loads its predecessors, and no other stream pays |

## Fences

At first only an open that named the old stream met its fences, and a commit withdrew only the attempts of its own stream. A client that committed both a prepared attempt and its retry in the continuation got both.

| Option | Verdict |
| --- | --- |
| Copy the fences into the continuation | A stream can have millions of producer rows, and a later commit in the old stream would still have to reach the copy |
| Refuse a commit if another stream has committed its task | A fence does not tell a committed task from a superseded one, which must still commit, and only eight outcomes are retained. The old stream would also not end |
| An epoch is fenced if any of the streams fences it, and a commit logs an abort of the task's other attempts in its group | Chosen (`ContinuationFences`). It needs no new format |

An abort of an attempt that can open only in the continuation is forwarded there. A deleted plain name has no fences, so its tombstone's threshold applies to the continuation.
After a restore, the simulated client opens a retry by the continuation's name and commits both attempts. `RestoreSimulationTest` removes each rule, and expects a violation.

## Closes

The leader passes a close on to the continuation, so workers, resolvers and operators need not know its name. One that was never written must not become the alias:
the plain name would then be an empty stream that ended with `completed`.

At first only the command `close` was passed on. A model-run test found the two other ways to close: a plain append with `Stream-Closed`, and the commit of an attempt that was prepared with `close`.
That commit closes the continuation first. In the other order a failover would lose the close, because a repeated commit no longer finds the attempt's flag.

## Checks, and what was wrong at first

`RandomizedLossTest` mixes losses, resets to any earlier run, lost commit requests, repeated tasks and interrupted seeds. It is in `shard`, because seeds are planned there.

- A loss during a seed relied on the conversation's own marker, which preceded the remaining copies. One of the first 300 seeds found that.
- A prepared attempt commits behind the conversation's marker, although lost commits can follow it. The first oracle excused that. Such commits now get a second marker.
- A Java writer dropped `chainStartedAtMs` at a redirect, so a second restore could recreate its continuation unmarked. The name of an earlier loss's continuation now suffices.
