# Idle long polls made nginx answer 502

An independent model-run test through the packaged nginx polled an idle stream with `timeoutMs=120000` three times. After 60 s, all other
requests got 502 for 5 s.

**Cause.** nginx counted its read timeout as a failure of each node.

**Fix.** A request whose `timeoutMs` or `keepAliveMs` is 50 s or more has a read timeout of 310 s. Others keep 60 s.

**Cost.** Such a request waits longer for a paused node.

**Test.** `nginx.test.js`.
