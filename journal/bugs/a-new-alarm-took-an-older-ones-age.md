# A new alarm took an older one's age

**Found by** a model tester of clients' records.

**How it showed.** A `NOSPACE` alarm that names no member should last a minute. One that was raised while an older one stood ended after 5 s.

**Cause.** One clock ran for all alarms, from when the first was raised.

**Fix.** Each has its own, which starts again whenever an entry raises or ends it (`member/alarmages.go`). It costs nothing.

**Test.** `TestEachAlarmHasItsOwnAge`.
