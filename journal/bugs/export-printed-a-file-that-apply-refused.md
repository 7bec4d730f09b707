# `export` printed a file that `apply` refused

**Found by** a model tester of roles and orders.

**How it showed.** It did so after a resize of a cluster with a layout, a priority of over a million, or a restore under a name of 49 letters.

**Cause.** The file had narrower limits than the other ways into the record. Its own `count` could also make a name that it refused.

**Fix.** A layout of another size is left out. `prioritize` has the file's limits, and a stored priority beyond them is printed as the nearest. A file for a running fleet may name any cluster that could exist, and the operator holds new names to 48 letters. The test with random specs found one more case at once: a label of `.inf` was printed bare, and not read.

**Test.** `cli` `TestApplyReadsWhateverExportPrints`, and `admin` `TestWhatNoFleetFileCouldAskForIsRefused`.
