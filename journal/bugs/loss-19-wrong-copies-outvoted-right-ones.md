# loss-19: wrong copies outvoted the right ones

**Found by** the model that wrote the [check from outside](../decisions/independent-check.md).

**How it showed.** Two copies that were damaged alike got the sound one replaced. During a dispute a snapshot could overwrite the right side, a member out of
the operator's reach went on answering, and a rebuild of the ledger forgot the dispute.

**Cause.** A majority of hashes was taken for the truth, though each new member is a copy of the leader. The dispute was kept in the ledger, and not in the
cluster.

**Fix.** [Nothing votes](../decisions/detect-and-never-choose.md). Damage is found by [each copy's own sums](../decisions/each-copy-proves-itself.md). If sound copies differ, etcd's
`CORRUPT` alarm shuts every gate until a person names the right one. A copy that is wrong with sums to match still answers until it is compared.

**Cost.** One such copy is now an outage until a person comes.

**Tests.** `TestDamagedCopies`, `TestNoMajorityOutvotesACopy`, `TestTheAlarmShutsEveryGateAndOutlastsRestarts` and
`TestTheLastRightCopyIsNeitherDeletedNorOverwritten`.
