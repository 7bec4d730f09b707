# No write waits for one slow machine

**Problem.** In the full fleet, six VMs lost about 60% of their CPU to their neighbours for up to 50 s. The waits of their clusters took the p99 time to writable from 1.8 s to 5.8 s, and no machine was judged sick. In nine waits of ten, a voter's or the client's VM had over 30% of its CPU withheld. On one host, a disk that was capped at half of what it was asked for took writes from 3 ms to over 200, and they were still there after 80 s. A worse disk healed, because the planner acted only on a fixed wait of 300 ms, and the gateway on one of 1 s.

The target was no wait over 0.3 s, no failed request, and within 1 s writes that take at most twice what the other voters allow.

## Where a write waits for one machine

| place | why it waits | what is done |
| --- | --- | --- |
| The leader | etcd's loop sends nothing while it saves, so a write waits for up to two of the leader's saves, even though the followers alone could commit it | It hands over |
| The member that holds the client | It must save and apply the entry before it can answer. A linearizable read waits for the same | Its clients are asked to dial again |
| A mirror of either | A leader's save ends only when its mirrors have it. A follower runs at most eight saves ahead | The wait counts as the member's own, so it steps aside. The mirror then moves |
| Polls and marks | They need a majority and one other voter | They ask the quickest voters, and the others within 10 ms |
| Any other follower | It is outvoted | Nothing, until it has lasted a minute |
| Any voter of a cluster that has only a bare majority left | Every commit needs it | Nothing helps but the repair, which now places members elsewhere |

## Who decides

| option | for | against |
| --- | --- | --- |
| The operators, from the agents' reports | One verdict for a machine, against the whole fleet | A member reports every 500 ms and an agent every 250, and a look and a step follow. Each needs the starved machine to run. It came to 2.3 s or more, with a margin against hiccups |
| The followers, from how late their leader is | It needs nothing from the slow machine | All that followers can do alone is an election, and all that a gateway can do alone is to cut a connection. Both can fail requests. And since the gateway sends clients to the leader, no follower's client is waiting |
| The agent, against figures that the operators have given it beforehand | No round trip when it matters | When a whole host or store stalls, every agent holds an old figure and thinks that it alone is slow |
| **The member, against its own past, and then against the other voters' answers** | Only the member can hand over and send a GOAWAY, so it has to run in any case. The comparison is fresh, and is with the very machines that would take the work | A machine that does not run at all does nothing. That case is [a silence](acting-sooner.md) |

We built the last for leaders and clients, and the first for all that is dear to move or that people must see: mirrors, members, wills, `status` and the alert. Both use one test, `strain.Slower`: at least 4 ms, and four times as long.

We had feared that a starved machine could not report on itself in time. But one that has 40% of its CPU runs many times a second, and a hand-over takes a few milliseconds of that. What it can't do is to time the others, since its own pauses are in every figure. So each voter gives its own figure. The asker's figure errs toward quick, and the answers err toward slow.

A slow machine is only a preference to the planner, and not a state like `sick`. A sick or failing machine may keep no mirror at all, and a joiner there can be given up. With a false verdict on a crowded host, that would have cost cover or a copy.

## What is measured

**Waits are counted by time, in slices of 100 ms.** A count of samples means 3 ms of evidence for a busy cluster and a second for a quiet one. A wait has *lasted* if four of the last five slices that had any wait were slow. A healthy VM of the full fleet was silent for over 50 ms about twice a minute, for over 100 ms once in four minutes, and for over 250 ms once an hour. Only the last can span four slices, so we expect about one needless, graceful move an hour for each such VM. That is calculated, and has not been seen on VMs.

**The wait for a core is how late a timer is.** The kernel's count of stolen time has steps of 10 ms, and sees neither a quota nor a paused process. Its count of time in the run queue does not see a hypervisor. A late timer sees them all, and works for a simulated machine too. The agent sets 40 a second while anything is synced, so that its members need not. The kernel's counters are still read once a second, which takes 0.18 ms on a host with 32 cores. They name the cause, and they tell a machine that is robbed from one that is busy.

