# End markers after mass terminations

## Problem

Readers must get the end marker within 30 s. With 5,000 terminated workflows on Temporal's development server, the slowest waited 109 s.

## Causes

1. **The rate bound.** The member that reads the list had two fifths of 200 requests per second, and each end costs one. With 10,000 simultaneous
   ends in virtual time, `massTerminationEndsAllReadersWithin30Seconds` failed.
2. **The list contained every running workflow.** Temporal's SQL visibility stores treat a missing close time as the year 9999, so
   `CloseTime >= T` matches it, and sorts it first. The resolver described each. The query now has an upper bound.
3. **The development server's listings timed out.** While it was saturated, a page of 5 workflows took 3 s and one of 50 over 8 s. Setting
   `system.forceSearchAttributesCacheRefreshOnRead` to its production default, false, ended that. The tests' server now sets it.

The wrong guess was that the first cause was the only one. Fixing it changed nothing on the real server, which terminated only 50 to 65
workflows per second.

## Results

Each row is one run of `MassTerminationBenchmark`: 5,000 workflows with a reader each and four resolvers, on eight shared CPUs at a load average of
about 50 on 32. In the first row, workers also ran the workflows. The fourth had busier CPUs, and terminated 30 workflows per second.

| Higher bound | Query fixed | Production setting | Median, s | Slowest, s |
| --- | --- | --- | --- | --- |
| No | No | No | 20.3 | 108.6 |
| Yes | No | No | 25.5 | 92.6 |
| Yes | Yes | No | 19.6 | 95.4 |
| No | No | Yes | 3.7 | 73.2 |
| Yes | Yes | Yes | 1.3 | 3.2 |

The gain of the higher bound by itself has been shown only in virtual time.

## Options for the rate

| Option | Result |
| --- | --- |
| Close on the list's status, without a request | A reset lists the old run as terminated, and a retry lists it as timed out, although the execution continues |
| Look for successor runs with one more listing | The list lags most during a mass reset, so a reader would get a wrong end marker |
| Raise the bound for all scans | Polling of idle workflows would use it permanently |
| Exempt the list from the bound | An operator could no longer cap the load |
| A total of 2,000, of which polling gets 200 | Chosen |
