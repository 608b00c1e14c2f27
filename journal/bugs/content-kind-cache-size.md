# A gateway's cache of content types ignored its names' length

The search for [uncounted memory](connection-memory.md) found it by reading. With the longest names, 16,384 entries take about 48 MiB on
each I/O loop. No crash was reproduced.

**Fix.** The cache also limits its names to 2 million characters.

**Test.** `ContentKindCacheTest.longNamesFillTheCacheSooner`.
