# Cancelled replies kept their share of memory

**Found by** a model tester of suspected losses, who cancelled tens of thousands of large reads on one connection.

**How it showed.** All 64 MiB of the budget were held with no call in flight, and another client's read of one tiny key waited for seconds.

**Cause.** A share is released when gRPC frees the reply's buffer. gRPC drops a reply that is queued just after its stream was reset, and never frees it.

**Fix.** gRPC also gives up its caller's hold on the buffer, once the reply is queued and before it ends the call. If the call has been cancelled by then, the share is released (`member/codec.go`). A reset cancels the call before it removes the stream, so no case is missed.

**A wrong guess.** We first looked at each release of the buffer. But the writer makes one as it begins, when every call has ended, so the budget bounded nothing: 96 listings took 1.3 GB. Only the first counts.

| not chosen | why |
| --- | --- |
| Release when the call's context ends | It ends as soon as any reply is queued |
| Release when the buffer is collected | A member whose reads all wait allocates nothing, and collects only every two minutes |

**Cost.** None.

**Test.** `TestACancelledReplyThatGRPCDropsGivesUpItsShare`.
