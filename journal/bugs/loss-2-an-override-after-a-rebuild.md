# loss-2: an override after a rebuild fenced nobody

**Found by** a model tester of grey failures, and a model reviewer of the ledger's recovery.

**How it showed.** A rebuild blocked a cluster whose majority was serving out of reach. Two overrides later a new generation opened, well inside the old one's
lease, and both took writes.

**Cause.** The first override struck the unread members from the record. The second saw only stopped members, and so waited for nothing.

**Fix.** Unread volumes stay on record. A record that a rebuild could not prove is no basis for a fence, so its override needs `--confirm-stopped`. See
[what an override waits for](../decisions/what-an-override-waits-for.md).

**Tests.** `TestRule11`, `TestAnOverrideStandsOnlyWhileTheDoubtIsTheSame` and `TestAnUnprovedClusterWaitsForItsVolumes`.
