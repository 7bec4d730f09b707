# Ping every operator, then call one

The commands matter most just after a zone has died with its operator, and a dead machine's connections hang. A
command that tries the operators in turn is then slow one time in three.

Measured in process, on a new TLS connection each time, with a listener that never accepts as the silent operator
(medians, on a busy 32-core host):

| Way | All alive | The first is silent |
| --- | --- | --- |
| In turn, with the 3 s handshake time-out | 4.1 ms | 3,005 ms |
| Ping all at once, and call the first to answer | 5.0 ms | 5.1 ms |

Sending the real call to all three at once would save the 1 ms. It was not built. `explain` reads volumes, so it
would do that three times. Worse, a paused operator would hold a copy of each change in its socket, and could act
on a `pause` after the person's `resume`. After a ping, a silent operator holds only a ping.

An operator can still die after its ping, or be cut off from the ledger. So a read goes to the next operator too
after 1.5 s, and a change after 8 s; those two are judgements, not measurements. That leaves a small window for a
late copy, and the changes that destroy data are closed against it: an override names its plan, and a delete names
the cluster's UID. A late `pause`, `prioritize` or `drain` remains possible, and shows in `status`.

The quickest operator is not always the one to believe: one that is cut off from the ledger and the agents is idle,
and sees nothing but silence. It delays its answer to a ping by 250 ms, so it is asked only when no other can be.

A refusal ends the call, and any other error moves on to the next operator. This is why an operator that has not
read the ledger yet answers with an error. Its empty view would otherwise have been printed as a fleet with no
clusters.
