# A reader waits for a silent workflow whose history is deleted

**Found by** the adapter conformance suite, with the seed 70603 and the Java worker. The other 999 programs of that run were exact.

**Symptom.** An execution ended without a write, and its histories were then deleted. The readers of its generation had no end marker after 90 s.

**Cause,** by the code. A worker's close creates no stream, and the resolver ends an absent one only if Temporal describes its run.

**Open.** No fix was tried. The resolver cannot tell such a run from one of another Temporal cluster. The leader could create and close the generation at the worker's close, if a reader waits for it.
