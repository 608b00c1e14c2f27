# A conversation showed an answer after the next question

An independent model-run test found it on real processes.

**Symptom.** The backend waited for a workflow's result and then added a message. The answer's late commit followed that message, or the next execution's answer.

**Cause.** A conversation is ordered by the arrival of commits, and `ordered` compared only the attempts of one stream.

**Fix.** `ResolverGate` also compares the prepared attempts of the name's last eight aliases (`ConversationOrder`), for a message and for an `ordered` prepare of a generation that did not commit last. The leader holds a message until each is decided, or a resolver has found it running since the message arrived. A message has no attempt number, so each held one raises the number that later announcements carry.

**Rejected.** Accepting the message and positioning it later. A read of the conversation would then miss an acknowledged write.

**Cost.** Up to eight more row loads for a message and for an execution's first prepare. While a prepared attempt stays undecided, as in a resolver outage, messages get `OVERLOADED` after 2 s. The TypeScript resolver only polls, and the HTTP API has no request that reports a running attempt, so with it they wait until the engine decides. `generations.test.js` has that as an expected failure. Prepares without `ordered` are not ordered across generations.

**Tests.** `ConversationOrderTest`, and `GenerationWorkload` in the simulation.
