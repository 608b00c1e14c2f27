# A node's message appeared twice, or never

An independent model-run test got a subgraph's tokens and then its whole message after a resume, and no message from a retried node that reused its id. LangGraph omits the messages
whose ids it has streamed, and knew neither the replayed ids nor the withdrawn ones.

Its set of ids now asks the queue whether the message has a visible item. The journal tests of both languages show both cases.
