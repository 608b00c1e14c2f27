# `dev` did not restart with a damaged map on its first node

An independent model-run test of the operator's tools suspected it from the code, and a test confirmed it.

**Cause.** `dev` read the members only from the first node, although that node would fetch its map from the others. **Fix.** It reads the
first intact map.

**Test.** `LocalClusterRestartTest`.
