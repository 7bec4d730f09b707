# Acting sooner where a mistake is cheap

**Problem.** A whole zone's death cost 0.3 s, and every smaller failure cost 1 to 2 s: one machine, one process, one disk, a keeper, or a zone that died in part. Beats judged only whole racks, so all else waited for etcd's election time-out. That second can't simply be shortened. A healthy VM is silent for over 100 ms once in four minutes, for over 250 ms once an hour, and once was for 731 ms.

So the question is not when a machine is dead. It is what each remedy costs if the machine was not.

| remedy | its cost when needless | so it starts after |
| --- | --- | --- |
| An election | A few milliseconds. Lost proposals are repeated, so no write fails | 150 ms of a client's wait |
| Replacing a mirror | One swap, and a short copy | 150 ms of a save's wait |
| Asking a live member's clients to dial again | A handshake each. Their calls finish | 150 ms of its own save |
| Cutting a silent member's clients off | **The writes that they have sent fail** | 200 ms, on most operators' word that the machine is silent |
| A recovery | Seconds on one voter | The same, and only if that zone has lost other machines too |
| Moving volumes | Minutes of copying | 1.2 s, as before |

None of these touches a safety rule. A member still waits until the ledger has released its mirror, and an election still needs a majority. The seeded simulation has two new blows in which members and judges act this early, often in vain, before the majority dies.

## Who notices

The first plan was that a follower whose client waits starts the election. But the gateway gives a small cluster's clients to its leader, so when that dies no follower has a client. Only the gateway knows that anybody waits. It sees no more than TLS, so it goes by a client's bytes that nothing answers, and leaves out those too short to be a call.

| option for one machine | why not, or why |
| --- | --- |
| Every machine beats | 22,000 packets a second at each operator for 1,000 machines, at rest |
| Quicker heartbeats in Raft | An earlier trial cost members 35% more CPU, and failed 57 requests in 37 stalls |
| The gateway reads TCP's own acknowledgements | It tells a dead machine from a paused process at no cost. But it does nothing for keepers or majorities, and any proxy hides it |
| **A wait raises a doubt, and only a doubted machine is asked** | Nothing is sent at rest. The three beaters of each rack need no doubt, since a missed beat is one |

A doubt travels in a call of its own, and not in the reports. In a zone's death most members have one at once, and reports had already filled the operators' links. An agent passes on one batch in 125 ms, an operator asks nothing of a rack that is silent as a whole, and a gateway has a bucket of 64 inquiries.

## Overload

Every limit is at least twice the longest wait of its kind that was lately seen, with a half-life of 15 s. That one rule does three jobs. A loaded member grows patient by itself. A needless remedy doubles the limit, so a machine that stalls for 0.3 s again and again is lost once in twenty times. And nothing has to be tuned to a disk. Besides, a member whose own disk is slow at that moment blames neither its leader nor its keeper, and a process counts only the time for which it ran.

The price is that a real failure soon after a slow spell is noticed later, at worst as late as before. The verdict on a machine has a habit of its own, so it still comes on time when the members have just held an election.

## A process that hangs can't be left in 0.3 s

A stopped process and one that is paused for 0.3 s look the same for 0.3 s, to the kernel too. The promise for short pauses is that no request fails: a leader may pause for 0.3 s, two of five members for 0.4 s, and a follower for 0.6 s. The election is free, and comes after about 0.2 s. But the clients on that process can leave it only by a cut, which fails what they have sent.

So a replaced leader keeps its clients for 0.38 s, and for the usual second if another member is silent too. A follower keeps them for that second, since only the gateway misses it. So does a member with a crowd: a leader that thousands of handshakes have starved can be as silent, and a cut would send them all to the next. A gateway that ends TLS could move them at once, with no failure.

We also considered having a peer write the hung member's GOAWAY, with its TLS keys. The member would use the same record number when it woke, and the gateway would see two records under one nonce.

## The budget

At most four needless verdicts in a machine's hour. The measured silences bring 3.0, or 2.1 with the habit's help, and none outside the repair. Each fails the writes that were sent to that machine's members in about 0.2 s. With 30 writes a second for each machine that is six, or 1.7 in 10,000 at the rate of a repair on noisy VMs. That last figure is calculated. The silences are known only as counts above a few lengths, so the replay spaces those between evenly.

## What went wrong on the way

- **Machines were lost when their rack's verdict ran out.** A rack's verdict lasts 2 s, and a machine's 50 ms longer. A unit test caught that.
- **A zone that died over 5 s still cost 0.55 s, three times running.** We blamed the ledger's election, and then the member's habit. A log of each decision showed a look that had asked the dying zone's operator for its floors 12 ms before the verdict, and waited out that operator's whole share. That question now ends with the verdict.
- **"An election fails no write" was not quite true.** A comparison that is proposed again, and then fails, has an unknown outcome unless the old leader's term ended whole (rule 20). A paused leader often logged a waiting proposal as it woke, before it had read of its successor. Letting other goroutines run first still left 3 such terms in a run of 44 pauses. Now a process whose tick is late holds proposals for 10 ms, which left 1 in 132. After a real death those comparisons still fail, as they always did.
- **A follower that forgot its leader in vain held calls for a second.** It found the same leader again before its own next look, so nothing woke the gate. Pauses of a whole majority showed that, and a dump of each call that took 0.7 s found it.
- **Two members paused together, and one woke first.** It helped to replace the other, whose clients were then cut off 0.12 s before it would have answered. So the others must answer the gateway at once, and any member's stall lengthens the wait for all of them.
- **A word that names one keeper replaces idle mirrors.** A keeper's agent that only restarts would have cost every mirror on it. So a word names keepers only if the zone has lost more than one machine.
