# A grant that replaced a permission could stop halfway

**Found by** a model tester of [the fix that replaces permissions](permissions-that-outlived-their-end.md).

**How it showed.** Grants whose caller timed out left the range with two permissions or none. And while a range went back and forth between `read` and `readwrite`, its reader's watches were denied 56 times in 3 s.

**Cause.** The replacement is three entries, which ran under the caller's deadline. It also ran for a wider permission, which needs none.

**Fix.** The steps go on without the caller, and a grant of `readwrite` is one entry again.

**Still open.** A narrower grant has a moment with no permission, and a member that dies between the steps leaves it so. It takes a role with two permissions from the same first key.
One entry can't do it, since old logs and stock etcd must apply a grant alike. A second spelling of the range could cover the moment, but may be one of the role's own, and a crash would leave it behind.

**Tests.** `member` `TestAGrantThatItsCallerGivesUpLeavesOnePermission` and `TestAGrantOfMoreRightsTakesNoneAwayMeanwhile`.
`TestAGrantOfFewerRightsKeepsTheRestMeanwhile` is expected to fail.
