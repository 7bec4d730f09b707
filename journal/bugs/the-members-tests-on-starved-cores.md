# The member's tests on starved cores

**Found by** loops of the short tests under the race detector, on two cores of a machine with a load of over 300.

| how it showed | cause | fix |
| --- | --- | --- |
| A lone voter "never became ready" | Readiness goes by the disk's latency at the last look. An agent looks all the time, and the test had looked once, during a slow start | The test looks while it waits |
| A test ran out of time while it made 11,500 writes to force a snapshot | All shared one deadline of two minutes | They have the test's own |
| A write timed out in the test of a deadlock | Eight clients that ask for progress had the cores | It is tried again, since a deadlock would last |
| A test of an exact refusal can be told that the outcome is unknown. This one was found by reading | An election came between | The tests' clients repeat a call with that one error |
