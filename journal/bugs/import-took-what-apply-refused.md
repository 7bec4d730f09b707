# `import` took what `apply` refused

**Found by** a model tester of the tools.

**How it showed.** `import --quota 500KiB --priority 99999999` made a cluster. `apply` then refused the whole of what `export` printed.

**Cause.** Only the reader of fleet files had all the limits. `import`, `adopt start` and the operators each had some.

**Fix.** The operators hold every spec to the limits of a file. A cluster keeps a number that an earlier release gave it, so no apply of an unchanged spec begins to fail. `export`, a restore under a new name and an adoption that is under way take the nearest number within the limits.

**Test.** `admin` `TestOnlyAClusterThatHasANumberBeyondItsLimitsMayKeepIt`, and the tester's case.
