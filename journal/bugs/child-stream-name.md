# A reader of a child's id changed the child's stream name

An independent model-run test of the connectors tailed the id of an ended child. `getStreamName` then returned that empty stream instead of
the root's, which held the child's output.

**Cause.** The resolver creates and closes a stream for any ended workflow that has a reader. Both plugins took any claim as proof that the
child had outlived its root.

**Fix.** The plugins ignore the stream of an ended child if it has no committed or prepared record. The resolver still creates it, because it
does not know `separateChildStreams`, and the reader needs its end marker.

**Cost.** A child that outlives its root and then writes nothing has its own name only while it runs.

**Tests.** `ChildResolverTest.readerOfAChildsIdDoesNotChangeItsStreamName`, and "a reader of a child's id" in `temporal-chains.test.js`.
