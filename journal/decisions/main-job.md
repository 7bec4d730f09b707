# The main job, and its number

**Problem.** A zone dies, and hundreds of etcd clusters lose quorum at once. People wipe the disks and
restore backups, which is slow and drops recent writes. Most of those writes still exist, on volumes
that nobody reads.

**The job** is to bring every cluster that still has a majority of its volumes back to taking writes,
with none lost. **The number** is p99 seconds from the fault to the start of 10 s of unbroken
acknowledged probes, as a client sees it. The target is 30 s when 600 of 4,000 clusters go down.

Other numbers considered:

| number | why not |
| --- | --- |
| Median time to writable | Admission can't change it much, and the last tenant is the one who calls |
| Time to the operator's "recovered" | Leaves out gates, load balancers and reconnection. We could win it with nobody able to write |
| Time to full size | Matters for the next failure, so it is reported, but tenants are not waiting on it |

**The limit, worked out before any code.** Each down cluster needs one volume moved. The scheduler
allows 5 detaches a second with a burst of 10, so the 60th leaves the queue 10 s after the first. It
then takes 1 to 4 s to detach, 1 to 4 s to attach and a median of 1.5 s to start. With 1.2 s to notice,
the last cluster should be up at about 18 s on average and the worst of the last few at about 21 s. That
made three things the design's concern, and everything else noise:

1. Not one token of the scheduler's may go to anything else while a down cluster waits
   ([admission](admission.md)).
2. Each second spent noticing is a second on the number ([suspecting early](suspect-early.md)).
3. Sealing, deciding and rewriting must hide inside the scheduler's start delay. So the start is asked
   for the moment that a volume is attached, before anything is known of its contents.
