# An override knew of no loss after a rollback

- **Found by** reading. With the survivor's last write undone, `explain` showed the missing entry, while `plan`, `override` and `overrides` said "none is known".
- **Cause.** The count is of entries that are known to be committed, and a member's promise does not show that.
- **Fix.** The count stays a lower bound. Where it is zero, those commands name the volumes that were rolled back.
- **Test.** `TestAnOverrideNamesAVolumeThatWasRolledBack`.
