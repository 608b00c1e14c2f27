# A line feed in a Python record gave other attempts each other's results

An independent model-run test found it on real processes.

**Symptom.** After `append_encoded` with indented JSON, a fenced attempt's `prepare` succeeded, and a valid one's failed.

**Cause.** The WebSocket has one operation per line. The node counted more operations than the client, so every later result had another index.

**Fix.** An operation with a line feed goes as a request, like one that is too large for a message. Replacing the line feed would have changed text that the manual says is stored unchanged.

**Tests.** `test_writer.py`: `test_line_feed_in_encoded_record_shifts_no_result`.
