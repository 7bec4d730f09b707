# A denied grant disputed a sound cluster

**Found by** a model tester of automatic recovery.

**How it showed.** While a replaced member's machine was off, a user who was not root tried to grant a permission, and was denied. When the machine returned, the cluster was disputed: "their users or roles differ".

**Cause.** A grant that is to replace a permission first reorders its role's row, before etcd checks the caller. A denial makes no new revision of the users, and the comparison took one revision to mean the same rows.

**Fix.** For that comparison a role is summed by what it allows, in any order (`sums/rights.go`).

| not chosen | why |
| --- | --- |
| Reorder only after the check | Members of ddde32ba would apply the same entry differently |
| Mark only an admin's grant | It can still be denied as it is applied, and logs hold such grants already |

**Cost.** In mid-upgrade, an old copy's users are compared this way only if both sides run one release. The marks of its last entry are compared as before.

**Tests.** `member` `TestAGrantThatIsDeniedMakesNoOldCopyDiffer`, `sums` `TestRolesAreSummedByWhatTheyAllow`.
