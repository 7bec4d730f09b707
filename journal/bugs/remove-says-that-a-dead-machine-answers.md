# `machines remove` said that a dead machine answers

**Found by** a model tester of the manual and public reports.

**How it showed.** For 3 minutes after a clean shutdown, `machines` said "silent", and `machines remove --destroyed` exited 3 with "c2 answers".

**Cause.** The removal asked whether its volumes were out of reach, which they are not while a machine has time to return.

**Fix.** It asks whether the machine has been heard, for volumes and mirrors alike.

**Tests.** `hosts` `TestAMachineThatHasShutDownCanBeRemovedAsDestroyed`.
