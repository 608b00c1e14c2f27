# Listing cursors

## Problem

A page stops after 16,384 scanned rows. Its cursor was the key of the next row, which contains a stream name whether or not
that matches the prefix. With 40,000 streams in a shard, a listing of `acme/` returned a cursor that decoded to `other/6420`.

## Options

Only the last was built.

| Option | Assessment |
| --- | --- |
| Encrypt the cursor | Needs a key on all nodes, and its rotation. Binary clients route by the hash, so that would stay readable |
| Scan until the next match | Unbounded work for a rare prefix |
| Return only the row's hash | The hash is unkeyed, so 32 bits confirm a guessed name |
| End the page at a multiple of 65,536 hashes | Chosen. With 3 million streams a page scans about 46 more rows at most, on average |

The row count starts after the cursor's own bucket. Otherwise a caller could move a crafted cursor across a row, see the page's
end move, and find the row's name by bisection. A cursor now reveals only how many streams a hash range has.
