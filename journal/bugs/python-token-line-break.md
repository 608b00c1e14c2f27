# A Python token from a file failed every request

An independent model-run test found it on real processes.

**Symptom.** A token that ends with a line feed worked on the WebSocket, and made aiohttp raise `ValueError` for requests.

**Cause.** Only the WebSocket stripped it.

**Fix.** `NodePool` strips it for both. We expected the same in Java, but a test showed that the node accepts such a token in a handshake.

**Tests.** `test_tokens.py`: `test_token_may_end_with_line_break`.
