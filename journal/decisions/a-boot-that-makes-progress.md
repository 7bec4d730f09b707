# A boot that makes progress

**Problem.** A boot was given 40 s, and a second for each 10 MiB of its database. With a short page cache, a sound member with 2 GB had read 9 GB after 303 s, and was replaced. Seventeen members that share a disk get 7 MB/s each even if nothing is read twice. Replacing such a member adds a copy to the disks that are already the limit.

**Options.**

| sign of progress | why not, or result |
| --- | --- |
| None, and a longer time | A sector that can't be read would then hold a recovery up for hours |
| Rows that the proof has read | It says nothing of bbolt's and etcd's own passes, which are the slow ones |
| CPU time | A boot that spins would count |
| Bytes read from the disk | The agent reads ahead for its member, so those count for the agent |
| **Bytes read, plus the most memory that it has had** | Mapped pages and the index both count, whoever read them, and it needs no hook in etcd |

The wait is as long as before, and begins again whenever that sum has grown by 16 MiB. Answering looks adds far less. The sum stops counting at 32 times the database, so a boot that reads without end is still given up.

**Cost.** A source on a very slow disk is now waited for, where it used to give way to another database. A member of release 0.1 reports no progress, and is judged as before.

With the key store, only a start that has no saved index reads its whole database. The planner's side of this has a test. No run on a real fleet had a boot that outlasted the old limit.
