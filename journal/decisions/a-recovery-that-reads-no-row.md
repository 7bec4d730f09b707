# A recovery that reads no row

**The problem.** A member could start without reading its database, but the source of a cold recovery could not, and nor could a volume that returned. A rewrite left the index behind on purpose, so that the start would check every row. That took 27 s at 2 GB of values and 110 s at 8 GB, on a disk of 125 MB/s with no other member. The scan was the only thing between a damaged row and an open generation.

**The limit.** A verdict needs a volume's log, and its database's place in the log and members. Those have checksums of their own, and take a few pages to check. Nothing in a verdict comes from a key row.

## What happens when the row is found later

Every read checks its rows, so a damaged one is never served. Its member exits. The question is only whether the cluster can go on afterwards.

| option | |
| --- | --- |
| Scan before the generation opens, as before | Every cold recovery pays minutes for a fault that hardly any has. A hot recovery never had this check |
| Skip the scan, and change nothing else | Right if the source has a mirror, which speaks for it. But a source that opens with a second voter and no mirror is then one of two, and the cluster is blocked although both logs are whole. So is one whose generation had not yet opened |
| Repair the row from another copy | It needs a new call between members, and does nothing for a broken page |
| **Skip the scan, and let the damaged volume's log go on counting** | Chosen |

The argument for the last is short. We accept a volume's testimony without reading its rows. So that testimony can't become worthless because somebody has since read them. The agent now returns it in `Testimony.LogOnly`, beside the fault. `evidence.Judge` first judges the case as it always did, and uses those logs only if that gives no origin. So no case that had a verdict gets another, and a damaged log's uncommitted change of members can't block a recovery that did not need it. The damaged volume is never a base.

This also ends an old limit. Two volumes of three with a damaged row needed an override, and lost whatever the third lacked. They now recover by themselves, onto the third volume or the archive. Three fault tests had demanded a block there, and now demand a recovery with no write lost.

The other half of the rule was in place already. Rule 18 destroys no spare volume or mirror until every voter has read all of its rows since the recovery. A copy and a snapshot check every row that they pass on, so neither can put a damaged database over a sound one.

## The seeds

The blow "a recovery's source has a damaged row" kills a majority, loses as many volumes as may be lost, and damages whichever volume the certificate names. The row shows at a copy, a snapshot, a scrub or a client's read. Of 1,500 seeds, the source met the row after it had opened in 979, and its log was needed in 27. None broke a promise.

Two weakened forms are caught: one that drops the damaged volume's log, at seed 734, and one that takes the volume for a base, at seed 2. The weakened rule 18 that destroys a spare before the scrub was there before.

The blow's own check, that a damaged row alone blocks no cluster, is made only in seeds with a long log and a floor for every voter. We found both conditions by its failures, and they are real limits:

- Another volume is a base only if some log reaches back to it. With a log of six entries it often does not. A real member keeps 10,000 or more, and a new mirror reaches back 5,000.
- A rewrite keeps the source's log back to the lowest floor. A volume that has never reported one may be left behind. Keeping the whole log in that case would mend it, and was not done.

In both cases the cluster goes on from the archive, or is blocked. No write is lost. One of the first 3,000 seeds did not end because its retired volumes found no room. It passed once the blow stopped changing the kind of volumes in the middle of a run, and we did not trace it further.

## A power cut that ends unevenly

A blocked cluster has its volumes read in full, so that an override can't choose a damaged one. After a power cut, every cluster on the first machine to return is blocked until the others do. All their databases would then be read at once, and the starts would have to share the disk with that. A database of up to 1 GiB was even read under the volume's lock. We found this by reading the code. Any database over 64 MiB is now read in the background, and a start ends that reading.

The scenarios `power-dense` and `power-then-zone`, and a comparison with the code before this change, still have to be run on a quiet machine. One run of a small form of `power-then-zone` recovered both clusters cold and lost no write. Its sources took 11 s from the decision to their start, on a host with a load average of 460, and we did not find out how much of that was the load.

## Wrong guesses

- We expected a power cut to be a cold recovery. If every machine returns, the members just start again in the same generation. It is a recovery only if a majority stays away, which `scenarios/power-then-zone.yaml` now does.
- The first form of the fault test passed without ever making the damaged volume the source. It now checks the certificate.
- The simulation's agent forgot a damaged row when the volume moved, so the same source was chosen again. The real member writes a note on the volume, and the model now does too.
