# A check of heirs, branches, rotations and rollouts

Since 6057f414, heirs keep their certificates, a will stands while a mirror moves, the store has journals and branches, and there are rotations, rollouts and pools. A model that wrote none of that
code checked it with the [outside recorder](independent-check.md), on builds up to 39112805. They ran on eight cores of a VM whose load was between 90 and 370, with the disks in memory, so no time here is a measurement.

## Method

Each run is a new fleet of three small clusters on plain hosts, and each host is a network namespace. Clients use the gateways and every member's own address, and their record is replayed on a model of etcd.
In 15 runs every machine and operator had an ext4 file system of its own, which a power cut shut down without a flush.

| promise | what was aimed at it | result |
| --- | --- | --- |
| 1. No acknowledged write is lost; 4. The freshest log is kept | A zone dies, and its heir is cut from power, killed or paused within 0.5 s of opening. Three times in four, the operators can't hear it meanwhile. A zone dies while a keeper is drained. Waves of mixed faults | Held |
| 2. Without a majority it waits | The heir's death takes a neighbour's second voter. A claim finds the store ahead | It waited, and overrides kept what they guaranteed |
| 3. One writer; 5. Reads and watches; 6. Leases and locks | All of the above | Held |
| 7. Nothing is guessed | `audit` and `report` after each run | Every heir's certificate was there, and no generation stayed contested. `report` was sometimes wrong |
| 8. A tenant reaches only its own cluster | Rotations under load, with a killed command, a dead zone, a machine off, a replaced operator, an old operator's disk, a rebuild and a lost site | No retired or revoked certificate was accepted |
| 9. A restore gives the keys as they were | Claims while the former owner writes, back and forth, with no ledger, and at version 0.1. Restores, deletions, a namesake, a rebuild and a lost site follow. Three stores began on 35b5c1e1 | Every restore that ran was exact |
| 10. Adoption | Nothing | Not checked |

The pages on rotations, rollouts, pools and an operator's new zone were followed by script. A rollout went from 35b5c1e1 to the end, and another was undone and taken back to 35b5c1e1.

| | |
| --- | --- |
| Runs under the recorder; faults, counting a row of stalls as one; new generations | 20; 246; 212 |
| Heirs struck after they had opened; zones lost during a keeper's drain | 31; 22 |
| Acknowledged writes | 301,479 |
| Values read; watch events; leases | 345,185; 2,313,220; 29,123 |
| Restores, all of which matched the record | 57 |
| Further runs on stores and authorities; their claims; listings compared, all of which matched | 11; 22; 82 |
| Tries with a retired client's certificate, across a rebuild and an old operator's disk | 1,070 |
| Earlier scripts of faults in stores and rebuilds that were run; that pass; that had no bucket to run on | 19; 18; 1 |

No run lost a write without an override, applied one twice, gave a stale read or showed two writers. Two of the runs had the design of 597c73d3, which was then taken back.
Kubernetes, a bucket, large databases, torn sectors, overrides under load and a release that crashes in a rollout were not checked. Nothing that makes fewer disk requests had landed.

## What it found

| how | fault | outcome |
| --- | --- | --- |
| Five heirs | `report` dated the opening of an unrecorded heir to the next recovery. Outages of 0.2 s and 1.1 s were given as 1.36 s and 0.04 s | Fixed in 7db383f3, and right for the seven heirs of later runs |
| One rotation | A revoked admin counted as a user of the old authority, so `retire` exited 3, with advice that could not be followed | Fixed in 5d3e1714, and checked again |
| Bad input | `init` took an RSA key of 1,024 bits, and intermediates whose constraints exclude the fleet | The key is now refused, and the page names the constraints |
| One rollout from 0.1 | Power failed within 2.5 s of an agent's upgrade, and three machines of four had not yet kept the last release. Held tenants then ran the new one, and were listed as astray | Open. The page now says when a machine has kept it |
| One claim of three, and one on 35b5c1e1 | A copy claimed the store and rebuilt its ledger, and the original claimed it back. That claim exited 0 and an override was taken. The ledger then stopped, and waited for places that were all in reach | Open. The manual asks for a rebuild first, but the claim should refuse |
| Two outages | `report` gave 9 s for an outage in which writes were acknowledged, while both zones of a site were stalling. Release 0.1 does so too | Open |
| Two outages | `report` omitted 11 s while two zones were failing | A known issue |
| One claim | After an override that kept the members' history, `backups` lists revisions from before the two parted, and `restore` gives them only with `--uid` | As in 0.1. It errs on the safe side |
| A slip of the harness | An operator's ledger was deleted while it ran, and the ledger was rebuilt. It said twice that it would rejoin, and had not after two minutes | Not traced. It was never restarted |

The judge's other findings came from the scripts. It took their faults for planned work, and missed generations that a rebuild had forgotten. One script left a machine shut out through a rebuild, which blocked a cluster that had a volume there.

## Tests that had been changed

| change | verdict |
| --- | --- |
| c2c9505f: the other survivor's put has 5 s and not 2 s, and a step is slowed by 0.67 s | Stricter in what it is named for: the operators are held until the put ends, and the step now always outlasts the heir's old patience. **Lighter on time,** with 4.3 s of slack where it had 2 s. With 2.67 s it failed 2 times of 9 on the starved host, and those errors were not kept. That limit would make it unsteady, so it stays, but this test no longer bounds that client's wait to 2 s |
| b5afdc5a: an adoption's watch may get one message before it ends | As strict. The message must have no event, and the same error must follow |
| b5afdc5a: a restore runs before the test has waited for the archive | Stricter. The later checks remain |
| The known bugs of a repeated deletion and of an unmarked snapshot are now assertions | Stricter |
| The tests of rival segments and snapshots claim at version 0.1 | As strict. That is where their code still runs, and branches have new tests |
| An owner's upload with no listing is now given its branch | Narrower, as the product is: a writer that does not follow the archive now lists before each upload |
| A store that hangs is read by `readAll`, and not for a record | Slightly narrower. It no longer goes through a reader of the journal |
| The tests of deletions and namesakes find and undo entries of the journal | As strict. `TestEitherRecordShowsADeletion` covers only the objects of 0.1 |
| The test of what a compaction leaves supplies the rows' checksums itself | As strict, with the new differential test of the index |
| The writer of records is `PutWithFound`; later operators are replaced with `--zone`; new arguments, reply types and listed names; an aged file's writer has moved | As strict |
| The seeds of the weakened rules were recorded again | Allowed, since the draws had moved. No weakened rule was dropped, and the oracle only gained a check |
