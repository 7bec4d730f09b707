# A check from outside

## The problem

The drill, the fault tests and the seeded simulation were written with the product in view, and share its
ideas of what can go wrong. So the promises were listed again from the documents alone, and checked by a
separate recorder that uses only the `requorum` command, etcd's Go client, signals and file edits. It shares
no code with the drill and is not kept here, so that nobody tunes the product to it.

## Method

A run is a new fleet of 12 machines and 3 operators, with four clusters of 3 and one of 5. Its seed draws the
world (instant or reference, regional or zonal), a lease of 4 to 9 s, and a subset of 24 kinds of fault. For
40 s a fault begins every 1 to 4 s on average and lasts up to 12 s, so they overlap. Then all is revived, whatever stays
blocked is overridden, and every cluster has 100 s to be whole.

| what fails | how |
| --- | --- |
| Zones, machines, operators, everything | Killed or paused; volumes kept, unreachable or lost; an operator's disk lost |
| Members, agents, operators, the scheduler | `SIGKILL`; `SIGSTOP` for members and agents |
| One volume | Wiped, rolled back by 6 s, or its log overwritten or cut |
| A majority | Wiped, or paused out of reach while the rest lag; then overridden, and the paused members woken before their agents |
| People | `drain`, `replace`, an override with the wrong plan |

Reports are also delayed. Clients sit on the stable address and on every address that a member has ever had.

Each write is a transaction that reads three hot keys, sets one, and creates a key of its own. The final
listing then gives the one true order with no search, even after an override has compacted the history.
Every reply is checked against that order and against real time. The generation comes from the reply's term.

To show that the checker can fail, three records were each doctored in 18 ways, such as a write dropped, a
stale read of either kind, a reply from an old generation, a watch event dropped or repeated, and a
certificate with the wrong source. It found 17 in all three. The last, an inflated guarantee, it found in
the one record where an override had lost writes.

## What it found

**A paused leader revoked every lease when it woke.** In 3 of the first 27 runs, a lease that was renewed
twice a second was gone after a pause of the leader's zone. The member held leases by renewing them, which a
frozen process can't do, and on waking etcd's own expiry ran first. Stock etcd does the same.

| option | result |
| --- | --- |
| Step down on waking | Not built: it races with etcd's timer, which is due at the same instant |
| State it as a limit | A paused zone is one of the main cases, and locks would be lost for nothing |
| Pass etcd's expiries through the member | Chosen. It needs one private field of etcd's server, set by reflection; a version that renames it fails at every boot |

The member now forwards an expiry only after hearing a quorum, and otherwise restarts all leases. Both tests
failed 5 times of 5 on the old code and passed 5 of 5 on the new.

**An override that needed a person looked like a recovery.** In two runs a cluster had no voter left to seal, so
its override waited for `--confirm-stopped`. It showed as `Recovering` for as long as we watched, and the runbook
says that that needs nothing. It now stays `Blocked`.

Two more came from reading the history of tests that had been changed:

- **Expired leases held up the rest.** Renewing one blocks, etcd lists them first, and there were 64 slots. With
  128 of them, 4 of 20 clusters lost a lease that should have been held. The change above removed the
  renewals, and with them the test's 1.2 s margin, which a busy host could have missed.
- **Pruning could delete the only sound backup.** Its test had gone from keeping one to keeping three when
  pruning stopped reading records, and that hid a truncated backup being counted. The old assertion is back.

The floor test had stopped checking that a floor is committed, and the guided linearizability search had never
been compared with the naive one after an override. Both checks were added, and passed. A test of bad volumes
that had been halved for time has all 34 cases again.

One wrong guess: two runs seemed to show a learner that had served. It was a voter just removed by a
rebalance, whose `Status` said that it had not joined yet. The message was corrected, and the checker now
ignores a status that has no term.

## Results

[Promises](../docs/promises.md#how-much-was-checked) has the counts. After 124 runs on earlier commits, the check
was repeated with new seeds at cdd8a59 (from 7100, 7200 and 7300; 14 runs) and at f7aaa34 (from 8100, 8200 and
8300; 6 runs). The last six happened to carry out no override. A seed fixes the fleet and the order of the faults,
but not their timing against the product, so it does not replay a run.

Seed 7103 was flagged, and is no fault: every volume of a cluster was wiped before its first backup, so the override
was refused. Its plan did say that one returning volume would be enough, where three are needed. That was fixed afterwards.
