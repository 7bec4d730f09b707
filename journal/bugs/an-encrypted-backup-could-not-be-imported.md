# An encrypted backup could not be imported

**Found by** a model tester of backups and restores.

**How it showed.** The undo that `delete` prints called a sound backup no etcd snapshot.

**Cause.** `import` did not know age's header.

**Fix.** It decrypts such a file with the store's key, which it needs anyway to upload.

**Test.** `TestAnEncryptedBackupIsImportedWithTheStoresKey`.
