# A false 410 at the trim point of a text stream

An independent model-run test of the limits resumed text streams at offset N while they were trimmed to N. About 30% of the resumes got 410,
which stops an `EventSource` for good.

**Cause.** `Utf8Aligner` reads the preceding record to find a split character, and sent any refusal of that read to the client.

**Fix.** A trim up to the reader's offset now ends the search. Other refusals take the response's failure path, so an `EventSource` gets a
transient one as an event. That path also required `Accept` to equal `text/event-stream`, and now finds the type in a list.
Neither change has a cost.

**Tests.** `TextResumeTest`, and `TailFailureTest.eventSourceGetsNoStatusThatStopsItsReconnects`.
