# Mirrors filled their disk

**Found by** a model tester of stress and disk faults.

**How it showed.** A tenant that overwrote a few keys filled a keeper's disk, and stopped a quiet neighbour. It took the loss of all operators, or of one machine of three.

**Cause.** A keeper trimmed only on the ledger's word, and its one limit was 1 GiB for each mirror, whatever the disk had free.

**Fix.** With no ledger, a keeper asks the members' agents for their floors. A mirror counts as full by the rule that other takers of the disk follow, and is replaced. If it grows on, its saves are refused.

**Option.** Trimming past a member's floor on a short disk would leave that member no base (rule 15).

**Cost.** On a short disk, a member that was away needs a new copy sooner, and a lone voter refuses writes sooner. With no ledger and a member away, the busiest mirrored member stalls.

**Tests.** `keeper/room_test.go`.
