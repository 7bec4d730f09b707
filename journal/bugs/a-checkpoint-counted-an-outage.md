# A checkpoint counted an outage

**Found by** a model tester of the core. A lease of 65 s and its key were gone after 9 s of service, seconds after `TimeToLive` had said 63.
The gates had been shut for 66 s while Raft had a leader, by an override's wait or for want of a lease, and then the leader restarted.

**Cause.** etcd went on logging the time left on long leases through the outage. The leader gave that time back in its memory only, and the next
one started from the log. So did a leader that was elected during the outage. A checkpoint that fell due in a pause was reckoned on waking, before the pause was repaid.

**Fix.** While an outage or a pause waits to be repaid, a checkpoint repeats the lease's last value (`member/lessor.go`). Leaving it out would end the lease's series.
Correcting the log afterwards would miss an election during the outage.

**Cost.** A checkpoint that meets a late beat is put off by a minute, so an election just then gives the lease a minute more.

**Tests.** `TestAnElectionAfterAnOutageChargesNoLeaseForIt`, `TestAnElectionInAnOutageChargesNoLeaseForIt` and `TestAnElectionAfterAPauseChargesNoLeaseForIt`. Each fails without the fix,
the last in two or three of its eight clusters. On real processes a lease of 75 s had 10 s after a pause of 40 s
and an election, and now has 72. With the election inside a minute's outage it had 14 s, and now has 74.
