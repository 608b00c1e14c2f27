# A retry or a reset committed an empty LangGraph answer

Independent model-run tests committed no record when a retry returned the stored state without calling the graph, and when a reset run resumed the same `thread_id`.

The attempt now fails if it has read a state whose output it does not show. A checkpoint's metadata names its activity, and a resume fails if a reset has discarded that activity.
Only a reset run starts before an activity of another generation, so a new execution may still continue a thread. The journal tests of both languages show both cases.
