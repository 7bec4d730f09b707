# A grant of a permission is one entry

**Problem.** etcd compares a grant only with the first of a role's permissions that has the same first key. With two such ranges, a grant that narrows the second leaves the old rights beside the new.
Release 9e8158b logged [a revocation and a grant](../bugs/a-narrower-grant-was-parted.md) in one message. It also needed a rule that no append ends between them, and a wrapper that held permission checks up meanwhile.
A power cut that tore the save still left the revocation alone, and the range with no permission.

| option | verdict |
| --- | --- |
| Change how every grant is applied | Logs and archives hold grants, and must replay as they ran |
| One marked entry, applied as a revocation and then a grant | etcd commits its database after each change of a role. A crash between the two would count the entry as applied, and checks in between would still need the wrapper |
| **One marked entry, before which the role's permissions are put in another order** | Chosen. The range is moved to where etcd looks, and etcd's own grant then replaces it. The move changes nobody's rights, so it may be repeated, seen, or followed by a denial |

The mark is a field that etcd does not know. A rescue applies such entries before stock etcd gets the log.

**Older members** would ignore the mark, and differ. So a member marks a grant only once every other has answered a call that they lack. It asks every 5 s until they have, so that one which fails later holds nothing up.
Otherwise it sends a plain grant, and refuses the one kind that this would get wrong. A member of 9e8158b that joins afterwards and replays the entry would still differ, until the copies are compared.

**Tests.** `member` `TestAGrantOfFewerRightsThatIsTornLeavesAPermission` and `TestAGrantOfFewerRightsNeedsEveryMemberToHaveAnswered`; `etcddir` `TestALogThatIsAppliedOutsideAMemberReplacesAPermissionToo`.
