# nginx did not start with more than 32 nodes

An independent model-run test found it on real processes.

**Symptom.** `ngx_slab_alloc() failed: no memory in upstream zone`.

**Cause.** The shared zone had 64 KiB, and each node takes two entries.

**Fix.** The zone has 16 MiB. Untouched pages take no memory.

**Tests.** `nginx.test.js` lists 3,000 addresses.
