# Aged databases on many hosts

**The question, written before the runs.** [The key store](a-key-store-of-our-own.md) has been measured only on a lone member. With aged, cold databases of 2 and 8 GB, capped disks and 4 GiB for each machine, how soon does a fleet take writes after a power cut, and how near does the repair of a lost zone come to the disks' limit? One host can't say, since the fleet holds 340 GB on 45 disks that must each have a speed of their own.

**A second question, written after the first run.** Scrubs made half of the reads in that repair. How much sooner does it end once they give way to copies?

**A third, written after the second run.** Its hosts were more starved, and copies stayed at their least pace for minutes. On the same hosts, does the repair get its speed back once stalls that pacing can't cure are passed over, and what does that cost the tenants?
