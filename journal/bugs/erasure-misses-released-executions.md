# `generations=all` left the later executions of release 0.3.0

An independent model-run test found it on real processes.

**Symptom.** The delete was acknowledged, and `NAME~<run id>` stayed readable.

**Cause.** Those releases gave each later execution a plain name of its own, on another shard.

**Fix.** If a workflow has written under the plain name, or a redirect leads to such a name, `GenerationDeleter` also lists `NAME~`. It deletes the streams and forks whose reference names another workflow than the stream's own name would.

**Rejected.** Listing for every delete. It would scan all streams of the cluster, also where no such release has ever run.

**Cost.** That listing visits every shard, and needs the grants for `NAME~`. If the first execution's stream is already deleted and no redirect exists, nothing shows that the others exist.

**Tests.** `GenerationEndpointTest.deleteOfAllGenerationsRemovesTheExecutionsOfAnEarlierRelease`. The remaining case is an expected failure there.
