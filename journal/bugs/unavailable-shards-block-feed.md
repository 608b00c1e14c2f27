# 32 unavailable shards blocked the feed

**Found by** an independent model-run test.

**Symptom.** Every page got 503, and none reached the later shards.

**Cause.** Their queries held all slots and the whole limit, and a refusal has no cursor.

**Fix.** While a page is empty, a query gives up both after 200 ms. A page that has not tried every range returns its cursor instead of 503.

**Cost.** A slow cluster gets up to 160 concurrent queries from one page.

**Tests.** `FeedReaderTest`.
