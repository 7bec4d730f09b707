# An old part took a gap for the latest

**Found by** the model that [mended `--latest`](latest-was-the-last-listed-revision.md), as what that fix left. A model fixer showed it on the program of ddde32ba.

**How it showed.** An archive lacked some segments. The command of ddde32ba, at a new operator, restored revision 1 of 4 as the latest and exited 0. The new command did the same at an old operator.

**Cause.** The old command passes over the field that names a gap. The new one took the last listed revision if the operator did not say where the store's history ends.

**Fix.** The old command does refuse if a record can't be read, so the operator repeats the gap in that field. A model tester then saw that command miss a running cluster's last seconds, so the operator has those archived before it answers. The new command lists by a second version of the call, which does neither. The new command refuses `--latest` at an operator that names no end.

**Cost.** A command of fa634de9 or 0fae1978 still refuses at a gap, but no longer prints the command that does without it. Each listing by an earlier command has the archive brought up to date.

**What remains.** The old command at an old operator is that release as it was, and `TestTheLatestOfDdde32baDoesNotStopShortAtItsOwnOperator` is its expected failure. At any operator, it asks for the last listed revision, which lacks the last writes if they could not be archived just then.

**Tests.** `acceptance` `TestTheLatestIsNotRestoredPastAGapUnsaidWhileOnePartIsNew`, and `admin` `TestAnEarlierCommandsListingHasTheLastSecondsArchivedFirst`.
