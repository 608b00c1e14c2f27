# The CLI could not address a host name with an underscore

An independent model-run test of the operator's tools got "unsupported URI" for `--url http://db_1:4000`, a name that nodes accept.

**Cause.** For the JDK's HTTP client, such a URI has no host.

**Fix.** `ClusterApi` resolves that name itself before each send, and uses the address. With `https://`, the certificate would then be
checked against the address, so the command fails with an error that names the cause.

**Cost.** A proxy sees the address in the `Host` header. Other users of the JDK's client, such as the benchmark, still refuse these names.

**Test.** `ClusterChangeTest`.
