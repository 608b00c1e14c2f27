# The resolver closed a running workflow's stream when its child completed

An independent model-run test found it.

**Symptom.** The root's id was the child's id, `~` and a suffix, or a namer gave both one name. The child wrote first, and its end closed the stream.

**Cause.** The resolver took any writer after which the stream could be named for its owner.

**Fix.** It reads the writer's scope first, unless that run started the generation.

**Cost.** One cached history read for a stream whose last writer is a later run.

**Test.** `TemporalOutcomeTest.endOfAChildWhoseIdStartsItsRootsIdDoesNotEndTheStream`.
