# `cluster status` timed out if three of the controller's voters were silent

An independent model-run test of the operator's tools paused three voters. The command reported after 33 s that a running node did not answer.
`cluster drain` took 67 s to report a 503, and did not resend after a proxy's 502 or 504.

**Cause.** The node asked the voters in sequence, for 2 s each, and the command waits for 6 s. A change was sent ten times, however long each took.

**Fix.** For an operator's request, the node also asks the next voter after 0.5 s of silence, so it answers within 4 s for five voters. Other
control requests stay sequential, to limit the load on a slow controller. `drain` and `remove` resend after 502, 503 and 504, and stop once
10 s have passed and each URL has been tried.

**Tests.** `SilentControllerTest`, `ClusterChangeTest`.
