# A delayed `PUT` of the Python client recreated a deleted stream

A model-run review of the release found it.

**Symptom.** A proxy held a copy of `create_stream`'s request until the stream was deleted, and the copy created it again.

**Cause.** HTTP had no precondition for a create. The Java client's binary command has one.

**Fix.** `Stream-Create-Incarnation` passes that precondition through. The client sends 1, and repeats the request with the value of a 410. A node of 0.4.0 ignores the header.

**Rejected.** Accepting `Stream-Incarnation` on `PUT`, which a node of 0.4.0 refuses during a rolling upgrade.

**Cost.** A second request, with the body, once the name or any purged name of its shard has been deleted.

**Tests.** `test_delayed_copy_of_a_create_leaves_the_stream_deleted`.
