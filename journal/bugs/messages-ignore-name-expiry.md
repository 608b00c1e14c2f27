# Messages and side generations ignored their name's expiry

An independent model-run test found it on real processes.

**Symptom.** After the TTL of a name, its answers were gone, but its backend messages and its conversation stayed. A workflow that outlived its only generation wrote on without a TTL.

**Cause.** Only a generation that could become the alias inherited the expiry, and the name lost it with its last generation.

**Fix.** A create without an expiry and a side generation inherit it too, also from a `PUT` that no generation has adopted yet. A repeated create without an expiry matches any. At feature level 3, the conversation's tombstone keeps the expiry for a generation that expired while open. Messages that are already stored keep having none.

**Tests.** `NameExpiryTest` and `ExpiryPathsTest`.
