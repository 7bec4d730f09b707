# Revocations piled up on a starved leader

**Problem.** On an overloaded machine, a test that lets 4,000 leases run out together got no answer to `TimeToLive` for a minute.

**A wrong guess.** We suspected the wait for the leader's beat, which only counts as recent for 0.6 s. With the member stopped for 300 ms in every 310 the stall came back, and that wait never ran out once.

**The cause.** etcd revokes each batch of expired leases with 16 workers, and starts on another batch whenever it is given one. It finds the same leases again every 3 s, and a worker gives up after 7 s and
proposes the next. So a slow member's queue only grew. A read waits for that queue, and the gate gives each round 3 s, so in the end none succeeded.

Now a leader whose commits take half a second begins no new revocation while any is under way. A quick one still overlaps its batches, since one batch at a time would allow only 16 leases for each commit.

One run each, of two minutes, on a shared 32-core VM:

| the member runs for | longest queue, in entries: before, after | calls that failed: before, after |
| --- | --- | --- |
| 10 ms in 310 | 935, 42 | 9 of 33, 2 of 100 |
| 4 ms in 204 | 1,260, 107 | 12 of 27, 6 of 51 |
| 6 ms in 406 | 2,004, 78 | 9 of 32, 3 of 45 |

The failures that are left are etcd's own limit of 1 s on its wait to apply, after which clients try again.

**A second cause.** The test still failed on busy machines, and starving it of CPU no longer showed why. Holding each sync for 200 ms did. etcd commits its database after any deletion,
so that readers see it, and so each lease's end took two syncs on the applier: 16 of them took longer than a round may. Nothing reads leases except through the batch, so their deletions
now wait for the next commit. With those slow syncs the test ends in 11 s, where it had no answer in 60. **Test:** `sums` `TestLeasesEndWithNoCommitOfTheirOwn`.

**The expected failure.** `TestTimeToLiveIsAnsweredWhileLeasesRunOutOnASlowLeader` shows etcd's limit of 1 s. Its writers each waited for a grant, so slow grants could keep the backlog from forming, and for a while it was allowed to pass. It now sends 1,000 grants at once, and must fail every time. Asking etcd again would not mend the bug, since each try waits for a new backlog.
