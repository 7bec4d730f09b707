# hang-10: a wrong clock, a full ledger or a panic had no way out

**Found by** a model reviewer of what the code assumes of clocks, and a model tester of grey failures. The panic was only read in the code.

**How it showed.** An operator that once started with its clock weeks ahead signed itself a certificate that nobody accepted, and kept it. A ledger at its quota
took no write again. A panic in planning one cluster would have ended each operator in turn.

**Cause.** Renewal looked only at a certificate's end. Nothing defragmented the ledger or cleared its alarm. Nothing caught a planner's panic.

**Fix.** A certificate that is not yet valid is neither taken nor kept. The ledger compacts and defragments near its quota, and says so if the records
themselves fill it. A panic halts only its cluster.

**Tests.** `TestACertificateFromAWrongClockIsNeitherTakenNorKept`, `TestALedgerThatReplacedValuesHaveFilledMakesRoom`,
`TestALedgerThatIsTrulyFullSaysSoAndIsStillRead` and `TestAPanicInThePlannerBlocksOnlyItsCluster`.
