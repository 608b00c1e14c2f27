# Large option values overflowed

Fixed. Found by an independent model-run test of the operator's tools, and by a review of the numeric options. Release 0.2.0 has the first case too.

| Value | Symptom |
| --- | --- |
| `--repair-delay-seconds` above 9,223,372,036 | The controller's leader exited once any node stopped |
| `--max-streams-per-connection 1000000` | The node answered no HTTP request |
| `--max-name-bytes 2147483647` | A long name could be written, but not read by URL |
| `--checkpoint-bytes` from 2^61, or below 29 | The start failed with an error that named no option |
| `--stream-memory-bytes` from 2^61 | The soft heap limit could drop to 1 GiB |
| A resolver's `pollInterval` of 30 to 292 years | It was accepted, but its multiples overflowed |
| Client durations such as `ChronoUnit.FOREVER` | `ArithmeticException: long overflow` |

**Cause.** Unit conversions and products without a bound.

**Fix.** They saturate, so no value that worked is refused. The client's timeouts and the resolver's intervals count as at most 25 years.
A `--checkpoint-bytes` below 29 is refused by name.

**Checked without a change.** One real node served writes, reads and a restart with the largest value of each size, count and duration,
and with the largest `Stream-TTL`, `Stream-Expires-At`, `minIdleMs` and attempt `timeoutMs`. `--max-request-bytes` ran at 32 MiB.
A large `--io-threads` was not run: the operating system bounds it, and all those threads are created at the start.

**Tests.** `PlannerSettingsTest`, `OptionValuesTest`, `ServerCommandTest` and `LongDurationTest`.
