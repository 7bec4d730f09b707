# wrong-3: a store that could not be read had "no backup"

**Found by** a model reviewer of what the code assumes of S3, and one of the ledger's recovery.

**How it showed.** `plan` said that there was no backup when a proxy answered the listing with an error page, or when the directory was not mounted. Backups for
`s3://bucket/prod` went to the top of the bucket.

**Cause.** A reply with no keys in it passed for an empty listing. The URL's path was never used.

**Fix.** A store has a marker file, and one that does not show it is out of reach. A page that is no listing is an error. The path is a prefix, so earlier
backups must be moved at the upgrade.

**Tests.** `TestAPageThatIsNoListingLeavesTheStoreUnread`, `TestThePathOfAURLIsAPrefix` and `TestBackupsAreReadFromAStoreThatHasNoMarkYet`.
