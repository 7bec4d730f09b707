# A restore in place with no room took a healthy cluster down

**Found by** a model tester of backups and restores.

**How it showed.** It was accepted, the sound volumes were sealed and kept, and the new source had no place.

**Cause.** Nothing checked for room, and kept volumes hold their places.

**Fix.** Unless the cluster is blocked already, it is refused without a live machine with room for each member.

**Test.** `TestARestoreInPlaceWithNoRoomIsRefused`.
