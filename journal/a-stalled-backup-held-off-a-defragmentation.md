# A stalled backup held off a defragmentation

**Found by** a model that followed up a guess: that a tenant's slow download could hold one off for ever.

**How it showed.** The guess was wrong for the operator's defragmentation, which closes the client port and so ends tenants' downloads. But when the agent stopped reading
its own snapshot, a real member waited with its client port closed until the test gave up, after three minutes.

**Cause.** Only a tenant's download was ended for stalling.

**Fix.** The agent's ends too, when a write has waited for a minute. By reading, the client port stayed open if the gate was shut as the defragmentation began. It is now closed then too.

**What remains.** A tenant's own `defrag` waits for its own slow downloads, for as long as its call lasts. It holds up no other call.
Stock etcd waits too, and holds up all of them. The file can't be replaced under an open read, so the choices are to end the download, which may be the tenant's only backup, or
to copy the database first, which needs room for a third copy. Neither is better than the wait. `TestNoDownloadHoldsOffATenantsDefragmentation` is the expected failure.

**Test.** `member` `TestNoDownloadHoldsOffTheOperatorsDefragmentation`.
