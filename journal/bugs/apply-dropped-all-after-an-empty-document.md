# `apply` dropped all after an empty document

**Found by** a model tester of the manual and public reports.

**How it showed.** A file was joined from parts with `---`, and one part had only a comment. `apply` exited 0, and ignored every part after it.

**Cause.** The YAML library returns no document after an empty one, and the check for a second document trusted its list.

**Fix.** Documents are found from the tokens, and the parser is given only the one with content. An empty part at the start no longer makes the file seem empty either.

**Test.** `fleetfile` `TestAnEmptyDocumentHidesNothing`.
