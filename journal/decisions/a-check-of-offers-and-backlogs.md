# A check of offers, backlogs and streamed copies

**Problem.** Since [the last independent check](a-check-of-polls-and-verdicts.md), a follower can acknowledge a write before its leader knows of the commit, a recovery opens before its mirrors have the archive's backlog, and several syncs have gone. So a model that wrote none of that code recorded what clients sent and received while fleets failed, and judged the records against [the promises](../../docs/concepts/promises.md).

**Result.** No client got a wrong answer, and no acknowledged write went missing without an override. One run lost writes for good, when every machine that held them burnt within a second. Two assumptions about Kubernetes were wrong, and two tests are weaker than they were.

## What was judged

| promise | what the record must show |
| --- | --- |
| 1. No acknowledged write is lost | Each is in the last listing, once, at its revision. Large values match their hashes at every member |
| 2. An override's guarantee is true | A blocked cluster answers nobody, and what is given up is a suffix past the guarantee |
| 3. One generation takes writes | No earlier one answers a call that began after a later one had answered. The ledger keeps each write that it confirmed |
| 4. The freshest log is kept | No sealed log is fresher than the source, and no spoiled volume answers under its old ID |
| 5. Reads and watches | Every reply and event equals a model's, and no revision goes back in real time |
| 6. Leases and locks | No lease ends early or comes back, and no lock has two holders |
| 7. No guessed state | Each generation has a majority's evidence, and `audit` passes |
| 9. Restores | A restored copy equals the model at its revision or time |
| 10. Adoptions | All of the above, over the old cluster and the new one together |

Promise 8, which keeps tenants apart, was not judged.

## The runs

There were 23 runs, on six builds from 355f46ae to ad6e59db. Six were on the last. Ten were on plain hosts, of which four dropped unsynced writes at each power cut, and two were rolling upgrades from 9e8158b. Two others each adopted three clusters amid crashes. One more was void, because the recorder crashed, and was repeated with the same seed.

| counted | total |
| --- | --- |
| Faults | 436, among them 29 power cuts that were aimed at a recovery |
| New generations | 145 |
| Acknowledged writes | 388,809 |
| Reads, and watch events | 415,675, and 1,923,874 |
| Leases | 31,663 |
| Overrides | 26, which gave up 1,897 writes, all past their guarantees |
| Restores | 38, all equal to the record |

**Offers.** The earlier traffic seldom asks the leader at the right moment. So one client now writes, grants or revokes at one member, and at once reads, renews or asks the time left at all the others. Dropping 3 of 16 packets between members makes their acknowledgements late. All 182,882 such answers were right. To see that this can fail, a build was made whose leader does not wait for its offers. One short run of it showed 21 revisions that went back and 5 wrong answers about leases. Reading rule 22 and its code found no fault either.

At that loss of packets, a cluster that had lost its leader was down for up to 17 s.

**The ledger.** Eight times, two operators were cut off together, and the third took over, confirmed writes and died. The two always went on with those writes. Three times they first had to undo entries of their own.

**Copies and backups.** Databases of 90 to 160 MB were regrown from one voter while new members were killed. In one run the backups were encrypted and streamed to SeaweedFS. Streams that a kill cut short failed, and the later backups restored whole. Nothing outside a member shows whether a copy was passed on, or whether the bound on unapplied entries was reached, so these runs say little about either.

## A backlog can be lost

Four further runs took the store away, wrote 30 MB to each of four clusters, and burnt the zone that had their majorities. A second fire followed the first recovery. A fifth was void, because the script could not put the store back.

| what burnt next | when | outcome |
| --- | --- | --- |
| The lone voter | Within 0.3 s | All 10 such clusters recovered by themselves, with every write |
| The lone voter, and the old mirror's machine | After 3 s | Both recovered by themselves, with every write |
| The same two machines | Within 0.3 s | Both were blocked. About 320 entries of each were in no copy |

The loss was not silent: `plan` counted it, and `salvage` named the gap and failed. It takes four machines in three zones and a store that is down, and the same fire a moment earlier would have defeated any design. But the manual said only that `salvage` prints the newest writes, so [the limits](../../docs/reference/limits.md) now say that the backlog itself is gone.

## Assumptions

[The list of assumptions](assumptions.md) has eight more. The two that were wrong concern Kubernetes' evictions and watches, and could cost an outage but no data. Both are fixed, and the Kubernetes drill passed afterwards. The checker wrote those fixes, and nobody else has reviewed them.

## Tests that were changed since ddde32ba

| test | as strict as before? |
| --- | --- |
| `TestAnInstallTakesOverAnIndexOnlyOfItsOwnRows` | **No.** The test now tells the code whether the index fits. Nothing offers a wrong index to the member's real check |
| `TestWritersWaitForALeaderThatIsSlowToApply` (87ff05a0) | **No.** It failed because writers that arrive together all pass the bound, and it now sends them one at a time. The member is unchanged. The manual states that limit, which costs memory and no data |
| A busy leader's slow disk, in the seeded simulation (a7f7b1c5) | Yes, with the same limits. The disk now stays slow, so a restart that cures it is covered only for a leader that is not busy |
| A promise follows its volume (ac37fa47) | Yes. It excuses only a command that reads nothing, and it checks again on arrival |
| The drill's slowest probe (21b5b2f7) | Yes, for any real outage: a probe that fails or waits over 250 ms still counts. With shards or outside faults, clusters that kept their quorum get lower figures, which can't be compared with earlier ones |
| The drill's prepared kills (c143e8ed) | Yes. The outage still counts from the first signal |
| `TestALoggedEntryThatWouldEndEtcdChangesNothing` (55535406) | Yes. It had read entries that nobody had acknowledged |
| The last right copy (06238cc6) | Yes. The same key must be shown, in a longer listing |
| `TestNoPlaceIsBlamedUnlessTheOthersHearEachOther`, `TestALoneVoterSendsOneUrgentCopyFirst` and `TestAdoptWithTLSAndAuth` | Yes. Each asserts behaviour that changed on purpose |
| The Kubernetes controller's tests | Yes. They were ported to another fake client, and three look at the same outcome in another way |
| The modelled fleet | Yes, and it now bounds handshakes. Its agents no longer look for revoked clients, which it never asserted |
| The three of 848ff6e2, `zone-stalls`, Patroni, the contenders' notice of a fault, the seeded adoptions, both drill scripts, and two expected failures that became plain tests | Stricter |
| Stubs in `detect`, `reconcile`, `operator`, `etcddir` and `mirrored`, expected wording, and the weakened rules' seeds | Yes. No assertion changed its meaning |
