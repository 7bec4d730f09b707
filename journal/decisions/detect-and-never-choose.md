# Detect a difference, and never choose

This replaces the voting of [copies are not witnesses](copies-are-not-witnesses.md) and [disputed copies](disputed-copies.md).

**Problem.** The operator compared hashes and replaced the minority. A new member is a copy of the leader, so it had to
know which copies were independent: it tracked sides, originals, overwrites, doubts, numbered rulings and former databases,
in nine record fields and 49 files. All but one of the faults that the [check from outside](independent-check.md) found were there. It
still lost data. With a wrong leader, and the two right volumes out of reach one after the other, both were replaced, all three
then agreed, and the right ones were deleted.

A copy now proves itself by its own sums, which removes the common cause, a damaged disk. What is left is a bug in apply, version skew or
memory that flipped before it was summed. For those a majority is no evidence, since replicas share their bugs and new ones share their leader.

## How the cluster is shut

| option | |
| --- | --- |
| Keep the rulings, one for the whole cluster | It needs a call, a note on each volume, a field in each lease and challenge, and a way back after a ledger rebuild. A member out of the operator's reach went on for up to a lease |
| Withhold leases | Up to 60 s late, and voters renew their own |
| **etcd's `CORRUPT` alarm** | Chosen. One entry in the log. Every answer already needs a proof of quorum, so no member can answer without having applied it. It stops writes and compaction, travels in snapshots and through recoveries, and a member can raise it with no operator |

etcd does not check the alarm on a plain range, so the gate does.

## How it opens again

| option | |
| --- | --- |
| Name the wrong copies, and replace them in place | The wrong ones must go on voting, so each needs a bar of its own, and the leader must be moved before anything is copied. That was most of the old code |
| **Name the right copy, and override to it** | Chosen. It needs no quorum, and reuses the fence, the certificate and the kept volumes. The leap in revision is wanted too: clients may have seen the wrong copy's revisions, and watchers must list again |

The alarm is cleared by an entry in the new generation, before it opens. To drop its row in the rewrite would miss an alarm that is still in the log's tail.
A member refuses to clear it once it has held a lease, so a late call can't open a later dispute.

While a person is awaited the planner only keeps members running. The old code replaced and recovered as usual, and most of its special cases
came from that.

**The price.** One wrong follower among five used to cost nothing, and now costs an outage until a person comes. That is accepted because
damage on a disk no longer gets this far.

## What the seeded simulation corrected

- A member that restarts may have an open gate for a moment, because it has yet to replay the alarm. It can't answer, since its proof comes later in the log.
  The test looked at gates, and now sends them requests.
- A recovery that began before the alarm was noticed never opened (seed 976). A survivor refused the snapshot, rightly, and held the learner's place. A stuck learner is now replaced before a generation opens too.
- A power cut can leave the right copy behind every log (seeds 34 and 80). It keeps its keys, and `keep` asks for `--accept-data-loss`.
- A promotion that ended just as a dispute began stayed on record as a proposal (seed 600745). The fence then had to allow for both memberships, and `keep` asked for `--confirm-stopped` with two of three voters sealed. The record now follows a proved membership in a dispute too. If no quorum is seen after the change, it still asks.
