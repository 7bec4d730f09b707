# Proposing a lost write again

**Problem.** When a zone died in `storm`, about 2,000 requests failed or ended unknown. In a smaller fleet 54% of those were writes that a survivor had forwarded to a dead leader.
Raft forgets a forwarded proposal, so each waited for its client's time-out, though the cluster took writes again long before.

## Options

| option | why not, or why |
| --- | --- |
| Send it again after a change of leader | In a trial, five of about 12,400 requests were applied twice |
| Give each write a ticket, and have leaders refuse a repeat | It changes what is stored, and the table must survive snapshots and restarts. A member of the last release would apply both copies |
| **Name a term, and wait for an entry of a later one** | Nothing is stored, and Raft itself drops a proposal of another term. This is [rule 20](../../docs/internals/safety.md#20-a-write-is-proposed-again-only-once-it-is-lost) |

Raft panics if a follower is given a proposal with a term. So a follower now hands its proposals straight to the transport, and they no longer wait for its own sync.
A carried member had a rule of its own, which ran as it thawed. A generation's terms are all above the last one's, so the new rule replaced that, and covers members that rejoin as learners too.
The members' own barriers take the same path, within one generation.

## What the seeds showed

In 20,000 seeds, 20,643 writes were proposed again, and none was applied twice. Each weakened form applies one twice:

| weakened form | first seed to show it |
| --- | --- |
| The proposal names no term, so a deposed leader passes it on | 13 |
| It is lost as soon as Raft's term changes | 21 |
| A snapshot hides nothing | 244 |
| One that names no term is lost at an election | 660 |

The rule also wants the applied term to be Raft's current one, since a detached process can apply a stale tail. That part is argued, and has no weakened form.

## A wrong guess

I took it that any leader keeps to the term, since Raft checks it. But a leader of 9e8158b first judges a change's login, and then *sets* the term to its own, or passes the change on.
So a grant or a lock with a login could have been logged in a later term, and twice. Asking a leader for its release would not do, since the next process at that address may be older.
Instead a new leader marks its heartbeats. Only then does such a change name the term, and its token travels in a field that an older member ignores, which leaves the term to Raft.
With a real leader of 9e8158b paused under load, every put succeeded, 13 grants and locks timed out, and no key was written twice.

## What it gained

With 24 callers at two followers while the leader is paused, 18 calls timed out without it, and none with it. [Which member a client gets](which-member-a-client-gets.md) has the figures for `storm`.
