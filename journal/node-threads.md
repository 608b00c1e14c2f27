# Threads and ports of a node

## Problem

A packet costs 10 to 15 µs of CPU, and applying an append far less. Sockets therefore need several cores before the
replicated state does. The same node code also has to run in a single-threaded simulation.

## Choice

One shard loop owns every replica of a node, its peer connections and its log. Several I/O loops own the client and HTTP
sockets, and exchange batches with it. A machine that needs more shard loops runs more nodes.

The alternative, a loop per subset of the shards, was not built. It would put a thread hand-off in front of the shared
log and each shared peer connection.

The HTTP gateway uses the Java client's routing channel, so resends and resubscription exist once. The price is an extra
encoding step for each HTTP request and subscription.

All protocols share one port, told apart by their first bytes, so a node has one address. A connection is moved to its
owning loop once, after those bytes.

## What went wrong

Closing an I/O loop closed its sockets before the queued task that ended the tails had run, so readers saw truncated
responses at shutdown. The gateway now closes first, and the loop waits for that.
