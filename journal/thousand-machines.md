# 1,000 machines

## Questions

One host runs at most 120 nodes, on saturated CPUs. Only separate machines can answer these:

1. Do 3,000 nodes with TLS, tokens and a backup found a cluster with 0.4.0, upgrade and finalize?
2. Does a feed page of 6,000 shards become `upToDate`, and what does one consumer cost its node?
3. Does the checked load hold through the loss and repair of 5% of the machines?
4. Does an idle node's CPU rise with the cluster's size, and do its unused connections close after a repair?

A run on 96 machines tests the scripts first, and gives the second point for the growth.

The founding with TLS failed, so one more question follows: does it finish with the fix? That needs 2,880 processes, but only the seeds need machines of their own.
