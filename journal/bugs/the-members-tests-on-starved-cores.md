# The member's tests on starved cores

**Found by** loops of the short tests under the race detector, on two cores of a machine with a load of over 300.

| how it showed | cause | fix |
| --- | --- | --- |
| A member "never became ready" | Readiness goes by the latest syncs as of the last look. One sync was slow at the start, and the test has no agent to look again, nor a client to cause another | The test does both while it waits |
| The filling of a joiner timed out | Its source could commit nothing for some seconds | It is ordered again, as the operator does |
| A test ran out of time while it made 11,500 writes to force a snapshot, or filled a disk | All shared one deadline of two minutes | They have the test's own |
| A write timed out in the test of a deadlock | Eight clients that ask for progress had the cores | It is tried again, since a deadlock would last |
| A log file that should be held was gone | The burst took over the two minutes for which a log with no archive is held | The member is first told that nothing is archived |
| The push of a lease failed | Its TLS handshake timed out | It is pushed again, as the agent does |
| A defragmentation with no room gave no error | Most likely the member had called itself bloated before it was full, and had nothing to gain when it was asked | The test asks until it is refused, which never happens if it does defragment |
| A stream of 6,000 renewals ended with a time-out, once | Not traced. The load was over 400 | It is made again after `Unavailable`, and must still be answered whole within two minutes |
| A test of an exact refusal can be told that the outcome is unknown. This one was found by reading | An election came between | The tests' clients repeat a call with that one error |
