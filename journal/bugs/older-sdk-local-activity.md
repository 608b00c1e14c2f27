# A local activity failed with Temporal's Java SDK 1.38.0

**Found by** an independent model-run test of the Java Temporal plugin. No release has this bug.

**Symptom.** With SDK 1.38.0, each workflow task that started a local activity failed with `NoSuchMethodError`. The plugin of 0.2.0 works with that SDK.

**Cause.** The [copy of the header](shared-local-activity-header.md) called `LocalActivityInput.getActivityId` and the constructor with that id. SDK 1.38.0 has neither.

**Fix.** `LocalActivityInputs` checks for the getter once, and otherwise uses the older constructor. Always using that one would drop an explicit activity id in 1.42.0.
The plugin's code calls no other method that 1.38.0 lacks, except from the overrides in `HeaderCopy`, which that SDK never invokes.

**Test.** `LocalActivityInputsTest`, with the getter renamed. The test suite still runs only with 1.42.0.
