# A long tail filled no mirror

**Found by** a model tester of the core, with default settings. The survivor of `[z0, z0, z1]` missed 800 MB of a bulk load, and then z0 was lost. The evidence was sound and sealed, and the cluster
was still `Blocked` after 150 s, in two runs of two. No write was lost.

**Cause.** Three waits took no account of size. The source opens alone, so its new mirror must take the whole tail. A mirror was released after 1 or 5 s, and another was tried beside it after 2 s, each from
the start. The hot generation was abandoned after 20 s. The cold one then waited for its mirrors before it booted, and was taken for a boot that never ends.

**Fix.** A member reports how many bytes are on their way to each mirror. For a lone voter, the planner allows the time that the link itself allows, a second for each 4 MiB. Meanwhile it neither releases that mirror, tries
another, nor counts the wait against the carry or the boot. A silent keeper or a broken link ends that at once. Other voters are released as before, since their cluster can serve without the mirror.

Bounding how far back a new mirror reaches was the other choice. It was not taken, because the old volumes are the lone voter's only bases, and a mirror that begins later joins none of them.

The tester's script now serves after 28 s on a busy machine, in the hot generation, with all 4,000 keys. The cost: a lone voter whose keeper hangs on a machine that still answers waits longer, by the size of the save.

**Tests.** `TestASourceIsGivenTheTimeThatItsMirrorTakesToFill`, which fails without each of the four changes, and `TestAStatusSaysHowMuchIsOnItsWay`.
