# Three open cases of an ended child's lookup

An independent model-run test of both Temporal plugins showed each on real processes. No fix was tried. They are expected failures in
`StreamOwnershipTest`.

| `getStreamName` returns | Trigger | Cause |
| --- | --- | --- |
| A stream without the run's records | A child writes to its root's stream and continues as new, and the root ends | Since [that fix](continued-child-lookup.md), a running successor decides, whatever the closed run wrote |
| The root's stream, instead of throwing | A child outlives its root and ends, and its own stream is deleted | `usesOwnStream` takes the deleted stream for one that never existed |
| Only a reset run's records | A child writes to its root's stream, both end, and the child is reset | `usesOwnStream` accepts the later reset's claim |
