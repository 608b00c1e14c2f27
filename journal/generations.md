# Generations: aliases, forks, chain fences and conversations

## Problem

Adapters searched histories and tombstones for the stream that an execution owned, so a reset or a retry showed committed steps twice. A deleted name told zombies from new
executions by clocks, which two bugs could not be fixed within. Users also asked for one closed stream per answer and for one conversation across workflows.

## Decision

A generation is an ordinary stream whose name has a suffix that the hash ignores. Everything that relates the generations of a name is in one more row, `NAME` + U+001F.

**Commands that touch several streams.** The cache, the applier and the leader's speculation all assume one stream per operation.

| Option | Verdict |
| --- | --- |
| Load the name's row with every generation, and pass both to the state machine | Simplest to reason about. It adds a row load to every cold open and a row write to every commit, on three replicas |
| The leader derives single-stream updates, and logs them with the command as one group | Chosen. Replicas execute what they always did, and only a generation's creation, deletion and first commit after another's involve the name |

The generation that committed last is *linked*: its own row has the difference between its offsets and the conversation's. Its later attempts touch no other row, which
`GenerationTest.laterAttemptsOfAGenerationLoadAndWriteNoOtherStream` checks. A link is logged before the command, although it is derived from the command's result. That is sound because no
command reads it. The name's update comes last, because it can allocate an incarnation; logging it first would have swapped two incarnations between the leader and the replicas.

**Seeds copy.** The first design had one entry that referred to the source's rows.

| Option | Verdict |
| --- | --- |
| References | Constant time. But a delete, trim or expiry of either side then needs reference counts across streams, and a delete of the source would not erase the discarded records unless it split rows |
| Copy while applying one entry | Stops the whole shard's applier for the size of the stream |
| Store the plan in the new generation, and let the leader copy 512 KiB at a time | Chosen. Each copy names its position in the plan, so a failover or a second resolver only repeats a page. Reads, reclamation, snapshots and splits are unchanged |

A fork therefore costs one replicated write of the surviving records. Once old records live in an object store, a seed should copy their pointers instead.

**A conversation is a stream with dense offsets,** so cursors, event ids and resumes work unchanged. Its commit rows refer to runs of records in generations.
The alternative, a reader that tails a directory and the current generation, needed a second kind of cursor and event id.

Sending a fork's surviving commits again would have been simplest, but moves an answer behind the user's later messages. Listing the discarded attempts by producer and epoch makes each reader
rename generations. Each commit row therefore has its conversation offset, copies keep it, and a fork lists the discarded offsets.

**Chain fences.** All attempts of a generation belong to one chain, so its tombstone keeps the epochs' fences or refuses everything. The idle producers' rows are keyed by an incarnation that
outlives the delete. A plain name has no chain id, and keeps the clock rules, as do the log entries of earlier releases. So none of that code could be deleted.

## Measurements

`ShardBenchmark 100000 20000 20 6`, with and without `-Depochstream.generations=true`, alternately three times on a busy machine. The figures are per attempt of 20 appends, for the shard loops of three replicas.
The store discards its writes, so row loads and the `I` row's cost in RocksDB are not included.

| | Plain names | Generations |
| --- | --- | --- |
| CPU in the first round, in which most attempts create their stream | 74, 63, 76 µs | 69, 90, 99 µs |
| CPU in the fourth and fifth rounds | 50, 53; 50, 44; 65, 61 µs | 56, 53; 62, 70; 64, 61 µs |
| Allocation in those rounds | 8.1 to 8.7 KB | 8.4 to 9.0 KB |
| Log bytes: first round, later rounds | 2,757; 2,741 | 3,024; 2,778 |

The mean of the later rounds is 13% higher, 0.35 µs per append, but the runs of one variant differ by more than that. The 37 more log bytes are the longer name in `open`. An append executes no new code.
The first round's cost is the name's row, and the cached absence of the plain name.

In 5,000 simulation seeds, no check of `GenerationWorkload` failed. The last 1,500 had 9,213 forks, 3,744 deletes and 4,813 redirected children. Three planted bugs, in the fences of a fork,
the fences of a tombstone and the discarded offsets, each failed the first seed.

## What was wrong at first

- A seed copies no fences, so a surviving child's zombie could stage records in the fork. Now a superseded generation keeps its fences, and the leader checks each along the chain.
- A seed took its content type from a placeholder without records. A fork's notice could name offsets of a conversation that had been deleted since. `RandomizedGenerationTest` found both, in 4 of 1,500 seeds.
- A read of a generation between two pages of its seed reported a prefix as the whole stream. `ForkTest` failed so in 1 of 300 runs, because a lookup returns a name once it exists.
  Queries now finish the seed first. Refusing them instead would have made each client wake a resolver.
- All generations of a name share a hash, so they shared a bucket of the stream cache and a slot of the row cache, and the search for a cold attempt loaded all of them. The caches now
  have their own key, and the search reads only the names with an undecided attempt.

## Not done

A conversation has no provisional view. A reader of an alias subscribes twice: to the plain name, and then to the generation.
