# A store that was slower than 2 MB/s never restored

**Found by** a model tester of the backup store, as a lead.

**How it showed.** A download of a snapshot got 2 minutes and its time at 2 MB/s. A slower one ended with `context deadline exceeded`, and each new try began at the first byte.
A segment, and the listing of the archive, got 2 minutes.

**Cause.** The limits were there for a store that hangs. They stayed when the store began to [end such calls itself](a-store-that-hung-held-commands-for-good.md).

**Fix.** They are gone.

**Cost.** A store that keeps trickling holds the volume for as long as it does. [One reply that drips](one-reply-that-dripped-held-a-rebuild.md) no longer does.

**Tests.** `agent` `TestAStoreThatIsSlowGivesASnapshot` and `TestAStoreThatIsSlowGivesASegment`, on a made-up clock. It was not tried with real processes.
