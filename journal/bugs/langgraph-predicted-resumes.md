# The plugin mispredicted what a LangGraph resume skips

Independent model-run tests lost or repeated records after a subgraph's retry, `update_state`, a `Command`, a `thread_id` that is no string, and a reused activity id,
and in the stream modes `tasks` and `updates`. The log derived identities from steps, counters and inputs.

A resume now replays the checkpoint that LangGraph has loaded, and the tasks that it skips. The journal's name includes the activity's number. A wrong guess: an update that applies
pending results does not apply those of functional tasks. The differential tests and the journal tests cover each case.
