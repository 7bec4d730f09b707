# A host that joined again was told to empty its directory

**Found by** a model tester of the manual and public reports.

**How it showed.** A host that is named after its address got a new one. `join --confirm-stopped` asked for an empty directory, which would have given up its volumes. A second join with no `--rack` also moved the machine to the default rack.

**Cause.** `join` took its defaults from the host, and not from `part.json`.

**Fix.** A flag that is left out keeps the value that the directory has. Another name is refused with the one that works.

**Dropped.** To keep the name under `--tag` too. The chart always gives `--confirm-stopped`, so a pod with a copy of another's disk would have joined as that machine.

**Tests.** `cli` `TestJoiningAgainKeepsWhatIsLeftOut`.
