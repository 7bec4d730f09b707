# A grant that replaced a permission could stop halfway

**Found by** a model tester of [the fix that replaces permissions](permissions-that-outlived-their-end.md).

**How it showed.** Grants whose caller timed out left the range with two permissions or none. And while a range went back and forth between `read` and `readwrite`, its reader's watches were denied 56 times in 3 s.

**Cause.** The replacement is three entries, which ran under the caller's deadline. It also ran for a wider permission, which needs none.

**Fix.** The steps go on without the caller, and a grant of `readwrite` is one entry again.

A narrower grant's moment with no permission [has its own fix](a-narrower-grant-denied-its-users.md).

**Tests.** `member` `TestAGrantThatItsCallerGivesUpLeavesOnePermission` and `TestAGrantOfMoreRightsTakesNoneAwayMeanwhile`.
