# An emptied store went unnoticed

- **Found by** a tester of the operator's tools, by reading. With all but the store's mark deleted, `status` said nothing for the 100 s that we watched, and nothing could be restored.
- **Cause.** A leader's agent looked at the store only when it began to lead, and then went on from memory.
- **Fix.** Every fourth round it asks for the snapshot and the first segment that its uploads rest on. If either is gone it looks at the store afresh, and archives its log again or reports a gap. Entries that are archived again have lost their times, and say so. Asking for the last segment would not do: a busy cluster has always just written one.
- **Cost.** Two `HEAD`s for each cluster every 28 s or so, and a listing when retention removes either object.
- **Limit.** The loss of a later segment alone needed [a listing](a-lost-segment-went-unnoticed.md).
- **Tests.** `TestAStoreThatWasEmptiedIsFilledAgain` and `TestEntriesThatAreArchivedAgainHaveNoTimes`.
