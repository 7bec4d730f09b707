# A log that stays near its archive

**The problem.** A tenant that floods puts of 1 MB and loses its quorum should be writable in 0.5 s, whatever its rate. Its new mirrors must first take all that the archive lacks. [Archiving each 4 MiB](one-budget-for-a-disk.md#the-archive) had brought the wait from 5.2 s to about 0.7.

**The cause.** A trace on a starved host showed four things.

- The archive ran 20 to 30 MB behind. Nothing bounded that, since the flood and the agent compete for one core.
- The agent told the member of its progress only at the end of a round, which had up to three segments.
- The backlog went to each keeper as one frame. The keeper wrote nothing until it had all 31 MB.
- A backlog of over 4 MiB then cost a second connection, of 20 to 45 ms.

| option | verdict |
| --- | --- |
| Make a segment more cheaply | It takes 5 ms a megabyte, spread over reads, gob, SHA-256 and garbage (`BenchmarkArchivingALap`). One copy was removed. No such saving makes the wait independent of the rate |
| Open on the last entries alone, and count the sealed old mirror for the rest | It would end the wait. But the loss of the source and of that one keeper would then block the cluster, so it weakens a rule. Not built |
| Keep the standbys filled during a flood | Two more disks take every byte, all the time |
| **Tell of each segment, and send the backlog in overlapping pieces on one connection** | Chosen. It is not enough alone |
| Hold large writes at the leader while the log is 12 MiB ahead | Built in 346a18a0, and [taken out again](#why-the-hold-was-taken-out) |

We had turned the last down before, because it holds a bulk load to the speed of the store. That is still its price: in the model, 60 MB/s if an upload of 8 MB takes 0.1 s. The customer's disk allows about 50. Three things now bound it. Only a cluster with a mirror is held, since any other needs seconds to recover anyway. No write waits for over 0.5 s after the archive's last step. And writes under 4 KiB always pass.

The first form held every write until the archive had caught up. After an outage of the store, that would have stopped a bulk writer for as long as the whole backlog took. The writer now gets half of the archive's pace meanwhile.

## The runs

One cluster had two of its three members in a zone that died, and 16 puts of 1 MB under way. Each zone had one core and disks of 125 MB/s, on a host whose load average was 12 to 27 on eight cores. The builds ran in turn, and each cell has one figure for each run. No acknowledged write was lost.

| | before | with the pieces alone | with a first form of the hold | with the hold, in 346a18a0 |
| --- | --- | --- | --- | --- |
| The backlog, MB | 8, 36, 39, 10, 38 | 7, 43 | 15, 15 | 10, 11, 10 |
| The longest time with no write, s | 0.37, 0.72, 0.74, 0.36, 0.78 | 0.24, 0.65 | 0.27, 0.37 | **0.49, 0.29, 0.25** |
| The slowest small put, s | 0.56, 1.18, 1.07, 1.05, 1.20 | 0.88, 0.96 | 0.57, 0.70 | 1.04, 0.78, 0.71 |
| The flood's puts a second beforehand | 47, 35, 41, 34, 42 | 29, 35 | 40, 42 | 27, 37, 37 |

The wait follows the backlog, which the hold bounds. The flood may have lost a seventh of its rate, but these runs can't tell that from noise. The slowest put still takes over 0.5 s. We infer that it queues behind the flood's own retries once the cluster is writable.

## Why the hold was taken out

It met the target, and broke promise 9, which says that writes never wait for the backup store. With it, a write of 4 KiB or more could wait half a second for each step of a slow store, and a bulk load in a mirrored cluster ran at half of the store's pace after every outage. Nobody who built or tested it had set it beside that promise. Its price was noticed only in a summary of the work.

A recovery that is 0.3 s quicker, for a tenant that floods its cluster in the moment of a zone's death, is not worth tying every mirrored cluster's writes to the store. So the target stays missed: the wait is about 15 ms for each megabyte that the archive lacks, and nothing bounds that. Keeping the standbys filled during a flood is the option that is left.
