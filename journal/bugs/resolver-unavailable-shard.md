# One unavailable shard stopped the TypeScript resolver

An independent model-run test of the connectors killed two voters of the first shard. No lost commit on any other shard arrived.

**Cause.** An HTTP listing pages in hash order, and failed at that shard. The scan then restarted from the first shard.

**Fix.** With `shards=available`, the gateway ends a page at a shard that has not answered for 500 ms, and returns a cursor into that shard
and one behind it. The resolver continues behind it, and lists the skipped shard in the background with `shards=one`, so that a slow shard is
still listed to its end.

The Java resolver skipped a random distance, and so rarely listed the first hashes behind an unavailable shard. It now stops at the shard's end.

**Cost.** A pass takes 500 ms more for each unavailable shard, and waits while 64 are listed in the background.

**Tests.** `HttpConnectionTest`, `PeriodicScanTest.passContinuesAtTheFirstHashBehindAnUnavailableShard`, and "an unavailable shard delays no
other" in `resolver.test.js`.
