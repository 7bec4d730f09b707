# An override revived a released lease whose ID was asked for again

**Found by** a model tester of unusual requests.

**How it showed.** A lease of 600 s was revoked in writes that an override gave up, and its ID was then granted anew. After the override the old holder's lock was back, where the new holder's renewals would keep it for ever.
A grant that had been refused hid a later revocation in the same way; the source's own leases now settle that.

**Cause.** A logged grant cancelled the revocation before it, on purpose: the ID had a holder again. But that holder's lease began in lost writes, like any other that an override loses, and the keys were the old one's.

**Fix.** The revocation stands.

**Test.** `etcddir` `TestAnOverrideEndsTheLongLeasesThatLostEntriesReleased`, which used to expect the old key to come back.
