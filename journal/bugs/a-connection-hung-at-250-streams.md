# A connection hung at 250 streams

**Found by** a model tester of the clients, with a gRPC client that offered both `h2` and `http/1.1`. Its 251st watch waited for good.

**Cause.** Such a connection is served by net/http, whose default limit was left in place.

**Fix.** It has etcd's limit, as other connections do. That costs nothing.

**Test.** `TestAConnectionThatAlsoOffersHTTP1TakesHundredsOfStreams`.
