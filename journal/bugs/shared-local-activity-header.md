# A shared header lost a local activity's records

An independent model-run test of the Java Temporal plugin passed one `Header` to parallel local activities through an interceptor. One was retried after
a timer, and its records were lost without an error. With an immutable header, the workflow task failed forever. Release 0.2.0 has both bugs.

**Cause.** `OutputRegistry` put the invocation's key into the caller's map, which the SDK reads again for such a retry.

**Fix.** It passes a copy. The constructor for that [depends on the SDK's version](older-sdk-local-activity.md). The TypeScript plugin already copies its headers.

**Test.** `SdkExtensionsTest.localActivitiesCanShareAHeader`.
