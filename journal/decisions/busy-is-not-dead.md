# Busy is not dead

**Problem.** The planner believed that overload could not fake a voter's alarm. It can: two survivors that are short of CPU miss each other, and a lone voter that is silent for a second is recovered cold. Each recovery cut every client off, and their return caused the next. One zone's death under 6,000 clients brought 30 recoveries of clusters that had never lost their majority.

[Admitting work](admitting-work.md) removes the member's own part of that. A machine that other tenants starve can still silence a member.

| option | verdict |
| --- | --- |
| Longer time-outs | Every real hang would then cost as much |
| The member says that it is overloaded | It can't, just when that matters |
| The process's CPU time grows | A deadlocked Go process still runs timers, and a starved one gets hardly any time |
| A thread is in the kernel's state for disk waits | So is one on a disk that hangs, and one that a control group has frozen |
| **A thread is runnable, or has read more pages, in three of the last eight looks** | Chosen. A paused member is given up as quickly as before. It costs nothing while the member speaks |

The kernel can't tell a member that spins from one that works, so being busy ends after 20 s with no word. That is the price: a lone voter that spins now holds its cluster up for 20 s, where it took about 1.5 s.

The seeded simulation now starves members for up to 6 s at a time, and requires that nothing is closed or restarted and that the cluster serves afterwards. With the agent's word ignored, it closes a generation when all members are starved, and when one of a bare majority is. It also found a case that reading the code had missed. A member with a scheduler's call still in flight counted as able to resume only if it answered.

## One long call

The deletion of 500,000 keys held every member's applier for 3 s. The leader began first, so it was the first to call itself slow. The gateway moved its clients to a follower that was about to say the same, and the deletion's own reply was lost. The gateway could wait a second longer for the others to speak, but that would delay every escape from a slow disk. The applier's count of operations shows nothing either, since one deletion is one operation. So the member looks at the entry: one that spans keys excuses a standstill for up to 20 s.

## Backing off

The record already says when each generation opened, so backing off needs no new field, and every operator agrees on it. It applies only while a majority of the voters' processes exist on machines that answer. To delay every repeated recovery would have been simpler, but a second zone's death is a repeated recovery too.
