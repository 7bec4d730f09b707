# `report` listed an outage that never was, and left out one that was

**Found by** model testers of clients' records and of the manual.

**How it showed.** A follower was cut off for 8 s, and the cluster later recovered on it. `report` listed those 8 s. And a cluster that was blocked for 20 s after a power cut, and came back in the same generation, had no outage on record.

**Cause.** An outage was the overlap of the present voters' last breaks, even from when the cluster had other voters. Agents that have restarted know of no beginning, and the operators' own date was dropped once the quorum was back.

**Fix.** The voters speak only for the time since their generation opened. The recovery's certificate has the time before, as the earlier voters' agents dated it. If every agent that is heard has restarted, the outage runs from the operators' date until a member first served.

**Dropped.** To record whatever the operators saw. Operators that were merely cut off would then list outages that never were.

**Tests.** `detect` `TestOnlyTrueOutagesGoOnRecord`.
