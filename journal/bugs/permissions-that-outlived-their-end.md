# Two permissions outlived their end

**Found by** a model tester of unusual requests. Stock etcd has both.

**How it showed.** After `user revoke-role` the user's reads were denied, and its open watch still delivered new values. And where a role had `read app` and `readwrite app --prefix`, granting `read app --prefix` was acknowledged and left the range writable.

**Cause.** etcd judges a watch only as it is created. A grant looks only at the first permission with the same first key, and otherwise adds a second for the range.

**Fix.** Once users or roles have changed since a stream began, each key that it sends is judged, and one that fails ends the stream. Clients then create their watches again, so the others go on with no gap.
Ending every stream at every change would have been simpler, and would have cut all watches for each new user. After a grant that left two permissions on one range, the member revokes both and grants again.

**Cost.** A permission check for each event on such a stream, which was not measured. The second grant is not atomic: the range has no permission for a moment, and a failure between says that the outcome is unknown.

**Tests.** `member` `TestAWatchEndsWithItsPermissionAndOthersGoOn` and `TestAPermissionThatIsGrantedAgainReplacesTheOldOne`.
