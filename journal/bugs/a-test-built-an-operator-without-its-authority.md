# A test built an operator without its authority

**Found by** CI, which refused 1114c7aa.

**How it showed.** `TestALostFleetsClusterIsNotAdoptedAgain` crashed the tests of `kubernetes` with a nil pointer, on every run.

**Cause.** The test makes an `admin.Server` by hand, from the two parts that it needed. A later fix made the check of an adoptee ask the store what this fleet has declined, which takes the fleet's ID from the authority. A real operator always has one. The fix's author ran the tests of `admin` only, and no full CI ran on that commit.

**Fix.** The test gives the server its bed's authority. The other servers that tests make by hand either have one or never reach that call.

**Test.** The same one, which asserts what it did before.
