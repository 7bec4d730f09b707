# A JSON stream over HTTP/1.1 lost requests, and a WebSocket's single call hung

**Found by** a model tester of the clients. Stock etcd has both.

**How it showed.** Of 12 renewals on one chunked request, 7 were answered, all at its end, and the lease had run out. A range over a WebSocket was never answered.

**Cause.** Go's HTTP/1 server throws the rest of a body away when the reply begins, unless told otherwise. And the JSON gateway reads a single call's body to its end, which a socket lacks.

**Fix.** Streams are full duplex. A single call's body ends with its first message.

**The fix had two bugs,** which a model tester of it found. A socket whose body had ended was read no more, so its close went unseen: a lock was given to a client that had left, and each `Observe` leaked.
It is now drained. And full duplex turns off Go's closing of a connection whose body was left unread, so the rest was taken for the next request. Such a stream now closes its connection. A short body, as in Patroni's renewals, is read whole and does not.

**Tests.** `member` `TestALockLeavesItsQueueWhenItsWebSocketCloses`, `TestOnlyAStreamThatMayBeLeftUnreadEndsItsConnection`, `TestAStreamOverHTTP1AnswersEachRequestAsItComes` and `TestASingleCallOverAWebSocketIsAnswered`. `TestOneMessageOfAStreamIsBounded…` now sends to a stream's path.
