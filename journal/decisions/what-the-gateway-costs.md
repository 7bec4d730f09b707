# What the gateway costs

**Problem.** The gateway took about 30% of the CPU that it and the members spent on a get.

**The limit.** A call is two messages. Each needs a wake-up, a read and a write, and on loopback the write includes the receiver's TCP. A bare loop around `epoll` took 26 to 37 µs a call on this VM under load, and 79 µs for a lone client.

## Ways to copy

A proxy alone, between echo clients and a server, with 600 bytes each way. Its CPU for a call, in µs, from one run on a busy 32-core VM:

| way | cores | 140 calls/s | 1,900 | about 15,000 |
| --- | --- | --- | --- | --- |
| `io.CopyBuffer` | 32 | 164 | 104 | 50 |
| `splice` | 32 | 188 | 125 | 65 |
| `io.CopyBuffer` | 1 | 183 | 51 | 39 |
| Raw system calls | 32 | 85 | 103 | 56 |
| Raw system calls | 1 | 73 | 40 | 34 |
| One loop around `epoll` | 1 | 79 | 36 | 30 |

At a low rate the waste is Go's monitor thread, which each ordinary system call wakes. At a middling rate it is idle cores that look for work.
Forwarding in the kernel, with a BPF socket map, was not tried: it needs privileges that the chart's pods drop.

## What each change gained

The real gateway's CPU for a get of 500 bytes by etcd's Go client, in µs, in two runs on the same busy host. Each row adds to the one above.

| change | one client, 80/s | 64 clients | writes a call |
| --- | --- | --- | --- |
| None | 510, 509 | 136, 150 | 3 to 4 |
| Only the cores that it needs, and a slow monitor | 192, 265 | 56, 74 | 3 to 4 |
| Raw system calls | 190, 199 | 55, 60 | 3 to 4 |
| The member keeps back its answer to the client's bandwidth ping | 141, 174 | 38, 39 | 2 |

It is now about 17% of a call. Before the last change, 80% of its profile was already in the kernel.

**Raw system calls lost.** They are in commit 2860f3ce, with larger buffers for large replies. Once the monitor was slowed they had nothing left to gain: three more pairs of runs, side by side,
gave 5 to 11% for one client, 0 to 1% for 64, and 6 to 17% for replies of 1 MB.

**A wrong guess** was that a call is two messages. Counting the gateway's writes showed four. gRPC's Go client pings after each reply to size its window, and sends no other ping until it has the answer.
A member now answers once it has sent 32 KiB, which is before the window can matter. Replies of 1 MB were no slower, within the noise: 130 and 162 a second, against 148 and 163.

**The cost elsewhere.** A burst found the gateway on one core for up to half a second, [until it was measured sooner](calls-that-waited-for-nothing.md). One event for 1,000 watches took 22 ms with all cores and with few, and 16 ms with no gateway.
