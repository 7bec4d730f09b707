# `machines remove` threw away the last mirror

**Found by** a model tester of the plain-hosts platform.

**How it showed.** A machine that kept only a mirror was off while its cluster's majority was destroyed. `machines` listed it as "0 of 39, silent", and
`machines remove` took it with no `--destroyed`. It was refused for good when it came back, and an override lost 10 of 10 writes that it held.

**Cause.** The guard looked only at volumes. Keepers are put where a cluster has no member, so one often has none.

**Fix.** The guard also reads the ledger's mirrors, and treats each that is not released as it does a volume. `machines` counts them. The hosts' drill
now waits for a drained machine's mirrors to leave too.

**Test.** `hosts` `TestAKeeperIsRemovedOnlyOnAPersonsWordThatItIsDestroyed`.
