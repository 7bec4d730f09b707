# Drills with old data and little memory

**Problem.** The drills loaded a database and used it at once. Its pages lay in order and were all in memory, and nothing compacted it. So no benchmark could show what [a scattered file](reading-in-the-files-order.md) or [a compaction](a-compaction-that-reads-little.md) costs.

| way to age a database | why not, or result |
| --- | --- |
| Make the file offline, and import it | It is quick, but only the first member has that file. A copy to the others packs it again |
| **Write each key again through the client** | It works on every platform, and ages each member's own file |

The price is time. Loading and ageing 500 MB took 290 s on four cores of a busy host, so by arithmetic 8 GB takes over an hour.

A page counts against the control group that first used it. So a machine's processes enter their group before the data is loaded, and the limit is set afterwards. A power cut empties a machine's cache by mounting its disk again, which leaves the rest of the host alone.

**The first result.** `scripts/real-storm-drill` ran release 0.1 with one aged cluster of 500 MB and one of 1 MB, compactions every minute, and 700 MiB for each machine. A zone died. Every check passed, and the first outage was 0.35 s. But later outages added 23 s for the large cluster and 25 s for the small one, and the large one was at full size after 48 s. That is one run on a host with a load average over 100, so the outages may be partly the host's. The same run has not been made with this release, and `storm-real` itself has had no run with these settings.

**Two bugs in the drill itself** showed at the first power cuts. It asked the operators for the members before the step that brings the power back. And an operator's directory had been copied and never synced, so the cut emptied its files.

With both mended, one power cut of 10 s passed every check, with clusters of only 30 MB and 1 MB. They took writes 3 and 4 s after the power returned. That shows that the script works, and says nothing of large databases.
