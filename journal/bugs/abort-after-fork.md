# An abort on a superseded generation fenced nothing

An independent model-run test found it on real processes.

**Symptom.** The abort was acknowledged, and the delayed open then succeeded in the fork.

**Cause.** The abort took the closed stream for final, but opens are redirected from it.

**Fix.** The leader forwards such an abort to the chain's last generation. An open that goes to the side generation checks that one's fences too.

**Rejected.** Forwarding by one successor at a time, which never ends if two generations supersede each other.

**Tests.** `GenerationTest.abortOnASupersededGenerationFencesTheRedirectedOpen`.
