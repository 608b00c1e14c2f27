# A retry or a reset committed an empty LangGraph answer

Independent model-run tests committed no record when a retry returned the stored state without calling the graph, and when a reset run resumed the same `thread_id`.

The attempt now fails if it has read a state whose output it does not show. A checkpoint's metadata names its activity, and a resume fails if a reset has discarded that activity.
Only a reset run starts before an activity of another generation, so a new execution may still continue a thread. The journal tests of both languages show both cases.

A further independent test completed half an answer when a workflow's retry resumed the thread. A retry starts later, like a new execution, so the scope header now has `firstRunId` and `retried`.
A workflow worker of 0.4.0 omits them. The retry of a cron run also refuses the state of an earlier cron run, because both have the same first run.

A retry that reads the state with `get_tuple` is still not detected. Wrapping that method in every checkpointer class (b3c569ae) was undone: it also refused a retry that saw the used thread and answered in full on a new one.
