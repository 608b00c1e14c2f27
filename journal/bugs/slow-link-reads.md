# A large record never arrived over a slow link

An independent model-run test of the Java client read one record of 4 MB at 600 KB/s. The client closed the working connection every
5 s and started again, without an error.

**Cause.** Only a complete frame ended a connection's silence. The allowance for large transfers used the requested page size, although
a page has at least one whole record, and pushed records had none. A download longer than the request timeout would also have been repeated without end.

**Fix.** `FrameDecoder` reports each read that continues a frame, and that ends the silence of the connection and its subscriptions. A read or a
new subscription does not time out while its connection receives such a frame.

**Cost.** A read can exceed its request timeout. A connection that stalls inside a large frame is replaced only by the silence timeout, 4 s or more,
even if its node is announced as the leader.

**Tests.** `SlowLinkTest`, and `FrameDecoderTest.reportsEachReadThatLeavesAFrameIncomplete`.
