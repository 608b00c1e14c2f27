# An unused name on an unavailable shard

An independent model-run test found that an unavailable shard blocked TypeScript workflows whose streams were on other shards. A search
awaited all of its parallel requests, including that for the unused second name. It now awaits them in order, as Java does, at no cost. A
child with its own stream likewise no longer awaits the search for its root's.

`temporal-ownership.test.js` fails the requests for all other names.
