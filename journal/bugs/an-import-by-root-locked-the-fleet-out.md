# An import by root locked the fleet out of its store

**Found by** a model tester of the manual.

**How it showed.** With a directory as the store, and a fleet with a user of its own, root's `import` failed. From then on `backups --all` failed, and so did an `apply` of that name.

**Cause.** The command uploads by itself, and made folders that only its own user could read.

**Fix.** A new file or folder is given to the owner of `~operators`, which only operators make. If that is not allowed, it is removed, and the error names the user to write as. The owner of the store's top says nothing, since a mount point is often root's.

**Test.** `backup` `TestWhatRootWritesBelongsToTheFleetsUser`.
