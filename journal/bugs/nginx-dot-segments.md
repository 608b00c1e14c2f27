# nginx refuses a path whose stream name has too many `..` segments

**Open.** An independent model-run test of the clients got 400 from the packaged nginx for the valid name `a/../../../../x`.

**Cause.** nginx decodes and normalizes the path while it parses the request line, and refuses one that leads above the root. That precedes the
choice of a location. Only `/v1/stream/NAME` is affected.

**Tried.** `merge_slashes off`, and `error_page 400` with a named location. Neither passes the request on. A fix needs another encoding of names
in paths, or must refuse names that are valid today.

**Test.** An expected failure in `nginx.test.js`.
