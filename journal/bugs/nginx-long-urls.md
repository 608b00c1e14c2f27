# nginx refused a tail of 100 streams

An independent model-run test through the packaged nginx got 414 for a URL of 9,310 bytes.

**Cause.** nginx's default limit is 8 KiB. **Fix.** The configuration has the nodes' own limit.

**Test.** `nginx.test.js`.
