# A throwing subscriber stopped other readers

An independent model-run test of the Java client threw an `IOException` from a subscriber's `onNext`, as Kotlin and Scala code can.
Another reader of the same stream and client then received nothing more.

Readers at one position share a page, and its callbacks run in one loop. `ReaderSubscription` caught only `RuntimeException`, so a checked
exception or an `Error` ended that loop, and the remaining cursors waited for their page forever.

`ReaderSubscription` and the channel's `invokeCallback` now catch `Throwable`. That costs nothing. `ThrowingSubscriberTest` covers both kinds of throwable.
