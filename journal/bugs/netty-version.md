# The Java client does not start with Netty 4.1

**Found by** an independent model-run test of the clients and connectors.

**Symptom.** With `spring-boot-starter-parent` 3.5.16, `build()` throws `NoClassDefFoundError` for `SingleThreadIoEventLoop`. Release 0.2.0 has this bug.

**Cause.** That parent selects Netty 4.1. `PacedIoEventLoop` and `NettyTransport` use the API of 4.2.

**Open.** Shading Netty was not tried. Setting [`netty.version`](../../docs/installation.md#java) works, and so does Spring Boot 4.2.0.

**Test.** `OlderNettyTest`, an expected failure, hides that class.
