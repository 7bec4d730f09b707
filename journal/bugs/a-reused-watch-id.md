# A watch with a reused ID got another key's events

**Found by** a model tester of unusual requests. It needs a client that chooses its IDs, which etcd's Go client does not.

**How it showed.** A watch was cancelled with events still queued, the cancellation was answered, and a new watch of another key took its ID. It got the old one's events.

**Cause.** etcd holds events for an ID that it has not announced, and sends them at that ID's next creation.

**Fix.** The gate gives etcd a new ID for every watch, and translates the replies. That costs one small copy for each reply. Refusing an ID that was used before would have broken clients that work today,
and needed a list of every ID for the life of the stream.

**Test.** `member` `TestAWatchGetsNoEventOfAnEarlierOneWithItsID`.
