# The storm at real sizes, and the full fleet

**The questions, written before any run.** One 32-core machine can't answer these.

1. `storm-real` holds 890 GB, on disks that must each have a speed of their own. Does a database's size change the time to writable? How soon has a lone voter of 8 GB a second
   database, how near does the repair come to the disks' limit, and what does it cost the other clusters?
2. `harborline` has 17,000 members, which need hundreds of cores. Does a recovery take as long when there are 600 at once, on a real network? What does the fleet use, and is anything
   taken for dead when nothing has failed?

Each is first run at a tenth or less, to size the hosts.
3. Asked after those runs: does a part of that fleet lose a write if the survivors lose their power, and their unsynced writes, in the middle of the recovery?
