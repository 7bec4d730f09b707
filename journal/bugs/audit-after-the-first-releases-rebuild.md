# `audit` failed clusters whose ledger the first release had rebuilt

**Found by** a model tester of upgrades.

**How it showed.** Release 2d3517c rebuilt a lost ledger, and the fleet was upgraded. `audit` exited 1 for every cluster: "it has no certificate".

**Cause.** [It knew a rebuild by its leap](wrong-2-audit-after-a-rebuild.md) in the record, and that release left none.

**Fix.** For a cluster that the first release made, `audit` also takes the times of the rebuilds in the list of overrides. A certificate is `lost` if a rebuild lies in the gap where it
should be: after the certificate before it, and before the one after it. The newest must not have opened since the rebuild. Any other gap still exits 1.

**Tests.** `TestAuditKnowsARebuildByTheFirstReleaseFromItsTime`. The tester's case now exits 0.
