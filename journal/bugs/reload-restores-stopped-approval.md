# A new message and a reload restored an approval from before a Stop

An independent model-run test of the chat transport approved one of two calls, stopped after the stream's end, sent a message, reloaded, and
approved the other call. Both tools ran.

**Cause.** A request ended the stopped calls of only its continued message. The backend saved the other messages with the approval, and the
reloaded page did not know of the Stop.

**Fix.** A request ends the stopped calls of all its messages.

**Cost.** One map lookup for each message of a request.

**Test.** `stopped-answers.test.js`, "a stopped call stays ended after another message and a reload". The case also passes in Chromium.
