# A slow reader held up small listings

**Found by** a model tester of the clients, who read a listing of 30 MB at 200 KB/s.

**How it showed.** Another client's listing of ten tiny keys got no answer in 40 s, and nor did a deletion with `prev_kv`.

**Cause.** Each key is charged as the largest row that there has been. After one value of 1 MB, any nine keys waited for the budget of large replies.

**Fix.** A request that would have to wait has its rows measured first, where they lie, up to the size that would spare it the wait (`member/replysize.go`).

**Not chosen.** Taking a slow reply's share away would leave memory unbounded, and cutting its client off would punish a slow link.

**Cost.** While a budget is spent, each request that needs it reads up to 8 MiB more.

**What remains.** A reply that is truly large still waits for a slow reader.

**Test.** `TestASlowReaderHoldsUpNoListingOfSmallValues`.
