# wrong-19: `apply` said "unchanged" and turned rebalancing on

**Found by** a model tester of the day-to-day commands.

**How it showed.** A file with no `rebalance` was applied to a fleet that had it off. The output and the dry run showed no change, and members then moved.

**Cause.** The default was recorded, and the output covered only the clusters.

**Fix.** `apply` and its dry run list each field that changes, the fleet's too. The default still applies to a field that is left out.

**Tests.** `TestApplySaysThatAFileWithNoRebalanceTurnsItOn`, and `TestApplyIgnoresNothingSilently` for the other fields.
