# The archive

Hourly snapshots lose an hour, and can't undo a mistaken delete. So the log is archived too.

## Decisions

- **Raft entries, and not a watch.** A watch shows no leases, users or alarms, and fails at a compaction. Entries replayed by etcd's
  own applier give the same revisions. The price is that the archive needs Requorum to read it. Snapshots don't.
- **The agent reads the leader's log from its files.** The member does no more work, and never waits for the store. Only entries up
  to the floor are read, so nothing uncommitted is archived.
- **A segment's key says all that a plan needs.** `backups` is a listing. Segments may overlap, so two leaders need no lock. An override
  begins at a later term than any before it, which tells its history from the one that it gave up.
- **A restore first makes an ordinary snapshot.** The rest is an import or an override, so recovery got no new path, and a gap or a
  bad checksum is found before any cluster is touched. The price is one more upload and download of the database.
- **Archives lie under `~log/`.** A ledger rebuild lists the whole store. A day of 4,000 busy clusters is 49 million segments, and the
  listing stops short of them.
- **The key is in the URL, and not in the environment.** A machine that lacks it then fails, where it would have written in the clear.
  Checksums cover what is stored, so a wrong key is never taken for damage.

## What a test found

`--to-time`, given the time that `backups` printed, left out the last segment. Keys have microseconds, and marks had nanoseconds.

## A rebuild that loses nothing

A checker's runs ended in overrides that gave up as many as 2,301 writes while sealed mirrors held them all. The archive has only committed entries, so its
end is a base like any database, and the rule that joins a tail needed no change. What was left to choose was how the new source is made.

| option | |
| --- | --- |
| Build an ordinary stopped member at the archive's end, and recover cold from that | The replay would have to apply changes of membership to the database, which etcd does only inside a running server |
| Make a snapshot first and import it, as `restore` does | One more upload and download of the database |
| **Apply the archive and the tail in the rewrite of a new volume** | Chosen. One download, which becomes the database by a rename. It is an override's rewrite, less the leap and the revocation |

The old members stay on record as joiners until the generation opens. Retired, they could have been a base for a second try, but no evidence.
The store is listed only when a decision asks for it, so a storm of blocked clusters does not list 12,000 segments each.

**The mirror and the archive did not meet.** A mirror dropped what every member had, within about 10 s, and the archive is 7 s behind, or 5,000 entries for an idle cluster.

| option | |
| --- | --- |
| Tell keepers how far the archive has got | Exact, but it needs a new figure in every report, and a bound anyway for a store that is down |
| Keep a minute of entries | It misses the idle cluster |
| **Keep the last 20,000 entries, in 64 MiB at most** | Chosen. It needs no message and no clock |

A new mirror begins near the end of the log, so the log is archived when one comes into force, and when a member begins to lead. The first test lost a
lone voter one second after it opened, together with the keeper of the older mirror, and stayed blocked: 26 entries were in neither. To close that
window a hot recovery would have to copy more before it opens, so it stays.

Of 300 seeds that destroy every volume, none broke a promise, and there were 190 rebuilds. On real processes under load, a cluster of 2 MB took writes again after 1.4 s.

## The gap after a cold recovery

Two restores of that checker's were refused as past the archive's end. A rewritten source kept its log only from the lowest floor of the members, which is
about now, and the archive ended 7 s earlier. The new leader could not go on from there, and the next snapshot was 5 to 10 minutes away. A source now keeps 6,000 entries more.
A joiner does not, so one that leads within the first 3 s still leaves a gap. The leader now reports any gap, and a snapshot ends it within two minutes.

## What the store must bear

Hourly snapshots of 4,000 clusters of 5 GB are 5.6 GB/s, and the store takes 1.25. So a large database gets a snapshot when its segments since the last would cost
a restore more than the database does, counting 100 KB for each object, or else daily. Snapshots then cost no more than the log, plus one round a day.

That makes an override's snapshot up to a day old. It does not replay the archive, since one bad segment would then leave it no way back to the snapshot.
It refuses instead when the archive has hours more, and names the `restore`, which can go to any revision before a bad segment.

The first benchmark of the uploads gave 23 MB/s. It sent 4,000 clusters down one connection, from a process that got less than one core. With 200 connections it kept up.

## A restore of 2 GB

The aim was 1.3 times the disk's write and one boot, which is 38 s. One run took 134 s: 1.5 million keys of 1 KB, in the reference world, at a load of about 100.

| stage | s | what would remove it |
| --- | --- | --- |
| Fetch, replay, check and upload the new snapshot | 62 | Replay in the source's own rewrite, as a rebuild does. A bad snapshot would then be found only after a cluster was touched |
| Make and attach volumes | 7 | |
| Fetch it again, in four ranges | 12 | |
| Boot | 13 | |
| Copy it to a second voter, which boots | 39 | Open on a mirror. A restored cluster has no older base for one until its first snapshot |

Neither was built. The other three stages add up to 32 s.
