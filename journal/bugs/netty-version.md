**Fix.** With Netty 4.1, `NettyEventLoop` uses Netty's standard epoll or NIO loop. It then lacks pacing, direct reads and the busy time, which only a loaded
node needs. The TLS name check is set on the `SSLEngine`, because 4.1 does not enable it by default. Compiling against 4.1 found one more call, `ByteBuf.readString`.

**Rejected.** Relocating Netty in the client's jar. `RecordBatch` has `ByteBuf` in its signatures, and the server's modules share the client's classes, so an
application that also uses `EmbeddedCluster` would load two incompatible copies. A relocated Netty would also miss the application's security updates.

**Test.** `OlderNettyTest` runs the client and an embedded cluster with the jars of 4.1.135: plain, and with TLS on epoll and on NIO.
