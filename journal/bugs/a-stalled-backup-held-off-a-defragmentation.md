# A stalled backup held off a defragmentation

**Found by** a model that followed up a guess: that a tenant's slow download could hold one off for ever.

**How it showed.** The guess was wrong for the operator's defragmentation, which closes the client port and so ends tenants' downloads. But when the agent stopped reading
its own snapshot, a real member waited with its client port closed until the test gave up, after three minutes.

**Cause.** Only a tenant's download was ended for stalling.

**Fix.** The agent's ends too, when a write has waited for a minute. By reading, the client port stayed open if the gate was shut as the defragmentation began. It is now closed then too.

A defragmentation [no longer waits](a-download-held-off-a-defragmentation.md) for a slow download either.

**Test.** `member` `TestNoDownloadHoldsOffTheOperatorsDefragmentation`.
