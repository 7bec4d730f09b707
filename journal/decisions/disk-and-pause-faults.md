# Bad volumes, pauses and overrides on real processes

The seeded simulation treats a volume as sound, damaged or absent. Real ones also fail in ways that
show only when they are written to, or only when etcd boots. `test/faults/disks` puts 17 kinds of
bad volume into one fleet, a cluster each, and runs that fleet in three situations: with a quorum left,
with a zone lost too (the bad volume is the survivor, or one that moves), and with a zone lost and two
of three bad. Smaller fleets stage the cases that need a particular log. No run lost a write. Every bug
below cost time or gave a wrong reason.

## What was found

| bug | how it showed | fix |
| --- | --- | --- |
| A destroyed volume was `out-of-reach`, and `plan` offered to wait for it | `sim kill --volumes lose` | The witness carries the scheduler's word. It is `empty`, and not among the missing |
| A bad old page made the freshest volume the source again and again, shown as `unchecked` | By reading: testimony covers only the path to the newest key | The agent reads every page after a member exits by itself. The source is now tried once, and is then `damaged` |
| An override could choose such a volume, and retire the others | By reading, once the first was understood | A blocked cluster's databases are read in full, up to 1 GiB |
| A source with no room for its rewrite was chosen for ever | A file size limit on its agent: 14 generations, one every 10 s, before the run was given up | It rests, like one that crashes. Another copy is used; with none, the cluster is blocked and shows the error |
| A voter on a full volume was never replaced | Still 2 of 3 voters after 3 minutes | The agent's recheck only read, and so cleared the fault every 3 s; the operator acts after 10. It now writes the manifest back |
| Volumes that could not be sealed stopped the others from being gathered | A detached volume waited 20 s to be attached: 10 s for each of two, one after the other | The rest come as hedges while testimony is awaited, and the waits overlap |
| `explain` called those volumes `unsealed` | Its own read, which doesn't seal, succeeded and replaced the failure | It keeps a failed testimony |
| A volume that hung slowed its cluster's recovery | 10.4 s, beside about 4 s for the other kinds on the same busy machine | Each look waited 0.5 s for it. One that is known to hang gets 50 ms: 6.4 s, beside 3.5 s |
| An override waited for ever if its only survivor was damaged | By reading rule 11: only a *sound* voter could end the challenges | A seal stops a member whatever its data. It counts if made on the member's own machine, or on the manifest of its last start |
| An override from a rolled-back volume was abandoned | One run in three. A look fell between the rewrite's last write and the clearing of the old member's fault | The fault is cleared first |
| That cluster then stayed blocked | The same run: the source was held to the floor that the override had just given up | After an override, a source need hold only what that chose |

## When to read a whole database

| option | against |
| --- | --- |
| In every testimony | It puts a pass over the data on the way to the first write, for a rare fault |
| Never: count crashes, and rest the source | The reason shown is not the true one, and a lone source is retried for ever |
| After a crash, and before an override | One abandoned generation. Chosen |

A member that was killed is not doubted, so a restart after SIGKILL costs what it did. The finding is
kept in the agent's memory, with the file's time. If the agent restarts or the volume moves, the source
is tried, and crashes, once more.

## Wrong guesses

- The first torn write was 1 KiB of filler after a length word. The reader called it damage, rightly: a
  real torn record begins with a valid head. The test now writes one.
- A pause of whole machines does not test a detached majority, since the agents wake too and kill it
  within half a second. The tests wake only the members.
- To check that those tests can fail, the gate was weakened. With a lease that never ends, an overridden
  majority answered puts, reads, watches and lease calls, and both the test and the checker said so.
- The same check with no proof by commit showed that the test of a detached majority can't see that rule:
  it passed. Such a member also exits when it finds its volume's path gone. A second test leaves the path
  and cuts only the writes. It caught that weakened gate in one run of four, as a stale read; in the
  others, where the cause was looked for, a failed write to the log ended the members as soon as they woke.

## What is not covered

- A changed byte inside a value passes a scrub, since bbolt's pages have no checksums. Only the comparison
  of hashes finds it.
- A flipped byte in a log discards what follows it, unless the database has applied that. With all three
  logs flipped, one override gave up 59 of 274 acknowledged writes, most of which were still readable.
- With the reference scheduler a cluster runs on two voters for seconds after it opens. Losing one of those
  volumes then blocks it, as rule 6 says. It did in all four clusters tried. Three were then
  overridden, and lost nothing.
- "Full" is `/dev/full` in place of a file, or a file size limit; "hanging" is a pipe in place of the
  manifest. Nothing here needs root, so no real file system was filled or frozen.
