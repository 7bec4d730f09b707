# A compaction dropped a current value

**Found by** a model tester of the core, with a fuzzer that compared members with a model.

**How it showed.** One transaction deleted from a key to the end and put a key that the deletion covered, as a tenant does to replace everything. The fleet's own
compaction then landed on that revision. Every member crashed at the next read of the key, and came back without it. The cluster was `Healthy` and `verify` passed. No fault was needed.

**Cause.** Two bugs of etcd 3.7.4, which stock etcd has too. `checkIntervals` misses a range with no end, so one revision gets a deletion and then a put of one key.
`keyIndex.doCompact` stops at that deletion, and the sweep removes the put. The checksums saw an ordinary removal, alike on every copy.

**Fix.** A sweep removes no row of its own revision. etcd asks for that only where a transaction changed one key twice, and the next compaction removes what is dead.
The sweep is known by its range, whose bound is a bare revision.

| not chosen | why |
| --- | --- |
| Refuse such a transaction at the gate | It breaks tenants that work today, and saves no row that is already stored, imported or archived |
| Spare the rows of the last compaction that began | A second compaction can be waiting while the first one sweeps |
| Spare only the put | After a deletion, a put and another deletion, the key would come back at the next boot |

**What remains.** Stock etcd on a snapshot or a rescued directory keeps the bug. A `rescue` gives what the old etcd would have made of its log, with that loss too.

**Test.** `sums` `TestACompactionKeepsAKeyThatItsRevisionDeletedAndPut`.
