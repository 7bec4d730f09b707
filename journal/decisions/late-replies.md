# A reply that an override has overtaken

The 4 s limit has since been removed: see [no clock decides a read](no-clock-decides-a-read.md).

**Problem.** A leader commits a write and is paused before it replies. Its volume is moved and sealed, as are
all the others, and their logs are damaged. A person overrides. No member can commit again, so the override did not
wait for the lease. The leader wakes with its lease still running, and acknowledges a write that was given up.
The seeded simulation found this, and its checker was first made to excuse it.

| option | for | against |
| --- | --- | --- |
| Keep it as a limit | A slow network can hold a reply up too | A pause can last a whole lease, and promise 3 says that fenced members refuse everything |
| Always wait out the lease | The least code | 66 s more for every override, and `--confirm-stopped` would lose its use |
| Skip the wait only if every member was sealed where it ran | No change to the gate | The record has only each member's last machine, and not where its earlier processes are |
| A write's reply needs a proof from the last 400 ms, as a read does | One rule for both | A cluster whose commits take over 400 ms would acknowledge nothing |
| **Any reply needs a proof from the last 4 s** | A member that has lost its disk is mute 4 s later, wherever it is | An override that skips the lease waits 4.4 s |

4 s is longer than the 3 s that a call waits for a proof, so a reply that has just got one is not refused. A write that
took longer commits one more entry before it replies. The check is one atomic load.

With the gate's check removed, or the override's wait, the blow "reply in hand during an override" breaks promise 3 within
50 seeds. Without that blow, 33,000 seeds caught neither. So the excuse had hidden little, and the strict check alone would
have proved little.

**What is left.** A process can be paused between its last check and the write to its socket. No check can follow that one,
and a client can't tell it from a packet that was held up.
