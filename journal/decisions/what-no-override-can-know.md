# Two things that no override can know

Both were listed as [open bugs](../bugs/loss-21-what-a-fence-cannot-reach.md). One part of the first could be fixed. The rest are limits, for the reasons below.

## A false word

`--confirm-stopped` says that the missing members are off, and `clocks: run` that a paused machine's clock goes on. If either is false, two copies can take writes.

**Fixed: members in reach.** The operator now asks each member that an override gives up, until the opening. One that has committed makes the override lapse. One that says that it has a leader and a lease keeps it from being decided or opened, whatever a person said.

**Proof for the rest.** Take two runs. In the first, the missing machines lose power at time t. In the second, every link between them and the rest is cut at t, and they go on serving clients on their side. No message from them arrives in either run, so every other part goes through the same states in both. The person gives the same word in both. A system that opens in the first run therefore opens in the second, at the same moment.

It could still wait until the others must have stopped themselves. That is what the lease is for, and what an override does without the word. It needs two things that the word or the setting stands in for:

- *They can't renew.* If no voter is sealed, they renew each other's leases for ever, as they must while the operators are away. No wait is long enough.
- *Their clocks run.* A machine whose clock stood still during a pause has seen no time pass, so it behaves exactly as one that was never paused. It answers until its next contact with the others, and in the second run there is none.

Where a voter is sealed and clocks run, a wait would make even a false word harmless. A person gets exactly that by leaving the flag out, or with `clocks: may-stop`, which is the default on hosts and always waits. To wait in spite of the word would cost every such emergency 66 s, and take away the only way to say that the machines are known to be off.

**A clone.** A snapshot of a machine, run at its address while the original is cut off, has the same keys, disk and counters. Every answer that it gives is the one that the original would have given when the snapshot was taken. If the original has told nobody of anything since, no question tells them apart, and a seal of the clone passes for a seal of the original.

## A reply that is held up

A member commits a write, checks its gate, and sends the reply. Then it is given up. In one run the reply arrives at once. In another the network, or the client's own process, holds it until the new generation has opened. The client sends nothing in between, so every server sees the same in both runs. No server can act on bytes that have left it, and one that withheld the reply in the second run would have to in the first.

The write was committed before the fence, so it is among those that the person agreed to lose, and past the plan's guarantee. The only oddity is when its client hears of it. `salvage` prints it.

**Tests.** `plan` `TestNoOverrideGoesOnWhileAMemberThatItGivesUpSaysThatItServes` for the fix. `plan` `TestRule11AFalseWordStillLeavesOneWriter` and `member` `TestAReplyThatIsHeldUpAcrossAnOverrideAcknowledgesNoLostWrite` show the two limits.
