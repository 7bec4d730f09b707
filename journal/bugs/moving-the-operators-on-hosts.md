# Operators on plain hosts could not be moved

**Found by** a model tester of the operator's tools, as a lead, and then reproduced on hosts.

**How it showed.** The manual says that `ledger rescue --address` moves all operators. They still bound the old addresses, from `part.json`. With every such file
edited, they were refused: "certificate is valid for" the old address. No command gave an operator another.

**Cause.** The rescue changes only the ledger's directory, and an operator's certificate named for good the host that `init` was given.

**Fix.** `serve` gives an operator a new certificate if its own lacks its address, as it did for one that had run out. The manual lists the files to edit.

**Tests.** `TestAnOperatorThatHasMovedGetsACertificateForItsAddress`. Following the manual moved three operators on hosts, and the fleet then made a cluster.
