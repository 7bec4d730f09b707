# An operator that moves to another zone

**Problem.** In a trial of 0.1, two zones were lost and replaced. The operators were replaced on hosts in the new zones, and the fleet went on counting them in the dead ones. So `whatif --lose d,e` did not see that the ledger would lose its quorum.

The zone could have gone into the ledger, but an operator is often replaced when there is no ledger. A replacement's new host already spreads without one, as a *move* that every part passes on and the latest of which wins. The zone is now a field of that move.

Release 0.1 refuses a request with a field that it does not know, and passes over one in a reply. So requests leave the zone out, and each part learns it from the replies to its own questions, within two seconds among operators. That needs no fleet version, which could not be read without a ledger either.

## Why `operators add` and `remove` are not built

Raft is the easy part: a new replica already joins as a learner, and the proof of a disk already counts Raft's voters. Two things are not:

- A takeover or a rebuild numbers its generation by the operator's *seat*, which is its index among the sorted names. The seat is what keeps two operators that begin a generation at once apart. With two lists of operators in the fleet, two could have one seat. Seats would have to be on record, and there are only five, so a removed operator's must be given out again while its disk may still come back. That is a safety rule, and belongs in the ledger's random faults before it is in the product.
- Agents, gateways and operators read the list once, when they start. Restarting every agent at once would look like the loss of every zone, so each of those lists must be able to change while it is in use.

An added or removed operator could spread as a move does, once a write of the ledger has put the changes in order.
