# A relayed watch fell ever further behind

**Found by** a model tester of adoption. [The check of a stream's rights](stock-answers-came-through-the-relay.md) caused it, and no release has it.

**How it showed.** The old cluster was a 20 ms round trip away, and took 200 writes a second to 1,000 keys. After 30 s, a watch of their prefix at the new address was 25 s behind.

**Cause.** The relay asked the old cluster about each message's keys before it read the next message. It remembered only the last answer, which was of no use for another key.

**Fix.** The relay reads ahead, and one check covers all that has arrived. It asks about each watch's keys apart and at the same time, since a user may have no right to the keys between two watches. As before, only a member that has applied the events may answer, and nothing is sent until one has. The same watch is now 0.06 s behind, and one at the old address 0.02 s.

**Option that lost.** Asking about a watch's whole range, and remembering the answer. A stream of many watches would still wait a round trip for each.

**Cost.** Until the cutover, a relayed stream whose client is slow holds two batches of up to 4 MiB or 1,024 messages, and one message more. A larger message is a batch of its own. An event may wait two round trips: for the check under way, and for its own.

**Tests.** `oldetcd` `TestARelayedWatchWaitsNoRoundTripForEachMessage`, which failed first. `TestOneCheckOfRightsCoversEachMessageAndNoMore` and `TestABacklogIsBounded` guard the new code.
