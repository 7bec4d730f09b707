# A revision with a leading zero was read as octal

**Found by** a model tester of the operator's tools.

**How it showed.** `restore --to-revision 010` restored revision 8. In place, that gives up writes that the person meant to keep.

**Cause.** The flag library reads integers as Go's source does. Every numeric flag had it.

**Fix.** Leading zeros are dropped from every integer flag of every command.

**Test.** `TestANumberWithLeadingZerosIsDecimal`.
