# A key in the wrong place encrypted nothing

**Found by** model testers of the backup store, of roles, and of the manual.

**How it showed.** With `--backup-url '/srv/backups?key=FILE'`, backups went in the clear to a new folder named `backups?key=`. `init` and fleet files refused the manual's Azure URL. A provisioner's `delete` called encrypted backups unencrypted.

**Cause.** Three places read the store's location, each by its own rules. `delete` took a refusal to show the URL for a URL with no key.

**Fix.** One package, `storeurl`, says what a location may be. A `key=` that is no parameter of a URL is refused wherever a store is named or opened. Looking for the same mistake found five more spellings, such as `s3://b/p&key=FILE`, and that `import --backup-url` with no key uploaded in the clear to an encrypted store. `delete` asks only whether there is a key, and says nothing if it gets no answer.

**Dropped.** Taking `/srv/backups?key=FILE` as it was meant. A fleet that runs with it has its backups in the other folder, and would seem to have none.

**Cost.** Such a fleet must mend its URL before it upgrades.

**Tests.** `cli` `TestAKeyThatWouldNotEncryptIsRefused`, `TestAnImportByAnotherURLIsEncryptedToo`, `TestInitTakesEveryKindOfStore` and `TestAProvisionerIsToldThatBackupsAreEncrypted`.
