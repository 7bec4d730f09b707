# An emptied store lacked the specs

**Found by** a model tester of the operator's tools.

**How it showed.** The store was emptied and claimed again, and its archive was mended unaided. The site was lost 40 s later. `restore --all` exited 0 with the right keys, but with 3 members and the default quota and retention, and did not say so.

**Cause.** Each operator remembered that it had stored a spec, and the note that it lists revoked clients. It wrote neither again, and the record waited for the next snapshot.

**Fix.** Both are stored again when the owner's object has a new time. A claim writes that object, and so does any operator that finds it gone. A restore that finds no record says that the settings are the defaults.

**Option that lost.** To go by the newest claim. A store can be emptied of all but its mark, and then needs none.

**What remains.** An operator lists the owner every 30 s, and stores 32 specs a second. A site that is lost before then gets the notice.

**Tests.** `operator` `TestAStoreThatWasEmptiedIsToldAgain`, and `cli` `TestARestoreSaysIfTheStoreLacksTheSettings`.
