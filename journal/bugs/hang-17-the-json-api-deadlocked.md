# The JSON API deadlocked (hang-17), and a request had no limit (access-5)

**Found by** a model tester of the clients, with 1,000 JSON clients on one member. The missing limit was admitted in `assumptions.md`.

**Cause.** The JSON gateway reached the gRPC server through `net.Pipe`, which has no buffer. gRPC stops reading while it has much to write, so both ends waited for each other.
A request's headers had a time limit, but its body had none, and no limit on its size.

**Fix.** Writes to that pipe never wait (`member/pipe.go`). A socket pair would only have made it rarer. The body of a single call has a minute to arrive, and a size limit that follows the cluster's own.

**Tests.** `TestBothEndsOfTheJSONGatewaysConnectionCanWriteBeforeEitherReads`, `TestAnHTTPRequestIsBoundedInTimeAndSize`.
