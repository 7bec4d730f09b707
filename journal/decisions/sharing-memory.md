# Bounding a member's memory

**Problem.** Twenty clients that listed 100 MiB at once took a member from 250 to 1,755 MiB. On Kubernetes 39 members share one limit, and the kernel kills them together.

etcd builds each reply whole, and its size is known only afterwards.

| option | verdict |
| --- | --- |
| Refuse large listings | Stock etcd answers them, and tenants depend on that |
| Limit the number of ranges at once | It either throttles small reads or admits many huge ones |
| Count rows as they are read, and wait at the limit | The reader would wait inside a read transaction, and hold up compactions and the file's growth |
| Estimate from the mean row | A few large values among many small ones slip through |
| **Charge the number of keys times the largest row, and correct that once the reply is made** | It errs high, and only while the reply is being made. A read of small keys is not counted at all |

gRPC ends a call when its reply is queued, so neither the handler's return nor the call's context says when the bytes have left. The return of a buffer to its pool does, which takes a codec of our own.
A JSON reply is held until its HTTP request ends. A paused client would then hold up its cluster's listings for good, so one that makes no progress while others wait is disconnected.
At first that took 5 s, counted from when etcd had made the reply, and under the race detector it cut off a live client. The time included the member's own encoding. It now starts after that, and is 15 s.

| peak of one member, MiB, one run each | before | after |
| --- | --- | --- |
| 20 listings of 100 MiB, over three members | 1,755 | 774 |
| 96 listings of 16 MiB on one member, as ranges, transactions and JSON | 2,990 | 507 |

Every listing was answered. The second test took 5.5 s in place of 4.1 s.

**Behind that,** since one listing or many watches can still be too much, the agent kills the largest member when half of the reserve is gone. That is a crash, which every rule allows for.
It looks more often as the margin shrinks, down to every 100 ms.

**Control groups.** The agent uses them only if it was started in a group named for it. A writable parent is no proof of delegation: a desktop session's groups are all writable.
Nor does it move itself into a subgroup. Members outlive it, so systemd would start the next agent in a group that has controllers on for its children, which the kernel refuses.
CPU and I/O are shared by weight and not capped, so that a recovery may use an idle machine. None of this has run against a real kernel's controllers: the test host has those only in version 1.