**A machine's own past stays with its agent,** so an operator that restarts has the same verdicts 2 s later. Without the past, a leader whose mirror is in a far zone would look slow for ever, and would hand over to a voter that is just as far from the others.

A reading is reported only when a wait has changed by half and by 1 ms, or a share by ten points. An idle machine's reports therefore carry none.

## What it gains

[The manual](../../docs/reference/performance.md#a-slow-machine) has the figures and their method. They compare one commit with itself, with stepping aside and the verdict taken out, so they show what this change gains by itself.

- **Met:** no request failed, and within 1 s writes were back at 3 to 5 ms. With a machine that was stopped for 60 or 120 ms at a time, that took half a second, and no write waited for more than about one stop.
- **Missed:** with a capped disk, the longest write took 0.56 to 0.77 s. Each save took 100 to 300 ms there, and a call that is already at the slow member needs two or three of them.
- **No gain** when the stops lasted 300 ms, since the followers already elect another leader during the first.
- **The limit of what is seen:** with stops of 12 ms in every 20, the mean wait is near the 4 ms that counts. Seven leaders of nine moved, after more than a second, and the worst cluster's writes stayed at up to 6 ms against 3.
- **With every disk capped,** no leader moved in three runs.

A leader that steps aside first lets its own calls end, since a change of term costs each of them another save. We timed three limits on that wait, with the capped disk:

| limit | runs | longest write, ms | runs that still had slow writes after 1 s |
| --- | --- | --- | --- |
| None | 6 | 539 to 764 | 3 |
| **200 ms** | 3 | 556 to 774 | 0 |
| 500 ms | 6 | 415 to 761 | 3 |

The longer wait has a better median, but no limit meets 0.3 s, and only 200 ms met the second in every run. These are few runs.

In a run of 130 s, the machine was called slow after 2 s, and its four members were being replaced after 61 s.

## What we got wrong

- **Telling the heir to stand at once.** A hand-over waits for up to two slow saves, because Raft's word to the heir leaves from the same loop. We wrote a short cut that sent it directly, and dropped it before it ran. It leaves entries behind that were never sent, so the term does not end whole. A compare-and-swap that is then proposed again and does not match must be answered as unknown (rule 20). The quicker move would have failed requests.
- **Taking a member's own CPU time as the only sign that the load would follow.** When 3,000 clients joined twelve clusters on three cores, no member had a quarter of a core. Sixteen stepped aside, and the gateway chased seven crowds twice. A member with a crowd now needs its agent's word that the machine is slow and its cores are not busy.
- **Timing only the members' syncs.** A keeper with no members then had no figure. Its disk was capped at 30 writes a second, and it kept all five of its mirrors. The keeper now times its saves too.
- **A fixed 30 s before a machine is used again.** A disk that all work has left shows no trouble, so its mirrors would come back twice a minute. And a machine that had just been emptied counted as well, and as the best place for new members. The time now doubles with each relapse, and is 16 minutes after a minute of trouble.
- **Leaving the mirrors to the operators' next sweep.** They left after 8 s. A change of verdict now has every cluster looked at.
- **Only the agent watched the CPU.** That misses a member that is starved alone, as in a control group of its own. A member now also times its own ticks, and looks closely after one that is 20 ms late.

## What is left

- A call that is already at the slow member waits for two or three of its saves, or for one of its pauses. No graceful move can shorten that. It would take a gateway that can send a request again.
- A machine that is stopped for long enough looks hung, and a gateway may then cut its clients. In one drill of six clusters on a crowded host, stops of up to 500 ms failed 3 of 7,564 requests that way, and stops of up to 200 ms failed none of 7,663. We did not trace those three.
- `storm-starved` has run only as a small copy, on a host that was too crowded for its times to mean anything. So nothing yet shows how much of the full fleet's 5.8 s this removes.
- Followers that a write does not wait for are not timed by their leader, so a machine whose only trouble is a steady delay in its network is left to [the echoes](leaving-a-sick-zone.md).
- A lone voter, or one of two, waits for a slow keeper until the operators have judged that machine.
- An agent that starts on a machine which is already slow takes that for usual, unless CPU time is being withheld. The planner's fixed limit of 300 ms still covers the worst of those cases.
